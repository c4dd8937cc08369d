package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"strings"
	"sync"

	"github.com/hillcrest-clearing/quorate/internal/store/framing"

	"github.com/hillcrest-clearing/quorate/internal/timeslice"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// Limits of one Stream.VisitRecords. They bound the memory of its result.
const (
	maxReadCount = 1024
	maxReadSize  = 256 << 10
)

// liveBacklogSize is the unit of a stream's rank. Live streams are within one unit of the end, so they take turns.
const liveBacklogSize = 1 << 20

// StreamOptions are the parameters of NewStream. The zero value streams all records from the start.
type StreamOptions struct {
	Filter
	// FromNow skips the records that are already delivered.
	FromNow bool
	// Cursor, if not empty, is the text of the cursor to resume after. It overrides FromNow.
	Cursor string
	// After skips each listed sender's records up to and including that sequence.
	// The stream's cursors include After but not Filter, so a resumed stream repeats Filter.
	After map[int]uint64
	// CursorSuffix ends the text of each cursor of the stream. Cursor must be without it.
	CursorSuffix string
}

// Stream returns records in delivery order, and waits for new ones. It holds only a
// position, so it needs no Close. It is not safe for concurrent use.
type Stream struct {
	store *Store
	scan  *recordScan
}

// NewStream returns a stream, or ErrCursorMalformed or ErrCursorInvalid for a bad options.Cursor.
// Damage does not prevent a stream: VisitRecords reports it.
func (s *Store) NewStream(options StreamOptions) (*Stream, error) {
	scan, err := s.newRecordScan(options)
	// Each read checks the cursor again. Without one, the index only saves the scan from the first link.
	if errors.Is(err, ErrDamaged) {
		if err = nil; options.Cursor == "" {
			scan.cursor, err = readArchive(s, func(a *archive) (Cursor, error) { return a.findCursor(0) })
		}
	}
	if err == nil && s.omitsOlderLinks {
		err = scan.checkAhead(s)
	}
	if err != nil {
		return nil, err
	}
	stream := &Stream{store: s, scan: scan}
	stream.ShortenCursors()
	return stream, nil
}

func (s *Store) newRecordScan(options StreamOptions) (*recordScan, error) {
	if sender := options.Sender; sender != nil && (*sender < 0 || *sender >= s.roster.GetMemberCount()) {
		return nil, fmt.Errorf("sender index is %d, roster has %d members", *sender, s.roster.GetMemberCount())
	}
	after := map[int]uint64{}
	maps.Copy(after, options.After)
	cursor, err := readArchive(s, func(a *archive) (Cursor, error) { return a.findStart(&options, after) })
	return &recordScan{rowScan: rowScan{Filter: options.Filter, after: after}, cursor: cursor, optionSuffix: options.CursorSuffix}, err
}

// findStart returns the first position of a scan, and raises after to the sequences that options.Cursor skips.
func (a *archive) findStart(options *StreamOptions, after map[int]uint64) (Cursor, error) {
	switch {
	case options.Cursor != "":
		cursor, cursorAfter, err := parseCursor(options.Cursor)
		if err != nil {
			return Cursor{}, err
		}
		for sender, sequence := range cursorAfter {
			if sender >= a.roster.GetMemberCount() {
				return Cursor{}, ErrCursorInvalid
			}
			after[sender] = max(after[sender], sequence)
		}
		if err := a.checkCursor(cursor); !errors.Is(err, ErrCursorInvalid) {
			return cursor, err
		}
		return a.translateOwnCursor(cursor)
	case options.FromNow && !a.isProvisional.Load():
		end := a.getProgress()
		return Cursor{linkCount: end.linkCount, history: end.history}, nil
	case len(options.After) == 0:
		return a.findCursor(0)
	}
	first, fetchedCount := a.getLinkCount(), a.getFetchedProgress().linkCount
	for sender := range a.roster.Members {
		sequence := max(options.After[sender], a.starts.getSequence(sender))
		if options.Sender != nil && *options.Sender != sender {
			continue
		}
		if row, err := a.findRowBySequence(sender, sequence+1); err == nil {
			first = min(first, row.ordinal)
		} else if errors.Is(err, a.getAbsenceError()) {
			first = min(first, fetchedCount)
		} else if !errors.Is(err, ErrNotFound) {
			return Cursor{}, err
		}
	}
	return a.findCursor(first)
}

