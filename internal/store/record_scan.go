package store

import (
	"io"
	"maps"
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

// recordScan reads the records of a filter in delivery order. Between rounds it holds only its position.
type recordScan struct {
	rowScan
	// cursor is after every record that was returned or filtered out.
	cursor Cursor
	// cursorSuffix is formatAfter(after) and then StreamOptions.CursorSuffix, which is optionSuffix.
	cursorSuffix, optionSuffix string
	ahead                      lookahead
	// stopsAtOmission concerns the links above the base. A search needs none: it is refused or stale while a closed epoch lacks links.
	stopsAtOmission bool
}

func (s *recordScan) updateCursorSuffix() { s.cursorSuffix = formatAfter(s.after) + s.optionSuffix }

// getCursor returns cursor with cursorSuffix.
func (s *recordScan) getCursor() Cursor {
	cursor := s.cursor
	cursor.after = s.cursorSuffix
	return cursor
}

// shortenCursors omits from later cursors each item of after that the scan has passed.
func (s *recordScan) shortenCursors(store *Store) {
	maps.DeleteFunc(s.after, func(sender int, sequence uint64) bool {
		row, err := readArchive(store, func(a *archive) (*row, error) { return a.findRowBySequence(sender, sequence) })
		return sequence <= store.starts.getSequence(sender) || err == nil && row.ordinal < s.cursor.getNextOrdinal()
	})
	s.updateCursorSuffix()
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
	limit := end
	if s.stopsAtOmission {
		if limit = a.limitToOmission(end); first >= limit || a.mustAwaitCatchUp(first) {
			return false, errOmission
		}
	}
	startedAt := time.Now()
	rows, next, err := s.findRows(a, first, limit)
	if err != nil || a.getIndexVersion() != indexVersion {
		return false, err
	}
	buffers := scanBufferPool.Get().(*scanBuffers)
	defer scanBufferPool.Put(buffers)
	records := &readAhead{file: a.records, window: buffers.window[:0]}
	if list.visit != nil {
		list.frame = buffers.frame[:0]
	}
	var unsortedEnd uint64
	if s.Sender == nil {
		unsortedEnd = a.getUnsortedEnd()
	}
	for index := range rows {
		if index > 0 && time.Since(startedAt) >= timeslice.Duration {
			next = rows[index].ordinal
			break
		}
		row := &rows[index]
		if unsortedEnd > first && !s.matchesRow(row) {
			continue // This round has read it as a late link.
		}
		record, err := list.readLinkRecord(a, records, row)
		if err != nil {
			return false, err
		}
		if row.ordinal < unsortedEnd && record.count > 0 {
			s.prepareLookahead(a, indexVersion, next)
			if isDone, err := s.readLateLinks(a, rows[index:], record.stamp, next, startedAt, list); !isDone {
				return false, err
			}
		}
		if err := s.addNextRecords(a, row, record, list); err != nil || list.isFull() {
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

// readLinkRecord reads row's link into frame.
func (l *recordList) readLinkRecord(a *archive, records io.ReaderAt, row *row) (*linkRecord, error) {
	if l.visit == nil {
		l.frame = nil // The records of the previous link alias it.
	}
	return a.readLinkRecordInto(&l.frame, records, row)
}

// addNextRecords is addRecords for the link at cursor, which it advances.
func (s *recordScan) addNextRecords(a *archive, row *row, record *linkRecord, list *recordList) error {
	return s.addRecords(a, row, record, list, func(index int) { s.cursor = row.getCursor(uint64(index + 1)) })
}

// addRecords adds the matching bulletins of row's link that are after cursor. advance moves the position past the bulletin at index.
func (s *recordScan) addRecords(a *archive, row *row, record *linkRecord, list *recordList, advance func(index int)) error {
	if record.count == 0 { // An unindexed link may be an opening entry.
		return nil
	}
	skippedSequence, startCount := s.after[row.sender], list.count
	if s.cursor.linkCount == row.ordinal+1 {
		skippedSequence = max(skippedSequence, row.firstSequence-1+uint64(s.cursor.partialCount))
	}
	err := evidence.ScanPackedPayload(record.content, func(index int, bulletin evidence.Bulletin) bool {
		if record.firstSequence+uint64(index) > skippedSequence && s.matchesBulletin(record, &bulletin) {
			advance(index)
			list.addRecord(StoredRecord{Record: a.buildRecord(record, index, &bulletin), Cursor: s.getCursor()})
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

// buildRecord returns the record of the bulletin at index of a link.
func (a *archive) buildRecord(record *linkRecord, index int, bulletin *evidence.Bulletin) evidence.Record {
	batch := evidence.Batch{Header: evidence.Header{Sender: record.sender}, FirstSequence: record.firstSequence}
	link := evidence.Link{Subject: &batch, Stamp: record.stamp}
	return a.roster.BuildRecord(&link, index, bulletin)
}

// readStoreRound is readRound on the store's current archive.
func (s *recordScan) readStoreRound(store *Store, list *recordList) (isAtEnd bool, err error) {
	return readArchive(store, func(a *archive) (bool, error) { return s.readRound(a, list) })
}
