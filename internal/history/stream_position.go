package history

import "github.com/hillcrest-clearing/quorate/internal/store"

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

// HasPassed is that of a store.
func (s *Stream) HasPassed(end End) (bool, error) {
	if s.part != end.part {
		return s.part.File.Roster.Epoch > end.part.File.Roster.Epoch, nil
	}
	return s.Stream.HasPassed(end.cursor)
}

// FindPassedSequence returns the sequence of sender after which the stream continues.
func (s *Stream) FindPassedSequence(sender int) (sequence uint64, err error) {
	if member := s.part.FindMember(sender); member >= 0 {
		sequence, err = s.Stream.FindPassedSequence(member)
	}
	// A stream reports a gap within its epoch only at the sender's next record.
	if gap := findGap(s.part.listInnerGaps(), sender, sequence); gap != nil {
		sequence = gap.First - 1
	}
	return max(sequence, s.part.GetStartSequence(sender), s.listAfter()[sender]), err
}
