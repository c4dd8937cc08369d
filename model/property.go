package model

import "github.com/hillcrest-clearing/quorate/model/search"

// The properties that hold in every state.
const (
	// Agreement: all deliveries lie on one chain.
	Agreement search.Property = "agreement"
	// EchoUniqueness: no two conflicting links have echo certificates of one round.
	EchoUniqueness search.Property = "echo uniqueness"
	// Completeness: of any q answers for a time after a delivery, one includes that link or awaits the closing.
	Completeness search.Property = "completeness"
	// ClosingCoverage: every closing that can have q prepares includes every delivered link.
	ClosingCoverage search.Property = "closing coverage"
)

// The properties that hold in every state if the sender and the Byzantine members fall silent, further
// voters stop for good within the fault bound, and every vote and unadopted certificate is lost.
const (
	// Totality: the running voters finish every link that any node may have delivered.
	Totality search.Property = "totality"
	// NoDeadlock: every lock is finished or outranked, so all running voters echo a fresh link after the delivered head.
	NoDeadlock search.Property = "no deadlock"
	// AnswerProgress: the heights of the last answers are delivered.
	AnswerProgress search.Property = "answer progress"
	// RejoinProgress: if all running voters restart, so that none votes, each can merge the answers of the others.
	RejoinProgress search.Property = "rejoin progress"
	// ClosingProgress: all running voters prepare an honest proposal, whichever certificates other members add to their seals.
	ClosingProgress search.Property = "closing progress"
)

// FindViolation returns a property that s violates, or "".
func (r *rules) FindViolation(previous, s *state) search.Property {
	if violated := r.findSafetyViolation(s); violated != "" {
		return violated
	}
	// Progress depends on no vote.
	hasChanged, hasSeal, rejoining := previous.groupState != s.groupState, r.IsUpgrade, set(0)
	for index := range r.voterCount {
		before, after := &previous.voters[index], &s.voters[index]
		hasChanged = hasChanged || before.locks != after.locks || before.disk != after.disk || before.payloads != after.payloads ||
			before.sealedLinks != after.sealedLinks || before.isSealed != after.isSealed || before.isRejoining != after.isRejoining
		if hasSeal = hasSeal || after.isSealed; after.isRejoining {
			rejoining |= newSet(index)
		}
	}
	for stopped := range newSet(r.voterCount) {
		if !hasChanged || rejoining&^stopped != 0 || r.ByzantineCount+stopped.getSize() > r.faultBound {
			continue
		}
		if violated := r.findProgressViolation(s, stopped, hasSeal); violated != "" {
			return violated
		}
	}
	return ""
}

func (r *rules) findSafetyViolation(s *state) search.Property {
	for link := range r.Parents {
		if s.delivered.containsIndex(link) && s.delivered&r.conflicts[link] != 0 {
			return Agreement
		}
		for other := range link {
			if r.conflicts[link].containsIndex(other) && s.certificates[link]&s.certificates[other] != 0 {
				return EchoUniqueness
			}
		}
		if r.countVoters(s, func(v *voter) bool { return v.missedLinks.containsIndex(link) }) >= r.quorumSize {
			return Completeness
		}
	}
	if s.delivered == 0 {
		return ""
	}
	closings := s.closings | r.findPreparedHeads(s, true)
	for head := range len(r.Parents) + 1 {
		if closings.containsIndex(head) && s.delivered&^r.chains[head] != 0 {
			return ClosingCoverage
		}
	}
	return ""
}

func (r *rules) findProgressViolation(s *state, stopped set, hasSeal bool) search.Property {
	running := make([]voter, 0, maxVoterCount)
	var payloads set
	for index := range r.voterCount {
		if !stopped.containsIndex(index) {
			running = append(running, s.voters[index])
			payloads |= s.voters[index].payloads
		}
	}
	if !hasSeal {
		if violated := r.finishLocks(s, running, payloads); violated != "" {
			return violated
		}
	}
	if !r.canCloseEpoch(s, running, payloads, rounds{}, 0) {
		return ClosingProgress
	}
	if !r.canRejoinTogether(running, payloads) {
		return RejoinProgress
	}
	return ""
}

// canRejoinTogether reports whether each link of each answer is then locked at its round, or outranked.
func (r *rules) canRejoinTogether(running []voter, payloads set) bool {
	for index := range running {
		locks := running[index].disk
		for peer := range running {
			r.mergeLocks(&locks, payloads, running[peer].disk)
			for link, round := range running[peer].disk {
				if round > 0 && r.Mutation == AwaitDelivery {
					round = infiniteRound
				}
				if locks.getMaxRound(newSet(link)|r.conflicts[link]) < round {
					return false
				}
			}
		}
	}
	return true
}

// finishLocks lets each running voter propose its chain in new rounds until no lock changes.
func (r *rules) finishLocks(s *state, running []voter, payloads set) search.Property {
	locks := make([]rounds, 0, maxVoterCount)
	for index := range running {
		locks = append(locks, running[index].locks)
	}
	var finished set
	for hasChanged := true; hasChanged; {
		hasChanged = false
		for proposer := range locks {
			head := locks[proposer].getLinks().getLast()
			if head < 0 || finished.containsIndex(head) {
				continue
			}
			echoCount, isModified := r.proposeChain(locks, proposer, payloads)
			if hasChanged = hasChanged || isModified; echoCount >= r.quorumSize {
				finished, hasChanged = finished|r.chains[head], true
				for index := range locks {
					r.adoptCertificate(&locks[index], head, infiniteRound)
				}
			}
			if r.Mutation == ReplaceByAnyRound {
				hasChanged = false // The voters could exchange their locks without end.
			}
		}
	}
	if s.delivered&^finished != 0 {
		return Totality
	}
	for index := range running {
		if locks[index].getLinks() != finished {
			return NoDeadlock
		}
		if r.Mutation == AskOnce && running[index].locks.getLinks().getSize() > finished.getSize() {
			return AnswerProgress
		}
	}
	return ""
}

// proposeChain sends the locks of proposer to all. Without q echoes, it adopts the locks of one voter that rejects them.
func (r *rules) proposeChain(locks []rounds, proposer int, payloads set) (echoCount int, isModified bool) {
	proposal := locks[proposer]
	head := proposal.getLinks().getLast()
	var blocking rounds
	for index, before := range locks {
		r.mergeLocks(&locks[index], payloads, proposal)
		isModified = isModified || before != locks[index]
		if locks[index][head] > 0 && r.chains[head]&^payloads == 0 {
			echoCount++
		} else if locks[index].getMaxRound(r.conflicts[head]) > 0 {
			blocking = locks[index]
		}
	}
	if echoCount < r.quorumSize {
		r.mergeLocks(&locks[proposer], payloads, blocking)
	}
	return echoCount, isModified || proposal != locks[proposer]
}
