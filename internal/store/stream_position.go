package store

import "errors"

// GetEndCursor returns the position after all links that the store has now.
func (s *Store) GetEndCursor() (Cursor, error) {
	return readArchive(s, func(a *archive) (Cursor, error) { return a.findCursor(a.getLinkCount()) })
}

// HasPassed reports whether the stream is at or after end, a result of GetEndCursor.
// It returns ErrCursorInvalid if the delivery order before end has changed since.
func (s *Stream) HasPassed(end Cursor) (bool, error) {
	return readArchive(s.store, func(a *archive) (bool, error) {
		err := errors.Join(a.checkCursor(end), a.checkCursor(s.scan.cursor))
		return err == nil && s.scan.cursor.getNextOrdinal() >= end.linkCount, err
	})
}

// FindPassedSequence returns the last sequence of sender before the stream's position, by binary search.
func (s *Stream) FindPassedSequence(sender int) (uint64, error) {
	cursor := s.scan.cursor
	return readArchive(s.store, func(a *archive) (uint64, error) {
		next, passed, last := cursor.getNextOrdinal(), a.starts.getSequence(sender), a.getHead(sender).LastSequence
		if next >= a.progress.base.linkCount {
			passed = max(passed, a.progress.base.getLength(sender).LastSequence)
		}
		for passed < last {
			middle := last - (last-passed)/2
			switch row, err := a.findRowBySequence(sender, middle); {
			case errors.Is(err, a.getAbsenceError()): // The position is within the fetched links.
				last = middle - 1
			case err != nil:
				return 0, err
			case row.ordinal < next || row.ordinal == next && middle < row.firstSequence+uint64(cursor.partialCount):
				passed = middle
			default:
				last = middle - 1
			}
		}
		return passed, a.checkCursor(cursor)
	})
}
