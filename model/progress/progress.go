// Package progress computes the longest stall that active Byzantine members can cause at one height
// of one sender's chain, once messages arrive within one tick. The group has 3 honest voters and
// 1 Byzantine member, which may withhold its vote, so an honest block can need every honest vote.
//
// Between ticks, the adversary reveals any certificate to any voter, and proposes any link to any
// voters in a new round. Only the order of rounds is kept, so the state space is finite, and a cycle
// in it is a stall without end.
package progress

import "math"

const (
	voterCount = 3
	// linkCount links conflict with each other. The honest sender's fresh link is the last.
	linkCount = 3
	// proposerIndex is the honest voter that proposes.
	proposerIndex = 0
	// maxRound bounds the rounds of a normalized state.
	maxRound = 15
	// stepTimeout is in ticks, and has no backoff. It must exceed one attempt, which takes up to 3 ticks.
	stepTimeout      = 4
	finishingTimeout = 2 * stepTimeout
)

// Unbounded is the result of MeasureStall for a stall without end.
const Unbounded = math.MaxInt32

// Mutation is one deliberate defect of the admission rules.
type Mutation string

// The mutations.
const (
	KeepYoungLocks        Mutation = "an unprivileged proposer's certificate replaces no young lock"
	SkipReplacementPause  Mutation = "a privileged proposer gets an echo directly after a replacement"
	PauseEqually          Mutation = "the pause after a replacement lasts for the finishing timeout"
	ResetAgeOnRecertify   Mutation = "a higher round of the same link makes its lock young"
	RepeatYoungLocks      Mutation = "every member is privileged to repeat an echo"
	PublishSenderVotes    Mutation = "other members see the votes on a block of the sender that has no certificate"
	RetrySlowly           Mutation = "a rejected sender waits for the finishing timeout"
	ForgetFinishers       Mutation = "a voter does not push the rival of a young lock to the finisher that it has rejected"
	IgnoreOutrankedRivals Mutation = "a complete answer has a lock although a rival has a round after the request"
	PauseOldLocks         Mutation = "the pause after the replacement of a descendant applies to a lock that is not young"
	IgnoreRejections      Mutation = "the proposer does not adopt the certificate of a rejection"
)

// Config describes the adversary.
type Config struct {
	// IsSenderHonest makes the proposer the sender, whose block has ended the relay's privilege. The stall ends
	// with a delivery. Otherwise the adversary is privileged, the proposer finishes link 0, and the stall
	// also ends when that lock is replaced, or meets a rival of a round after the request: a complete answer waits for no more.
	// That proposer is a finisher, which waits for finishingTimeout after a failure.
	IsSenderHonest bool
	// Certificates has the link of each initial certificate, from round 1 on. Any voter may have locked any of them.
	Certificates []uint8
	Mutation     Mutation
}

// certificate has round 0 if it is absent.
type certificate struct{ link, round uint8 }

type voter struct {
	lock certificate
	// age counts the ticks since the link was locked, up to finishingTimeout.
	age uint8
	// hasReplaced reports whether any lock has replaced another, and isPaused whether this one was a further replacement.
	hasReplaced, isPaused bool
	// hasRejectedFinisher reports whether the finisher has been rejected because this lock was young.
	hasRejectedFinisher bool
	echoRounds          [linkCount]uint8
}

type phase uint8

const (
	phasePropose phase = iota
	phaseEcho
	phaseReady
)

type state struct {
	voters [voterCount]voter
	// certified has a bit set of rounds for each link. Each round has one link.
	certified [linkCount]uint16
	phase     phase
	// item is the link and round of the honest block in flight. carried is the certificate in that block or in its rejection.
	item, carried certificate
	// The rounds up to requestRound precede the request for a complete answer.
	lastRound, requestRound uint8
	// backoff counts the ticks until the next attempt.
	backoff    uint8
	isFinished bool
	// hasByzantineEcho reports whether the Byzantine member echoes the honest block in flight.
	hasByzantineEcho bool
	// hasReplacedDescendant reports whether the voters are paused by a greater height when the honest block arrives.
	hasReplacedDescendant bool
}

func (c *Config) adoptCertificate(s *state, index int, adopted certificate, isPrivileged bool) {
	v := &s.voters[index]
	isFinisher := index == proposerIndex && !c.IsSenderHonest
	switch {
	case adopted.round <= v.lock.round:
		isLateRival := adopted.link != v.lock.link && adopted.round > s.requestRound
		s.isFinished = s.isFinished || isFinisher && isLateRival && c.Mutation != IgnoreOutrankedRivals
	case v.lock.round > 0 && adopted.link == v.lock.link:
		v.lock = adopted
	case c.Mutation != KeepYoungLocks || isPrivileged || v.lock.round == 0 || v.age == finishingTimeout:
		v.lock, v.age, v.hasReplaced, v.isPaused = adopted, 0, v.lock.round > 0, v.hasReplaced
		s.isFinished = s.isFinished || isFinisher
		// The push takes no tick here. The adversary can take its own steps of that tick first.
		if v.hasRejectedFinisher {
			v.hasRejectedFinisher = false
			c.adoptCertificate(s, proposerIndex, adopted, false)
		}
	}
}

func (v *voter) hasConflictingEcho(item certificate) bool {
	for link, round := range v.echoRounds {
		if uint8(link) != item.link && round >= item.round {
			return true
		}
	}
	return false
}

