package store

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/store/framing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// olderDirectoryPrefix starts the name of the older store's subdirectory.
const olderDirectoryPrefix = "older"

var (
	// ErrNotFetched reports a read of links below the base that FetchOlderLinks has not stored yet.
	ErrNotFetched = errors.New(
		"this node started from a checkpoint, and is still fetching the older bulletins: ask another member, or retry later",
	)
	// ErrNotStored is ErrNotFetched for a store with Options.OmitsOlderLinks.
	ErrNotStored = errors.New("this node started from a checkpoint, and fetch_history is false: the other members have the older bulletins")
)

// base is the part of the history that a store skipped at its start. It is immutable, and zero if there is none.
//
// The skipped links keep the ordinals below linkCount. A second store, the older one, receives them from the start
// and in an order of its own, so its ordinals are valid here. An earlier release added links above the base, which no read visits.
type base struct {
	// linkCount is the sum of the heights of lengths, which is indexed by sender.
	linkCount uint64
	lengths   []evidence.ChainLength
	// latest is at least the end of every skipped bulletin's interval.
	latest evidence.Time
}

// appendBase appends: latest i64 | length count u32 | lengths: height u64 | last sequence u64.
func appendBase(buffer []byte, b *base) []byte {
	return codec.AppendList(
		codec.AppendUint64(buffer, uint64(b.latest)),
		b.lengths,
		func(buffer []byte, length evidence.ChainLength) []byte {
			return codec.AppendUint64(codec.AppendUint64(buffer, length.Height), length.LastSequence)
		},
	)
}

func readBase(reader *codec.Reader, memberCount int) base {
	latest := evidence.Time(reader.ReadUint64())
	lengths := codec.ReadList(reader, "length", memberCount, func() evidence.ChainLength {
		return evidence.ChainLength{Height: reader.ReadUint64(), LastSequence: reader.ReadUint64()}
	})
	if len(lengths) != 0 && len(lengths) != memberCount {
		reader.Failf("base has %d senders, expected 0 or %d", len(lengths), memberCount)
	}
	return newBase(lengths, latest)
}

func newBase(lengths []evidence.ChainLength, latest evidence.Time) base {
	created := base{lengths: lengths, latest: latest}
	for _, length := range lengths {
		created.linkCount += length.Height
	}
	return created
}

func (b *base) getLength(sender int) evidence.ChainLength {
	if b.linkCount == 0 {
		return evidence.ChainLength{}
	}
	return b.lengths[sender]
}

// listHeights returns the height of each sender.
func (b *base) listHeights(memberCount int) []uint64 {
	heights := make([]uint64, memberCount)
	for sender := range heights {
		heights[sender] = b.getLength(sender).Height
	}
	return heights
}

// getBaseHistory returns the hash from which the order above the base continues.
func (a *archive) getBaseHistory() uint64 {
	start := row{height: a.progress.base.linkCount, history: a.initialHistory}
	if start.height > 0 {
		start.extendHistory(a.initialHistory, nil)
	}
	return start.history
}

// IsEmpty reports whether the store has no delivered link.
func (s *Store) IsEmpty() bool {
	s.completeAppend()
	s.archiveMutex.RLock()
	defer s.archiveMutex.RUnlock()
	return s.archive.getLinkCount() == 0
}

// StartAbove is Recover for an empty store, which atomically skips each sender's links up to its last one in skipped. The caller has
// verified that the group has delivered them, and that no skipped bulletin's interval ends after latest. The locks stay.
// It stores none of them, since the last link of a quiet sender precedes most skipped links of the others.
func (s *Store) StartAbove(skipped []evidence.Delivery, latest evidence.Time) (State, error) {
	return s.startStore(skipped, nil, latest)
}

// StartAt is StartAbove that skips each sender's links below its first one in anchors, and delivers anchors after all of those.
func (s *Store) StartAt(anchors []evidence.Delivery, latest evidence.Time) (State, error) {
	return s.startStore(nil, anchors, latest)
}

