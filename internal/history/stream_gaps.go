package history

import (
	"maps"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/store"
)

// HasNewGap reports whether the stream has reached a gap since the last ListPassedGaps. The caller must then report
// the result of that method to the subscriber, before any further record or cursor.
func (s *Stream) HasNewGap() bool { return s.hasLeftGaps || s.reachedGap != nil }

// MayReachGap reports whether VisitRecords may stop at a gap, so that the records of another stream cannot replace its result.
func (s *Stream) MayReachGap() bool { return len(s.part.listInnerGaps()) > 0 }

// GetRevision returns a number that, with the filter and the cursor, determines the result of VisitRecords.
// It changes once a later epoch has closed the stream's, or has declared more of its bulletins lost.
func (s *Stream) GetRevision() uint64 { return s.part.GetRevision() }

// GetRevision returns a number that changes whenever the set of bulletins that p excludes may have changed.
func (p *Part) GetRevision() uint64 { return p.revision.Load() }

// ListPassedGaps returns the gaps that the filter may select and that precede the stream's position: those that are a loss
// for this stream, and the others. Each sender's are in ascending order.
func (s *Stream) ListPassedGaps() (losses, others []*Gap) {
	if s.reachedGap != nil {
		s.passedGapEnds[s.reachedGap.SenderIndex] = s.reachedGap.Last
	}
	s.hasLeftGaps, s.reachedGap = false, nil
	for _, gap := range s.history.ListGaps() {
		switch {
		case !s.hasPassedGap(gap) || !gap.MayMatch(s.filter):
		case gap.IsLossFor(s.filter.Sender != nil, s.startSequences[gap.SenderIndex]):
			losses = append(losses, gap)
		case !gap.IsOfFormerMember: // No record follows that gap, so no position needs to pass it.
			others = append(others, gap)
		}
	}
	for _, gap := range s.undoneGaps {
		if s.hasPassedGap(gap) && gap.MayMatch(s.filter) {
			losses = append(losses, gap)
		}
	}
	return losses, others
}

// AddUndoneSenders takes the subscriber's last sequences of senders that no epoch has, since a recovery has undone their addition.
// The stream reports the loss of their later bulletins with the other gaps of the last recovery.
func (s *Stream) AddUndoneSenders(after map[string]uint64) {
	if len(after) == 0 {
		return
	}
	parts := s.history.ListParts()
	for _, gap := range parts[len(parts)-1].File.ListReaderGaps(slices.Collect(maps.Keys(after))...) {
		if sequence, isNamed := after[gap.Sender]; isNamed && gap.IsLossFor(false, sequence) {
			s.undoneGaps = append(s.undoneGaps, &Gap{Gap: gap, SenderIndex: -1, part: parts[gap.Epoch-1]})
		}
	}
}

// StartsAfterGap reports whether the subscriber's position has passed gap, whose report then changes nothing for it.
func (s *Stream) StartsAfterGap(gap *Gap) bool {
	return gap.Epoch < s.startEpoch || gap.Last <= s.startSequences[gap.SenderIndex]
}

func (s *Stream) hasPassedGap(gap *Gap) bool {
	return gap.Epoch < s.part.File.Roster.Epoch || gap.Last <= s.passedGapEnds[gap.SenderIndex]
}

// VisitRecords is that of a store, without the excluded records. It stops before a record that follows a new gap.
func (s *Stream) VisitRecords(visit func(store.StoredRecord)) (isAtEnd bool, err error) {
	if err := s.part.checkChains(s.filter.Sender); err != nil {
		return false, err
	}
	position, innerGaps := s.GetCursor(), s.part.listInnerGaps()
	s.reachedGap = nil
	isAtEnd, err = s.Stream.VisitRecords(func(record store.StoredRecord) {
		for _, gap := range innerGaps {
			if s.reachedGap == nil && gap.Sender == record.Sender && gap.Last < record.Sequence && !s.hasPassedGap(gap) {
				s.reachedGap = gap
			}
		}
		if s.reachedGap == nil && !s.part.isExcluded(&record.Record) {
			visit(record)
			position = record.Cursor
		}
	})
	if s.reachedGap != nil {
		s.Seek(position)
		return false, nil
	}
	return isAtEnd, err
}