// castEcho reports whether v echoes item. A voter without a lock takes it for a fresh link.
func (c *Config) castEcho(v *voter, item certificate, isPrivileged bool) bool {
	var minAge uint8
	switch {
	case v.lock.round == 0:
	case !isPrivileged && c.Mutation != RepeatYoungLocks, v.isPaused && c.Mutation == PauseEqually:
		minAge = finishingTimeout
	case v.isPaused && c.Mutation != SkipReplacementPause:
		minAge = stepTimeout
	}
	if v.lock.round == 0 && !isPrivileged || v.lock.round > 0 && v.lock.link != item.link || v.age < minAge || v.hasConflictingEcho(item) {
		return false
	}
	v.echoRounds[item.link] = max(v.echoRounds[item.link], item.round)
	return true
}

// applyTick delivers the honest message in flight.
func (c *Config) applyTick(s *state) {
	switch s.phase {
	case phasePropose:
		if c.Mutation != IgnoreRejections {
			c.adoptCertificate(s, proposerIndex, s.carried, false)
		}
		if s.backoff > 0 {
			s.backoff, s.carried = s.backoff-1, certificate{}
			break
		}
		s.lastRound++
		s.phase, s.carried = phaseEcho, s.voters[proposerIndex].lock
		if s.item = (certificate{s.carried.link, s.lastRound}); s.carried.round == 0 {
			s.item.link = linkCount - 1
		}
	case phaseEcho, phaseReady:
		c.collectVotes(s)
	}
	for index := range s.voters {
		if v := &s.voters[index]; v.lock.round > 0 {
			v.age = min(v.age+1, finishingTimeout)
		}
	}
}

func (c *Config) collectVotes(s *state) {
	var blocking certificate
	acceptCount := 0
	for index := range s.voters {
		c.adoptCertificate(s, index, s.carried, c.IsSenderHonest && s.phase == phaseReady)
		v := &s.voters[index]
		switch {
		case s.phase == phaseEcho && !s.hasReplacedDescendant && c.castEcho(v, s.item, c.IsSenderHonest),
			s.phase == phaseReady && v.lock.link == s.item.link && !v.hasConflictingEcho(s.item):
			acceptCount++
		case v.lock.link != s.item.link && v.lock.round > blocking.round:
			blocking = v.lock
		case s.phase == phaseEcho && v.lock.link == s.item.link && v.age < finishingTimeout:
			v.hasRejectedFinisher = !c.IsSenderHonest && c.Mutation != ForgetFinishers
		}
	}
	// The votes on another proposer's block may pass through a tree, where the adversary reads them.
	isPublic := !c.IsSenderHonest || c.Mutation == PublishSenderVotes
	if s.phase == phaseEcho && acceptCount >= voterCount-1 && (isPublic || s.hasByzantineEcho || acceptCount == voterCount) {
		s.certified[s.item.link] |= 1 << s.item.round
	}
	if s.hasByzantineEcho {
		acceptCount, s.hasByzantineEcho = acceptCount+1, false
	}
	switch s.hasReplacedDescendant = false; {
	case acceptCount < voterCount:
		s.phase, s.item, s.carried = phasePropose, certificate{}, blocking
		if !c.IsSenderHonest || c.Mutation == RetrySlowly {
			s.backoff = finishingTimeout
		}
	case s.phase == phaseEcho:
		s.phase, s.carried = phaseReady, s.item
	default:
		s.isFinished = true
	}
}

// listAttacks returns the states after each single step of the adversary.
func (c *Config) listAttacks(s *state) (attacked []state) {
	attacked = append(attacked, *s)
	attacked[0].hasByzantineEcho = s.phase == phaseEcho
	// Otherwise that pause restricts only privileged proposers.
	if c.Mutation == PauseOldLocks && s.phase == phaseEcho {
		attacked = append(attacked, *s)
		attacked[1].hasReplacedDescendant = true
	}
	for link := range uint8(linkCount) {
		for round := range s.lastRound + 1 {
			for index := range voterCount * int(s.certified[link]>>round&1) {
				next := *s
				c.adoptCertificate(&next, index, certificate{link, round}, false)
				attacked = append(attacked, next)
			}
		}
		// The adversary leaves one round for the honest proposer.
		for targets := 1; targets < 1<<voterCount && s.lastRound < maxRound-1; targets++ {
			if next := *s; c.proposeLink(&next, link, targets) {
				attacked = append(attacked, next)
			}
		}
	}
	return attacked
}

// proposeLink sends a Byzantine block to the bit set targets, and reports whether they all echo link.
// Fresh links of the adversary get no certificate here: Config.Certificates stands for those.
func (c *Config) proposeLink(s *state, link uint8, targets int) bool {
	s.lastRound++
	holderCount := 0
	for index := range s.voters {
		if v := &s.voters[index]; targets>>index&1 == 1 {
			if !c.castEcho(v, certificate{link, s.lastRound}, !c.IsSenderHonest) {
				return false
			}
			holderCount += int(min(v.lock.round, 1))
		}
	}
	if holderCount >= voterCount-1 {
		s.certified[link] |= 1 << s.lastRound
		if v := &s.voters[proposerIndex]; c.Mutation == ResetAgeOnRecertify && v.lock.link == link {
			v.lock.round, v.age, v.isPaused = s.lastRound, 0, false
		}
	}
	return true
}
