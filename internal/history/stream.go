package history

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// Stream is a store's stream that continues in the next epoch. It changes its epoch only in WaitForRecords.
type Stream struct {
	*store.Stream
	history *History
	filter  store.Filter
	part    *Part
	// later has the sequences to skip that part's store does not keep: those of the senders
	// that part does not have, and those that skip lost bulletins at the end of the earlier epochs.
	later map[int]uint64
	// lostCount is the number of lost bulletins that the stream has passed. Its position is invalid once the history has one of them.
	lostCount uint64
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
	if start.lostCount == 0 { // The position is from now, or passed the earlier epochs before they lost bulletins.
		for sender, sequence := range parts[start.index].starts {
			if sequence > h.findSequenceBeforeLoss(parts[start.index], sender) {
				start.later[sender] = max(start.later[sender], sequence)
			}
		}
	}
	stream := &Stream{history: h, filter: options.Filter, lostCount: countLostBulletins(parts[:start.index])}
	stream.lostCount = max(stream.lostCount, start.lostCount)
	options = store.StreamOptions{FromNow: options.FromNow, Cursor: start.text}
	if err := stream.openPart(parts[start.index], options, start.later); err != nil {
		return nil, err
	}
	if err := stream.checkLaterParts(); errors.Is(err, store.ErrNotStored) {
		return nil, err
	}
	if err := stream.checkHiddenLoss(); err != nil && stream.isAtEndOfPart() {
		return nil, err
	}
	if err := stream.checkEarlierLoss(); err != nil {
		return nil, err
	}
	return stream, nil
}

// ListLostSequences returns the last lost sequence in the epochs before the stream's, for each sender of its filter that has one.
func (s *Stream) ListLostSequences() map[int]uint64 {
	sequences := map[int]uint64{}
	for _, part := range s.history.ListParts()[:s.part.File.Roster.Epoch-1] {
		if !part.HasLostLinks() {
			continue
		}
		for member, head := range part.Store.GetHeads() {
			sender, last := part.senders[member], part.GetClosingHeads()[member].LastSequence
			if head.LastSequence < last && (s.filter.Sender == nil || *s.filter.Sender == sender) {
				sequences[sender] = last
			}
		}
	}
	return sequences
}

// checkEarlierLoss is checkHiddenLoss for the earlier epochs. The cursor of a stream without a topic can have left those.
func (s *Stream) checkEarlierLoss() error {
	if s.filter.Topic == "" {
		return nil
	}
	for sender, last := range s.ListLostSequences() {
		if max(s.listAfter()[sender], s.history.findSequenceBeforeLoss(s.part, sender)) >= last {
			continue // This avoids a read of the store.
		}
		if passed, err := s.FindPassedSequence(sender); err != nil {
			return err
		} else if passed < last {
			return wrapTopicLoss(&lossError{sender: s.history.ListSenderNames()[sender], first: passed + 1, last: last})
		}
	}
	return nil
}

func wrapTopicLoss(loss error) error {
	return fmt.Errorf("%w, and they may have the topic: resume after them", loss)
}

// checkHiddenLoss returns an error for which IsLoss if the stream has a topic, and its position precedes a lost bulletin
// of its epoch. The subscriber of a topic cannot see a gap in the sequences, so such a stream ends with that epoch.
func (s *Stream) checkHiddenLoss() error {
	if s.filter.Topic == "" || !s.part.HasLostLinks() {
		return nil
	}
	after := s.GetAfter()
	for member, sender := range s.part.senders {
		if s.filter.Sender != nil && *s.filter.Sender != sender {
			continue
		}
		if err := s.part.CheckLoss(member, evidence.SequenceRange{First: after[member] + 1, Last: evidence.MaxSequence}); err != nil {
			return wrapTopicLoss(err)
		}
	}
	return nil
}

func (s *Stream) isAtEndOfPart() bool {
	ctx, cancel := context.WithCancel(context.Background())
	cancel()
	return errors.Is(s.Stream.WaitForRecords(ctx), io.EOF)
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
		member := part.FindMember(sender)
		if member >= 0 {
			options.After[member] = sequence
		}
		if (member < 0 || sequence <= part.GetStartSequence(sender)) && sequence > s.history.findSequenceBeforeLoss(part, sender) {
			later[sender] = sequence
		}
	}
	options.CursorSuffix = formatSuffix(part.File.Roster.Epoch, later, s.lostCount)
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

// checkLostCount returns store.ErrCursorInvalid if the history now has a lost bulletin that the stream has passed.
func (s *Stream) checkLostCount() error {
	if s.lostCount > 0 && s.lostCount > countLostBulletins(s.history.ListParts()[:s.part.File.Roster.Epoch-1]) {
		return store.ErrCursorInvalid
	}
	return nil
}

// WaitForRecords is that of a store.
func (s *Stream) WaitForRecords(ctx context.Context) error {
	for {
		if err := s.checkLostCount(); err != nil {
			return err
		}
		if err := s.Stream.WaitForRecords(ctx); !errors.Is(err, io.EOF) {
			return err
		}
		if err := s.checkHiddenLoss(); err != nil {
			return err
		}
		next := *s
		next.lostCount += countLostBulletins([]*Part{s.part})
		if err := s.Stream.WaitForRecords(ctx); !errors.Is(err, io.EOF) { // Lost links may have arrived before the count.
			return err
		}
		if err := next.openPart(s.history.ListParts()[s.part.File.Roster.Epoch], store.StreamOptions{}, s.listAfter()); err != nil {
			return err
		}
		*s = next
	}
}

// FindUndeliveredSequence returns the first sender whose sequence in the stream's position is above
// lastSequence, its last one in the history.
func (s *Stream) FindUndeliveredSequence() (sender int, sequence, lastSequence uint64, isFound bool) {
	after := s.listAfter()
	if len(after) == 0 {
		return 0, 0, 0, false
	}
	for sender, lastSequence := range s.history.ListLastSequences() {
		if after[sender] > lastSequence {
			return sender, after[sender], lastSequence, true
		}
	}
	return 0, 0, 0, false
}