func (s *Store) startStore(skipped, anchors []evidence.Delivery, latest evidence.Time) (State, error) {
	s.pauseCommits()
	defer s.commitMutex.Unlock()
	if s.isClosed {
		return State{}, ErrClosed
	} else if !s.IsEmpty() || len(dropUncertified(anchors)) < len(anchors) {
		return State{}, errors.New("start from a checkpoint: the store is not empty, or a chain ends without a certificate")
	}
	// A backup can precede the fetch of these links, and a restored peer continues its chains at them.
	if err := s.saveSkippedHeads(skipped); err != nil {
		return State{}, fmt.Errorf("start from a checkpoint: %w", err)
	}
	s.openedState = nil
	return s.recoverState(func(a *archive) error {
		for _, link := range skipped {
			a.progress.heads[link.Ready.Sender], a.progress.timeFloor = link.GetHead(), max(a.progress.timeFloor, link.Stamp.Earliest)
		}
		lengths := make([]evidence.ChainLength, len(a.progress.heads))
		for sender, head := range a.progress.heads {
			lengths[sender] = head.GetLength()
		}
		for _, anchor := range slices.Backward(anchors) {
			record := newLinkRecord(0, anchor)
			lengths[record.sender] = evidence.ChainLength{Height: record.height - 1, LastSequence: record.firstSequence - 1}
		}
		a.progress.base = newBase(lengths, latest)
		s.retention.hasSkippedLinks.Store(true)
		a.progress.linkCount, a.progress.history = a.progress.base.linkCount, a.getBaseHistory()
		if a.appendDeliveries(anchors); len(anchors) > 0 {
			a.progress.unsortedEnd = a.progress.linkCount
		}
		return nil
	})
}

// openOlderStore makes s.older match the base of archive. If it fails, the older links count as not fetched.
func (s *Store) openOlderStore(archive *archive) error {
	path := s.directory.getPath(fmt.Sprintf("%s-%016x", olderDirectoryPrefix, archive.initialHistory))
	older := s.older.Load()
	if older != nil && older.directory.path == path+older.parent.suffix {
		return nil
	}
	err := s.closeOlderStore()
	if archive.progress.base.linkCount == 0 {
		return err
	}
	return s.openOlderStores(path, archive)
}

func (s *Store) openChildStore(path, suffix string, archive *archive) (*Store, error) {
	return openStore(Options{
		Directory: path + suffix, Roster: s.roster, Rosters: s.rosters, Self: s.self, StartSequences: s.starts, FS: s.directory.fs,
		Logger: s.logger, Retention: s.retention.Retention, IsCopy: s.isCopy, Scheduler: s.scheduler,
		parent: &identity{
			store: s, seed: archive.seed, initialHistory: archive.initialHistory, base: archive.progress.base, suffix: suffix,
		},
	}, s.tuning)
}

func (s *Store) closeOlderStore() (err error) {
	for _, older := range []*Store{s.older.Swap(nil), s.own.Swap(nil)} {
		if older != nil {
			err = errors.Join(err, older.Close())
		}
	}
	return err
}

// identity is what an older store shares with its parent, so that their index terms and their first cursor are equal.
type identity struct {
	store          *Store
	seed           framing.Seed
	initialHistory uint64
	base           base
	// suffix ends the names of the older store's directories.
	suffix string
}

// getParentBase returns the base at which the chains of an older store end. It is zero for any other store.
func (e *environment) getParentBase() *base {
	if e.parent == nil {
		return &base{}
	}
	return &e.parent.base
}

func (e *environment) getAbsenceError() error {
	if e.omitsOlderLinks {
		return ErrNotStored
	}
	return ErrNotFetched
}

// readOlder calls read with the older store's archive if that has reached isHeld's link, and otherwise reports it absent.
func readOlder[T any](a *archive, isHeld func(older *archive) bool, read func(older *archive) (T, error)) (result T, err error) {
	older := a.older.Load()
	if older == nil {
		return result, a.getAbsenceError()
	}
	return readArchive(older, func(older *archive) (T, error) {
		if !isHeld(older) {
			return result, a.getAbsenceError()
		}
		return read(older)
	})
}

// hasOrdinal returns the condition of readOlder for the link at ordinal.
func hasOrdinal(ordinal uint64) func(*archive) bool {
	return func(older *archive) bool { return ordinal < older.getLinkCount() }
}

// hasHeight returns the condition of readOlder for sender's link at height.
func hasHeight(sender int, height uint64) func(*archive) bool {
	return func(older *archive) bool { return height <= older.getHead(sender).Height }
}

// getFetchedProgress returns the older store's link count, at most that of the base, and its heads.
func (a *archive) getFetchedProgress() progress {
	fetched, err := readOlder(
		a,
		func(*archive) bool { return true },
		func(older *archive) (progress, error) { return older.getProgress(), nil },
	)
	if err != nil {
		fetched = a.starts.applyToManifest(newManifest(a.roster.GetMemberCount())).progress
	}
	fetched.linkCount = min(fetched.linkCount, a.progress.base.linkCount)
	return fetched
}

