package voter

import (
	"math"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// finalRound is the round of a certificate that no conflicting link can have.
	finalRound = evidence.Time(math.MaxInt64)
	// unknownTime precedes every time.
	unknownTime = evidence.Time(math.MinInt64)
)

// stream is a member's chain for one sender.
type stream struct {
	sender int
	// delivered is the end of the delivered or held chain.
	delivered evidence.Head
	// locks continue from delivered, and the last has a certificate. lockStates is parallel to them.
	locks      []evidence.Delivery
	lockStates []lockState
	echoes     echoes
	// replacedHeight is the greatest height at which a lock was replaced. nextEchoAt follows the last further replacement by one timeout.
	replacedHeight uint64
	nextEchoAt     time.Duration
	// contestedHeight is the greatest height at which the member has met the certificates of conflicting links.
	contestedHeight   uint64
	rejectedFinishers []rejectedFinisher
	reservation
}

type lockState struct {
	// round is the highest of the certificates of the link and its descendants, so it is at most the parent's.
	round evidence.Time
	// lockedBy is at most the true time at which the link was locked, or else the round of a rival. lockedAt is the counter at the lock.
	lockedBy           evidence.Time
	lockedAt           time.Duration
	confirmationDigest evidence.Digest
}

// recordReplacement pauses the echoes, except in a handover, and after the first replacement at the undelivered heights.
func (s *stream) recordReplacement(state *State, height uint64) {
	if s.replacedHeight > s.delivered.Height && !state.isInHandover() {
		s.nextEchoAt = state.member.Now.Counter + state.member.GetStepTimeout()
	}
	s.replacedHeight, s.contestedHeight = max(s.replacedHeight, height), max(s.contestedHeight, height)
}

// getHead returns the end of the chain with the first lockCount locks.
func (s *stream) getHead(lockCount int) evidence.Head {
	if lockCount == 0 {
		return s.delivered
	}
	return s.locks[lockCount-1].GetHead()
}

// getFirstLockTime returns the counter value at which the first lock was added, or 0.
func (s *stream) getFirstLockTime() time.Duration {
	if len(s.lockStates) == 0 {
		return 0
	}
	return s.lockStates[0].lockedAt
}

// getIndex returns the index that a lock at height has or would get. It requires height > s.delivered.Height.
func (s *stream) getIndex(height uint64) int {
	return int(min(height-s.delivered.Height-1, math.MaxInt32))
}

// findLock returns the index of the lock with digest, or -1.
func (s *stream) findLock(digest evidence.Digest) int {
	return slices.IndexFunc(s.locks, func(lock evidence.Delivery) bool { return lock.Ready.Digest == digest })
}

// findHeight returns the index of the lock at height, or -1.
func (s *stream) findHeight(height uint64) int {
	return slices.IndexFunc(s.locks, func(lock evidence.Delivery) bool { return lock.Ready.Height == height })
}

func (s *stream) isDeliveredHead(digest evidence.Digest) bool {
	return s.delivered.Height > 0 && s.delivered.Digest == digest
}

// findRival returns the index of a lock that has the height of a link but not its digest, or -1.
func (s *stream) findRival(height uint64, digest evidence.Digest) int {
	if index := s.getIndex(height); index < len(s.locks) && s.locks[index].Ready.Digest != digest {
		return index
	}
	return -1
}

// appendLinks appends the links of the first lockCount locks.
func (s *stream) appendLinks(links []*evidence.Link, lockCount int) []*evidence.Link {
	for _, lock := range s.locks[:lockCount] {
		links = append(links, lock.Link)
	}
	return links
}

// countRankingLocks returns the length of the shortest prefix of the locks whose last certificate has the round of the lock at index.
func (s *stream) countRankingLocks(index int) int {
	count := index + 1
	for count < len(s.locks) && s.lockStates[count].round == s.lockStates[index].round {
		count++
	}
	return count
}

func (s *stream) summarize() wire.Summary {
	summary := wire.Summary{Height: s.delivered.Height}
	for count := 0; count < len(s.locks); {
		count = s.countRankingLocks(count)
		tip := s.locks[count-1].Ready
		summary.Tips = append(summary.Tips, wire.Tip{Height: tip.Height, Digest: tip.Digest, Round: s.lockStates[count-1].round})
	}
	return summary
}

// raiseRound gives certificate, of round, to the last of the first lockCount locks. It drops the certificates that this
// one outranks, except for the first few, with which a short prefix of the chain can be sent.
func (s *stream) raiseRound(lockCount int, certificate *evidence.Certificate, round evidence.Time) {
	const keptCount = 4
	certificateCount := 0
	for index := range lockCount {
		if s.locks[index].Certificate != nil {
			if certificateCount++; certificateCount > keptCount && s.lockStates[index].round <= round && round != finalRound {
				s.locks[index].Certificate = nil
			}
		}
		s.lockStates[index].round = max(s.lockStates[index].round, round)
	}
	s.locks[lockCount-1].Certificate = certificate
}

// recordRivalRound follows an outranked certificate, of round, that conflicts with the locks from index. A delivery of
// theirs needs a higher round and so is later. Otherwise a sender that alternates the locks of others could block complete answers.
func (s *stream) recordRivalRound(index int, round evidence.Time) {
	s.contestedHeight = max(s.contestedHeight, s.locks[index].Ready.Height)
	for ; index < len(s.lockStates); index++ {
		s.lockStates[index].lockedBy = max(s.lockStates[index].lockedBy, round)
	}
}
