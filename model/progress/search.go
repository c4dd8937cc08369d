package progress

// MeasureStall returns the greatest number of ticks before the stall ends, or Unbounded, and the number of states visited.
func MeasureStall(config Config) (tickCount, stateCount int) {
	explorer := search{config, map[state]int{}}
	var initial state
	locks := []certificate{{}}
	for _, link := range config.Certificates {
		initial.lastRound++
		initial.certified[link] |= 1 << initial.lastRound
		locks = append(locks, certificate{link, initial.lastRound})
	}
	for combination := range len(locks) * len(locks) * len(locks) {
		for index := range initial.voters {
			initial.voters[index] = voter{lock: locks[combination%len(locks)]}
			initial.voters[index].age = finishingTimeout * min(initial.voters[index].lock.round, 1)
			combination /= len(locks)
		}
		if own := initial.voters[proposerIndex].lock; tickCount < Unbounded && (config.IsSenderHonest || own.round > 0 && own.link == 0) {
			tickCount = max(tickCount, explorer.measureFrom(normalizeState(initial)))
		}
	}
	return tickCount, len(explorer.tickCounts)
}

type search struct {
	Config
	// tickCounts holds the result of measureFrom. It is Unbounded for a state on the current path.
	tickCounts map[state]int
}

// measureFrom returns the longest stall from a state that a tick has just produced.
func (e *search) measureFrom(start state) int {
	if start.isFinished {
		return 0
	}
	if tickCount, isVisited := e.tickCounts[start]; isVisited {
		return tickCount
	}
	e.tickCounts[start] = Unbounded
	longest := 0
	pending, reached := []state{start}, map[state]bool{start: true}
	for ; len(pending) > 0; pending = pending[1:] {
		current := pending[0]
		for _, attacked := range e.listAttacks(&current) {
			if attacked = normalizeState(attacked); !attacked.isFinished && !reached[attacked] {
				reached[attacked], pending = true, append(pending, attacked)
			}
		}
		e.applyTick(&current)
		tickCount := e.measureFrom(normalizeState(current))
		if tickCount == Unbounded {
			return Unbounded
		}
		longest = max(longest, tickCount+1)
	}
	e.tickCounts[start] = longest
	return longest
}

// normalizeState erases the rounds that decide no later step, renumbers the others so that
// consecutive rounds have different links, and sorts the two voters that do not propose.
func normalizeState(s state) state {
	lowestLock := min(s.voters[0].lock.round, s.voters[1].lock.round, s.voters[2].lock.round)
	// roundLinks has 1 + the link of each round in use.
	var roundLinks, newRounds [maxRound + 1]uint8
	for link := range uint8(linkCount) {
		s.certified[link] &^= 1<<lowestLock - 1
		for round := range s.lastRound + 1 {
			if s.certified[link]>>round&1 == 1 {
				roundLinks[round] = link + 1
			}
		}
		for index := range s.voters {
			// Only the block in flight can have a round below an echo.
			echoRound := &s.voters[index].echoRounds[link]
			if s.item.round == 0 || link == s.item.link || *echoRound < s.item.round {
				*echoRound = 0
			} else {
				*echoRound = maxRound
			}
		}
	}
	roundLinks[s.item.round], roundLinks[s.carried.round] = s.item.link+1, s.carried.link+1
	var lastRound, lastLink uint8
	for round := 1; round <= maxRound; round++ {
		if roundLinks[round] != 0 && roundLinks[round] != lastLink {
			lastRound, lastLink = lastRound+1, roundLinks[round]
		}
		newRounds[round] = lastRound
	}
	for link, rounds := range s.certified {
		s.certified[link] = 0
		for round := range s.lastRound + 1 {
			s.certified[link] |= rounds >> round & 1 << newRounds[round]
		}
	}
	for index := range s.voters {
		v := &s.voters[index]
		v.lock.round, v.hasReplaced = newRounds[v.lock.round], v.hasReplaced && v.age < finishingTimeout
	}
	s.item.round, s.carried.round, s.lastRound = newRounds[s.item.round], newRounds[s.carried.round], lastRound
	first, second := &s.voters[1], &s.voters[2]
	if first.lock.round > second.lock.round || first.lock == second.lock && first.age > second.age {
		*first, *second = *second, *first
	}
	return s
}
