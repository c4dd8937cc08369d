package checkpoint

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Threshold says when a history is too long to fetch before a start.
type Threshold struct {
	// BulletinCount applies to a checkpoint, and HistoryBytes to what a peer stores of all epochs.
	BulletinCount, HistoryBytes uint64
}

// Start is the result of a survey.
type Start struct {
	// Checkpoint is the peers' latest, or nil if they have none or the history is below the Threshold.
	Checkpoint *evidence.Checkpoint
	// Peer has offered Checkpoint.
	Peer int
	// IsLarge is true if f+1 peers state that they have Threshold.HistoryBytes.
	IsLarge bool
	// HasTimedOut is true if too few peers have answered to show that no honest one has an offer.
	HasTimedOut bool
}

// surveySampleSize is the number of peers that a survey asks until one has an offer. At a group's first start none has.
// If the faulty ones are two thirds of a random sample, the member only fetches a history that it could have skipped.
const surveySampleSize = 64

// survey asks the peers for their latest checkpoint, for a member that has no history.
// A faulty peer can offer an old one, none, or one of a history that a restore of the group has lost.
type survey struct {
	roster    *evidence.Roster
	threshold Threshold
	// hasAnswered is indexed by member.
	hasAnswered []bool
	// sample is nil once all peers are asked.
	sample                  []int
	answerCount, largeCount int
	// best is the latest verified answer, or nil. bestPeer has sent it.
	best     *evidence.Checkpoint
	bestPeer int
	// firstAnswerAt and retryAt are counter values.
	firstAnswerAt, retryAt time.Duration
}

// needsAnswer reports whether the survey waits for peer. s may be nil.
func (s *survey) needsAnswer(peer int) bool {
	return s != nil && !s.hasAnswered[peer] && (s.sample == nil || slices.Contains(s.sample, peer))
}

// tryExtend ends the sample once a peer has an offer, and reports whether the other peers must now be asked.
func (s *survey) tryExtend() bool {
	isDue := s.sample != nil && (s.largeCount > 0 || s.best != nil)
	if isDue {
		s.sample = nil
	}
	return isDue
}

// isImprovement reports whether checkpoint, which may be nil, would replace s.best.
func (s *survey) isImprovement(checkpoint *evidence.Checkpoint) bool {
	return checkpoint != nil && isNarrow(s.roster, checkpoint) && (s.best == nil || checkpoint.Earliest > s.best.Earliest)
}

func (s *survey) recordAnswer(now time.Duration, peer int, isLarge bool) {
	if isLarge {
		s.largeCount++
	}
	if s.hasAnswered[peer], s.answerCount = true, s.answerCount+1; s.answerCount == 1 {
		s.firstAnswerAt = now
	}
}

// hasEnoughAnswers is true with the answers of a quorum, or of two thirds of the sample.
func (s *survey) hasEnoughAnswers() bool {
	if s.sample != nil {
		return s.answerCount >= 2*surveySampleSize/3
	}
	return s.answerCount >= s.roster.GetQuorumSize()-1
}

// isComplete includes a timeout, since a member that reaches too few peers must still catch up from them.
func (s *survey) isComplete(now time.Duration) bool {
	return s.hasEnoughAnswers() || s.answerCount > 0 && now >= s.firstAnswerAt+s.roster.Limits.BlockLifetime
}

func (s *survey) getResult() Start {
	result := Start{IsLarge: s.largeCount > s.roster.GetFaultBound(), HasTimedOut: !s.hasEnoughAnswers()}
	if result.IsLarge || s.best != nil && s.best.CountBulletins() >= s.threshold.BulletinCount {
		result.Checkpoint, result.Peer = s.best, s.bestPeer
	}
	return result
}