// countUnfetched returns the number of bulletins below the base that the older store lacks, and that are not lost.
func (a *archive) countUnfetched() (count uint64) {
	for _, sequences := range a.listUnfetchedRanges() {
		count += sequences.GetCount()
	}
	return count
}

// listUnfetchedRanges returns those bulletins by sender, or nil without a base.
func (a *archive) listUnfetchedRanges() []evidence.SequenceRange {
	if a.progress.base.linkCount == 0 {
		return nil
	}
	ranges := make([]evidence.SequenceRange, a.roster.GetMemberCount())
	for sender, head := range a.getFetchedProgress().heads {
		fetched, skipped := a.skipLostLinks(sender, head.GetLength()).LastSequence, a.progress.base.lengths[sender].LastSequence
		if fetched < skipped {
			ranges[sender] = evidence.SequenceRange{First: fetched + 1, Last: skipped}
		}
	}
	return ranges
}

// findOlderRows is findRows for an ordinal first below the base. It skips the links that are not fetched only if none can match.
func (s *rowScan) findOlderRows(a *archive, first uint64) (rows []row, next uint64, err error) {
	fetched := a.getFetchedProgress()
	if first >= fetched.linkCount {
		return nil, a.progress.base.linkCount, s.checkUnfetched(a, fetched.heads)
	}
	rows, err = readOlder(a, hasOrdinal(fetched.linkCount-1), func(older *archive) (rows []row, err error) {
		end := fetched.linkCount
		if limit := older.limitToOmission(end); limit < end && s.Sender == nil {
			if err := s.checkUnfetched(a, fetched.heads); err != nil {
				if end = limit; first >= end {
					return nil, err
				}
			}
		}
		rows, next, err = s.findRows(older, first, end)
		return rows, err
	})
	return rows, next, err
}

// checkUnfetched returns the absence error if a bulletin between heads and the base may match.
func (s *rowScan) checkUnfetched(a *archive, heads []evidence.Head) error {
	if s.SkipsUnfetched || s.Range != nil && s.Range.Earliest > a.progress.base.latest {
		return nil
	}
	for sender, length := range a.progress.base.lengths {
		fetched := a.skipLostLinks(sender, heads[sender].GetLength()).LastSequence
		if (s.Sender == nil || *s.Sender == sender) && length.LastSequence > max(fetched, s.after[sender]) {
			return fmt.Errorf("%w (they end at sequence %d of %s, and all their intervals by %s)",
				a.getAbsenceError(), length.LastSequence, a.roster.Members[sender].Name, a.progress.base.latest)
		}
	}
	return nil
}

// CountUnfetched returns Stats.UnfetchedCount. It makes no system call.
func (s *Store) CountUnfetched() uint64 {
	count, _ := readArchive(s, func(a *archive) (uint64, error) { return a.countUnfetched(), nil }) // A closed store has none.
	return count
}

// ListUnfetchedRanges returns, by sender, the sequences that CountUnfetched counts. It may return nil if there are none.
func (s *Store) ListUnfetchedRanges() []evidence.SequenceRange {
	ranges, _ := readArchive(s, func(a *archive) ([]evidence.SequenceRange, error) { return a.listUnfetchedRanges(), nil })
	return ranges // A closed store has none.
}

// checkAhead returns the absence error if the scan would meet it later.
func (s *recordScan) checkAhead(store *Store) error {
	_, err := readArchive(store, func(a *archive) (_ struct{}, err error) {
		if s.cursor.getNextOrdinal() < a.progress.base.linkCount {
			err = s.checkUnfetched(a, a.getFetchedProgress().heads)
		}
		return struct{}{}, err
	})
	return err
}

// NeedsUnfetched reports whether the stream cannot reach the present before more links below the base are fetched.
func (s *Stream) NeedsUnfetched() bool { return s.scan.checkAhead(s.store) != nil }

// GetSkippedHeight returns the height up to which StartAt has skipped the links of sender, or 0.
func (s *Store) GetSkippedHeight(sender int) uint64 {
	s.archiveMutex.RLock()
	defer s.archiveMutex.RUnlock()
	skipped := s.archive.progress.base
	return skipped.getLength(sender).Height
}

// GetSkippedLatest returns the argument latest of StartAt, or 0.
func (s *Store) GetSkippedLatest() evidence.Time {
	s.archiveMutex.RLock()
	defer s.archiveMutex.RUnlock()
	return s.archive.progress.base.latest
}
