package client

import (
	"fmt"
	"maps"
	"slices"
)

// Gap is sequences that the group has skipped at a restore from backups. Each was either never issued, or its bulletin is lost.
type Gap struct {
	Sender        string `json:"sender"`
	FirstSequence uint64 `json:"first_sequence"`
	LastSequence  uint64 `json:"last_sequence"`
}

// LossError reports that a subscription or a query has met a Gap, and so may lack bulletins. It wraps ErrSequenceGap.
type LossError struct {
	// Lost has the LastSequence of each affected sender. It is not empty.
	Lost Sequences
}

func (e *LossError) Error() string {
	sender, others := slices.Min(slices.Collect(maps.Keys(e.Lost))), ""
	if len(e.Lost) > 1 {
		others = fmt.Sprintf(", and those of %d more senders", len(e.Lost)-1)
	}
	return fmt.Sprintf("the group may have lost bulletins at a restore from backups: it has skipped sequences of %.64q up to %d%s",
		sender, e.Lost[sender], others)
}

// Unwrap returns ErrSequenceGap.
func (*LossError) Unwrap() error { return ErrSequenceGap }

// findLoss returns the items of lost that the position precedes, or nil. It modifies lost.
func (s *Subscription) findLoss(lost Sequences) *LossError {
	maps.DeleteFunc(lost, func(sender string, last uint64) bool {
		return last <= max(s.options.Position.After[sender], s.acceptedLoss[sender])
	})
	if len(lost) == 0 {
		return nil
	}
	return &LossError{Lost: lost}
}

// AcceptLoss moves the position past the gaps of the *LossError that ReadEvent has just returned, so that the subscription continues.
func (s *Subscription) AcceptLoss() {
	if s.loss == nil {
		return
	}
	maps.Copy(s.acceptedLoss, s.loss.Lost)
	if s.options.Position.After != nil {
		maps.Copy(s.options.Position.After, s.loss.Lost)
	}
	s.loss = nil
}
