package history

import (
	"context"
	"errors"
	"io"
	"maps"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/store"
)

// Stream is a store's stream that continues in the next epoch. It changes its epoch only in WaitForRecords.
type Stream struct {
	*store.Stream
	history *History
	filter  store.Filter
	part    *Part
	// later has the sequences to skip of the senders that part does not have.
	later map[int]uint64
	// startSequences has the sequences after which the subscriber has asked to start, by sender.
	startSequences map[int]uint64
	// startEpoch is that of the cursor at which the stream has started.
	startEpoch uint64
	// undoneGaps is the result of AddUndoneSenders. Their SenderIndex is -1.
	undoneGaps []*Gap
	// hasLeftGaps is set when the stream leaves a part with gaps, and reachedGap when VisitRecords stops at one.
	hasLeftGaps bool
	reachedGap  *Gap
	// passedGapEnds has, by sender, the last sequence of the last reachedGap that ListPassedGaps has returned.
	passedGapEnds map[int]uint64
}

// NewStream is that of a store, with sender indexes.
func (h *History) NewStream(options store.StreamOptions) (*Stream, error) {
	start, err := h.parseCursor(options.Cursor)
	if err != nil {
		return nil, err
	}
	parts := h.ListParts()
	if options.FromNow && options.Cursor == "" {
		start.index = slices.IndexFunc(parts, func(part *Part) bool { return part == parts[len(parts)-1] || !part.Store.IsFinished() })
		for index, part := range parts {
			if part.Store.CountUnfetched() > 0 { // The group delivered all earlier epochs before the links that part has skipped.
				start.index = max(start.index, index)
			}
		}
	}
	for sender, sequence := range options.After {
		start.later[sender] = max(start.later[sender], sequence)
	}
	stream := &Stream{history: h, filter: options.Filter, startSequences: start.later, passedGapEnds: map[int]uint64{}}
	stream.startEpoch = parts[start.index].File.Roster.Epoch
	options = store.StreamOptions{FromNow: options.FromNow, Cursor: start.text}
	if err := stream.openPart(parts[start.index], options, start.later); err != nil {
		return nil, err
	}
	if err := stream.checkLaterParts(); errors.Is(err, store.ErrNotStored) {
		return nil, err
	}
	return stream, nil
}

// checkLaterParts returns store.ErrNotStored or store.ErrNotFetched if the stream needs links that a later epoch has skipped.
func (s *Stream) checkLaterParts() error {
	for _, part := range s.history.ListParts()[s.part.File.Roster.Epoch:] {
		if part.Store.CountUnfetched() == 0 {
			continue
		}
		later := &Stream{history: s.history, filter: s.filter}
		if err := later.openPart(part, store.StreamOptions{}, s.listAfter()); err != nil {
			return err
		} else if later.Stream.NeedsUnfetched() {
			return store.ErrNotFetched
		}
	}
	return nil
}

// NeedsUnfetched is that of a store, for this epoch and the later ones.
func (s *Stream) NeedsUnfetched() bool {
	return s.Stream.NeedsUnfetched() || s.checkLaterParts() != nil
}

// openPart continues in part from the position in options. after has the sequences to skip, by sender.
func (s *Stream) openPart(part *Part, options store.StreamOptions, after map[int]uint64) error {
	later := map[int]uint64{}
	options.Filter, options.After = part.convertFilter(s.filter), map[int]uint64{}
	for sender, sequence := range after {
		if member := part.FindMember(sender); member >= 0 {
			options.After[member] = sequence
		} else if sequence > part.GetStartSequence(sender) {
			later[sender] = sequence
		}
	}
	options.CursorSuffix = formatSuffix(part.File.Roster.Epoch, later)
	opened, err := part.Store.NewStream(options)
	if err == nil {
		s.Stream, s.part, s.later = opened, part, later
	}
	return err
}

// listAfter returns the sequences that the stream may still skip, by sender.
func (s *Stream) listAfter() map[int]uint64 {
	after := maps.Clone(s.later)
	for member, sequence := range s.GetAfter() {
		after[s.part.senders[member]] = sequence
	}
	return after
}

// MaySkip reports whether the stream has yet to pass the sequence of sender after which it starts.
func (s *Stream) MaySkip(sender int) bool {
	if member := s.part.FindMember(sender); member >= 0 {
		return s.GetAfter()[member] > 0
	}
	return s.later[sender] > 0
}

// WaitForRecords is that of a store.
func (s *Stream) WaitForRecords(ctx context.Context) error {
	for {
		if err := s.Stream.WaitForRecords(ctx); !errors.Is(err, io.EOF) {
			return err
		}
		finished := s.part
		if err := s.openPart(s.history.ListParts()[finished.File.Roster.Epoch], store.StreamOptions{}, s.listAfter()); err != nil {
			return err
		}
		s.hasLeftGaps = s.hasLeftGaps || len(finished.ListGaps()) > 0
	}
}

// FindUndeliveredSequence returns the first sender whose sequence in the stream's position is above
// lastSequence, its last one in the history, and in no gap.
func (s *Stream) FindUndeliveredSequence() (sender int, sequence, lastSequence uint64, isFound bool) {
	after := s.listAfter()
	if len(after) == 0 {
		return 0, 0, 0, false
	}
	for sender, lastSequence := range s.history.ListLastSequences() {
		if after[sender] > lastSequence && findGap(s.history.ListGaps(), sender, after[sender]) == nil {
			return sender, after[sender], lastSequence, true
		}
	}
	return 0, 0, 0, false
}
