package history

import (
	"cmp"
	"errors"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// End is the end of a History at one time.
type End struct {
	// Sequences is the result of ListLastSequences. All those records are before cursor, which is of part.
	Sequences []uint64
	part      *Part
	cursor    store.Cursor
}

// FindEnd returns the current end.
func (h *History) FindEnd() (end End, err error) {
	parts := h.ListParts()
	end.Sequences, end.part = ListLastSequences(parts), parts[len(parts)-1]
	end.cursor, err = end.part.Store.GetEndCursor()
	return end, err
}

// HasPassed is that of a store. It fails once lost bulletins before the stream's position have returned, since end may include them.
func (s *Stream) HasPassed(end End) (bool, error) {
	if err := s.checkLostCount(); err != nil {
		return false, err
	}
	if s.part != end.part {
		return s.part.File.Roster.Epoch > end.part.File.Roster.Epoch, nil
	}
	return s.Stream.HasPassed(end.cursor)
}

// FindPassedSequence returns the sequence of sender after which the stream continues. That is a lost
// sequence only if the subscriber has set its position there, since a resume after it would hide the gap.
func (s *Stream) FindPassedSequence(sender int) (sequence uint64, err error) {
	if member := s.part.FindMember(sender); member >= 0 {
		sequence, err = s.Stream.FindPassedSequence(member)
	}
	if sequence <= s.part.GetStartSequence(sender) {
		sequence = s.history.findSequenceBeforeLoss(s.part, sender)
	}
	return max(sequence, s.listAfter()[sender]), cmp.Or(err, s.checkLostCount())
}

// findSequenceBeforeLoss returns the last sequence of sender in the epochs before part that is not lost, or 0.
func (h *History) findSequenceBeforeLoss(part *Part, sender int) uint64 {
	sequence := part.GetStartSequence(sender)
	for _, earlier := range slices.Backward(h.ListParts()[:part.File.Roster.Epoch-1]) {
		if member := earlier.FindMember(sender); member >= 0 && sequence > 0 {
			err := earlier.CheckLoss(member, evidence.SequenceRange{First: sequence, Last: sequence})
			if loss, isLoss := errors.AsType[*lossError](err); isLoss {
				sequence = loss.first - 1
			}
		}
	}
	return sequence
}
