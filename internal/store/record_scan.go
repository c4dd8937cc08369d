package store

import (
	"io"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
)

// StoredRecord is a record with its position in this node's delivery order. Its headers are packed: see Content.PackHeaders.
type StoredRecord struct {
	evidence.Record
	// Cursor resumes a stream or a query right after the record.
	Cursor Cursor
}

// Filter selects records. The zero value selects all.
type Filter struct {
	// Sender is a member index, or nil for any.
	Sender *int
	// ID and Topic match exactly. An empty string matches any.
	ID, Topic string
	// Range, if not nil, selects the records whose interval overlaps it.
	Range *evidence.Interval
	// SkipsUnfetched omits the records that would cause ErrNotFetched or ErrNotStored.
	SkipsUnfetched bool
}

// recordScan reads the records of a filter in delivery order. Between rounds it holds only its position.
type recordScan struct {
	rowScan
	// cursor is after every record that was returned or filtered out.
	cursor Cursor
}

// scanBuffers is the memory of one round. Reused memory is in the processor's caches, and new memory is not.
// A larger link than frame gets memory of its own.
type scanBuffers struct{ window, frame [readAheadSize]byte }

var scanBufferPool = sync.Pool{New: func() any { return new(scanBuffers) }}

// recordList collects records up to a count and a size.
type recordList struct {
	records []StoredRecord
	// visit, if not nil, takes the records instead. Their bodies and headers are valid until it returns.
	visit             func(StoredRecord)
	maxCount, maxSize int
	count, size       int
	// frame holds the current link.
	frame []byte
}

func (l *recordList) isFull() bool { return l.count >= l.maxCount || l.size >= l.maxSize }

func (l *recordList) addRecord(record StoredRecord) {
	if l.count++; l.visit != nil {
		l.visit(record)
	} else {
		l.records = append(l.records, record)
	}
}

// readRound adds the next records to list, which must not be full, and reports whether
// the scan has reached the end of the archive. After an error, cursor is still right after list.
func (s *recordScan) readRound(a *archive, list *recordList) (isAtEnd bool, err error) {
	indexVersion := a.getIndexVersion()
	// A rebuild, or a recovery that found the log damaged, may have changed the delivery order.
	if err := a.checkCursor(s.cursor); err != nil {
		return false, err
	}
	first, end := s.cursor.getNextOrdinal(), a.getLinkCount()
	if first == end {
		return true, nil
	}
	startedAt := time.Now()
	rows, next, err := s.findRows(a, first, end)
	if err != nil || a.getIndexVersion() != indexVersion {
		return false, err
	}
	buffers := scanBufferPool.Get().(*scanBuffers)
	defer scanBufferPool.Put(buffers)
	records := &readAhead{file: a.records, window: buffers.window[:0]}
	if list.visit != nil {
		list.frame = buffers.frame[:0]
	}
	for index := range rows {
		if index > 0 && time.Since(startedAt) >= timeslice.Duration {
			next = rows[index].ordinal
			break
		}
		if err := s.readLink(a, records, &rows[index], list); err != nil || list.isFull() {
			return false, err
		}
	}
	cursor, err := a.findCursor(next)
	if err != nil || a.getIndexVersion() != indexVersion {
		return false, err
	}
	s.cursor = cursor
	return next == end, nil
}

// readLink adds the matching bulletins of row's link that are after cursor.
func (s *recordScan) readLink(a *archive, records io.ReaderAt, row *row, list *recordList) error {
	if list.visit == nil {
		list.frame = nil // The records of the previous link alias it.
	}
	record, err := a.readLinkRecordInto(&list.frame, records, row)
	if err != nil || record.count == 0 { // An unindexed link may be an opening entry.
		return err
	}
	skippedSequence, startCount := s.after[row.sender], list.count
	if s.cursor.linkCount == row.ordinal+1 {
		skippedSequence = max(skippedSequence, row.firstSequence-1+uint64(s.cursor.partialCount))
	}
	err = evidence.ScanPackedPayload(record.content, func(index int, bulletin evidence.Bulletin) bool {
		if record.firstSequence+uint64(index) > skippedSequence && s.matchesBulletin(record, &bulletin) {
			list.addRecord(a.buildRecord(row, record, index, &bulletin))
			s.cursor = row.getCursor(uint64(index + 1))
		}
		return list.count < list.maxCount
	})
	if err != nil {
		return a.reportLinkDamage(row, err)
	}
	if list.count > startCount {
		list.size += len(record.content) // The records alias it.
	}
	return nil
}

func (f *Filter) matchesBulletin(record *linkRecord, bulletin *evidence.Bulletin) bool {
	return (f.ID == "" || f.ID == bulletin.ID) && (f.Topic == "" || f.Topic == bulletin.Topic) &&
		(f.Range == nil || f.Range.Overlaps(record.stamp.ComputeInterval(bulletin.Accepted)))
}

// buildRecord returns the record of the bulletin at index of a link.
func (a *archive) buildRecord(row *row, record *linkRecord, index int, bulletin *evidence.Bulletin) StoredRecord {
	batch := evidence.Batch{Header: evidence.Header{Sender: record.sender}, FirstSequence: record.firstSequence}
	link := evidence.Link{Subject: &batch, Stamp: record.stamp}
	return StoredRecord{Record: a.roster.BuildRecord(&link, index, bulletin), Cursor: row.getCursor(uint64(index + 1))}
}

// readStoreRound is readRound on the store's current archive.
func (s *recordScan) readStoreRound(store *Store, list *recordList) (isAtEnd bool, err error) {
	return readArchive(store, func(a *archive) (bool, error) { return s.readRound(a, list) })
}