// WaitForRecords waits until the store has links after the stream's position, and then for a time slice of ctx's task.
// It returns io.EOF at the end of a finished store.
func (s *Stream) WaitForRecords(ctx context.Context) error {
	task := timeslice.GetTask(ctx)
	for {
		changed, isFinished := s.store.deliveries.getChannel(), s.store.isFinished.Load()
		backlog, err := readArchive(s.store, s.measureBacklog)
		if err != nil {
			return err
		}
		if backlog > 0 {
			task.SetBacklog(backlog / liveBacklogSize)
			return task.AcquireSlice(ctx)
		} else if isFinished {
			return io.EOF
		}
		task.ReleaseSlice()
		task.MarkLive()
		if _, ok := wait.ForValue(ctx, changed); !ok {
			return ctx.Err()
		}
	}
}

// measureBacklog returns the size of the archive after the stream's position. It is 0 only at the end.
func (s *Stream) measureBacklog(a *archive) (uint64, error) {
	next, linkCount := s.scan.cursor.getNextOrdinal(), a.getLinkCount()
	if next == linkCount {
		return 0, nil
	} else if next > linkCount {
		return 0, ErrCursorInvalid // A recovery found the log damaged.
	}
	if next < a.progress.base.linkCount {
		return (linkCount - next) * framing.ReadSize, nil // an estimate
	}
	row, err := a.readRow(next)
	if err != nil {
		return 0, err
	}
	size, _ := a.records.getSizes()
	return uint64(max(size-row.offset, 1)), nil
}

// VisitRecords does one step of bounded work, which may find no record, and reports whether it reached the end of
// the store. visit must neither block, nor call the store, nor retain a record's body or headers.
// The stream stays usable after ErrDamaged, and then skips nothing.
func (s *Stream) VisitRecords(visit func(StoredRecord)) (isAtEnd bool, err error) {
	s.scan.stopsAtOmission = s.scan.Sender == nil && !s.store.IsFinished()
	return s.scan.readStoreRound(s.store, &recordList{maxCount: maxReadCount, maxSize: maxReadSize, visit: visit})
}

// GetCursor returns the position after every record that was returned or filtered out.
func (s *Stream) GetCursor() Cursor { return s.scan.getCursor() }

// ShortenCursors omits from later cursors each skipped sequence that the stream has passed.
func (s *Stream) ShortenCursors() { s.scan.shortenCursors(s.store) }

// Seek moves to cursor, which is of a stream with this one's filter and CursorSuffix.
func (s *Stream) Seek(cursor Cursor) {
	scan := s.scan
	if scan.cursor = cursor; cursor.after != scan.cursorSuffix {
		_, scan.after, _ = parseCursor(strings.TrimSuffix(cursor.String(), scan.optionSuffix)) // A stream has formatted it.
		scan.cursorSuffix, scan.ahead = cursor.after, lookahead{}
	}
}

// changeSignal wakes any number of waiters, and costs nothing while there are none.
type changeSignal struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// getChannel returns a channel that the next notifyWaiters closes.
func (s *changeSignal) getChannel() <-chan struct{} {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.channel == nil {
		s.channel = make(chan struct{})
	}
	return s.channel
}

func (s *changeSignal) notifyWaiters() (hasWaiters bool) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if hasWaiters = s.channel != nil; hasWaiters {
		close(s.channel)
		s.channel = nil
	}
	return hasWaiters
}
