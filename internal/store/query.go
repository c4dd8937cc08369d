package store

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
)

// maxPageSize bounds the payload bytes that one page retains, apart from its last batch.
const maxPageSize = 4 << 20

// MaxPageDuration ends a page that has a record, far below the 2 minutes for which a client waits.
// Each record can cost a read of a bucket.
const MaxPageDuration = 20 * time.Second

// Query asks for one page of records in this node's delivery order.
type Query struct {
	Filter
	// Limit is the maximum number of records. Limit >= 1.
	Limit int
	// PageToken is Page.NextPageToken of the previous page, or empty for the first.
	PageToken string
}

// Page is the result of a Query. It has fewer than Limit records only if it is
// the last page, or its records are large or slow to find.
type Page struct {
	Records []StoredRecord
	// NextPageToken is empty on the last page.
	NextPageToken string
}

// GetScheduler returns the scheduler that all readers of the store share. A read takes
// time slices for the task of its context, and leaves it the last one.
func (s *Store) GetScheduler() *timeslice.Scheduler { return s.scheduler }

// acquireSlice precedes each step of a read. The caller must not hold archiveMutex.
func acquireSlice(ctx context.Context) error {
	return cmp.Or(timeslice.GetTask(ctx).AcquireSlice(ctx), ctx.Err())
}

// GetRecord returns one bulletin, ErrNotFound or ErrDamaged.
func (s *Store) GetRecord(sender int, sequence uint64) (StoredRecord, error) {
	if chain := s.findUnsortedChain(sender, sequence); chain != nil {
		return s.buildUnsortedRecord(chain[0].Link, sequence)
	}
	return readArchive(s, func(a *archive) (StoredRecord, error) {
		row, err := a.findRowBySequence(sender, sequence)
		if err != nil {
			return StoredRecord{}, err
		}
		scan, list := recordScan{rowScan: rowScan{after: map[int]uint64{sender: sequence - 1}}}, recordList{maxCount: 1}
		if record, err := a.readStoredRecord(new([]byte), a.records, row); err != nil {
			return StoredRecord{}, err
		} else if err := scan.addNextRecords(a, row, record, &list); err != nil {
			return StoredRecord{}, err
		}
		if len(list.records) == 0 || list.records[0].Sequence != sequence {
			return StoredRecord{}, a.reportIndexDamage(fmt.Errorf("link at ordinal %d lacks sequence %d", row.ordinal, sequence))
		}
		return list.records[0], nil
	})
}

// FindHeight returns that of the link with a bulletin. It needs only the index, and so works if the link is unreadable.
func (s *Store) FindHeight(sender int, sequence uint64) (uint64, error) {
	if chain := s.findUnsortedChain(sender, sequence); chain != nil {
		return chain[0].Ready.Height, nil
	}
	return readArchive(s, func(a *archive) (uint64, error) {
		row, err := a.findRowBySequence(sender, sequence)
		if err == nil && row.isLost() {
			err = errDeclaredLost
		}
		if err != nil {
			return 0, err
		}
		return row.height, nil
	})
}

// FindInterval returns that of a bulletin. Like FindHeight, it needs only the index.
func (s *Store) FindInterval(ctx context.Context, sender int, sequence uint64) (evidence.Interval, error) {
	if err := acquireSlice(ctx); err != nil {
		return evidence.Interval{}, err
	}
	found, err := readArchive(s, func(a *archive) (*row, error) { return a.findRowBySequence(sender, sequence) })
	if err != nil {
		return evidence.Interval{}, err
	}
	return found.interval, nil
}

// Query returns one page. A bad PageToken gives ErrCursorMalformed or ErrCursorInvalid.
func (s *Store) Query(ctx context.Context, query Query) (Page, error) {
	if query.Limit < 1 {
		return Page{}, fmt.Errorf("limit is %d, expected at least 1", query.Limit)
	}
	// One record beyond the limit shows whether there is a next page.
	list := &recordList{maxCount: max(query.Limit, query.Limit+1), maxSize: maxPageSize}
	records, err := s.collectRecords(ctx, query.Filter, query.PageToken, list)
	if err != nil {
		return Page{}, err
	}
	page := Page{Records: records[:min(len(records), query.Limit)]}
	if list.isFull() {
		page.NextPageToken = page.Records[len(page.Records)-1].Cursor.String()
	}
	return page, nil
}

// collectRecords fills list with the records after cursorText, or from the start if that is empty.
func (s *Store) collectRecords(ctx context.Context, filter Filter, cursorText string, list *recordList) ([]StoredRecord, error) {
	scan, err := s.newRecordScan(StreamOptions{Filter: filter, Cursor: cursorText})
	if err == nil {
		scan.shortenCursors(s)
	}
	for isAtEnd, startedAt := false, time.Now(); err == nil && !isAtEnd && !list.isFull(); {
		if err = acquireSlice(ctx); err == nil {
			isAtEnd, err = scan.readStoreRound(s, list)
		}
		if !isAtEnd && list.count > 0 && time.Since(startedAt) >= MaxPageDuration {
			list.maxCount = list.count
		}
	}
	return list.records, err
}

// FindSequenceRanges returns, for each sender that has bulletins whose intervals overlap
// timeRange, the smallest range of whole batches that holds them all. It neither needs nor considers the batches
// up to each sender's sequence in after, which may be nil. So math.MaxUint64 omits a sender.
func (s *Store) FindSequenceRanges(ctx context.Context, timeRange evidence.Interval, after map[int]uint64) ([]SequenceRange, error) {
	var ranges []SequenceRange
	rangeIndexes := map[int]int{}
	scan := rowScan{Filter: Filter{Range: &timeRange}, after: after}
	var position Cursor
	end, err := readArchive(s, func(a *archive) (_ Cursor, err error) {
		if position, err = a.findCursor(0); err != nil {
			return Cursor{}, err
		}
		return a.findCursor(a.getLinkCount())
	})
	for err == nil && position.linkCount < end.linkCount {
		if err := acquireSlice(ctx); err != nil {
			return nil, err
		}
		var rows []row
		rows, err = readArchive(s, func(a *archive) ([]row, error) { return scan.findCompleteRows(a, &position, end) })
		for _, row := range rows {
			if _, exists := rangeIndexes[row.sender]; !exists {
				rangeIndexes[row.sender] = len(ranges)
				ranges = append(ranges, SequenceRange{Sender: row.sender, First: row.firstSequence})
			}
			ranges[rangeIndexes[row.sender]].Last = row.getLastSequence()
		}
	}
	if err != nil {
		return nil, err
	}
	return ranges, nil
}

// findCompleteRows is one round of findRows from position, which it advances, up to end. It fails if a row is lost.
func (s *rowScan) findCompleteRows(a *archive, position *Cursor, end Cursor) ([]row, error) {
	indexVersion := a.getIndexVersion()
	if err := cmp.Or(a.checkCursor(*position), a.checkCursor(end)); err != nil {
		return nil, err
	}
	rows, next, err := s.findRows(a, position.linkCount, end.linkCount)
	if err != nil {
		return nil, err
	}
	for _, row := range rows {
		if row.isLost() {
			_, err := a.readLinkRecord(a.records, &row)
			return nil, err
		}
	}
	cursor, err := a.findCursor(next)
	if err != nil || a.getIndexVersion() != indexVersion {
		return nil, err
	}
	*position = cursor
	return rows, nil
}
