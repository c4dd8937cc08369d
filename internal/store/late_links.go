package store

import (
	"errors"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
)

// A late link is stored after one whose stamp began after its own had ended. Before a scan reads a link below
// progress.unsortedEnd, it reads the late ones, and adds them to the sequences that it and its cursors skip.

// CommitFetchedLinks is Commit for an older store or that of a closed epoch, which have no locks. links may be late.
func (s *Store) CommitFetchedLinks(links []evidence.Delivery, isOmission bool) error {
	if s.CrossesHole(links) {
		return s.CommitAcrossHoles(links, isOmission)
	} else if err := s.updateProgress(func(p *progress) bool {
		isMarked := isOmission && p.markOmission()
		return p.markLateLinks(links) || isMarked
	}); err != nil {
		return err
	}
	return s.Commit([]Write{{Deliveries: links, IsSnapshot: s.NeedsSnapshot()}})
}

// markLateLinks raises unsortedEnd to the link count if one of links, the next deliveries, is late.
func (p *progress) markLateLinks(links []evidence.Delivery) (isChanged bool) {
	isLate := func(link evidence.Delivery) bool { return link.GetBatch() != nil && link.Stamp.Latest < p.timeFloor }
	if isChanged = slices.ContainsFunc(links, isLate); isChanged {
		p.unsortedEnd = p.linkCount
	}
	return isChanged
}

// updateProgress calls update with the progress of all commits, and makes a change durable.
func (s *Store) updateProgress(update func(*progress) (isChanged bool)) error {
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	writer, err := s.getWriter()
	if err != nil {
		return err
	}
	writer.archive.mutex.Lock()
	isChanged := update(&writer.archive.progress)
	if writer.archive.mutex.Unlock(); !isChanged {
		return nil
	}
	return writer.writeCheckpoint(nil)
}

// getUnsortedEnd returns the larger progress.unsortedEnd of a and its older store.
func (a *archive) getUnsortedEnd() uint64 {
	a.mutex.RLock()
	end := a.progress.unsortedEnd
	a.mutex.RUnlock()
	olderEnd, _ := readOlder(a, hasOrdinal(0), func(older *archive) (uint64, error) { return older.getUnsortedEnd(), nil })
	return max(end, olderEnd) // Without older links, olderEnd is 0.
}

// lookahead caches each sender's first matching link after the rows of a round.
type lookahead struct {
	// The cache is valid for archive at indexVersion, and for rounds that end at first or later.
	archive             *archive
	indexVersion, first uint64
	senders             []senderLookahead
	scan                rowScan
}

// senderLookahead has no unread match below the ordinal end. row is nil, or the match at end.
type senderLookahead struct {
	end uint64
	row *row
}

// readLateLinks adds to list the records of the links that are late for rows[0], whose stamp is given. rows are the remaining ones
// of a round that started at startedAt and ends at the ordinal next. Unless isDone, the round must end before rows[0].
func (s *recordScan) readLateLinks(
	a *archive, rows []row, stamp evidence.Stamp, next uint64, startedAt time.Time, list *recordList,
) (isDone bool, err error) {
	for {
		late, isKnown, err := s.findEarliestHead(a, rows, next, startedAt)
		if err != nil || !isKnown || a.getIndexVersion() != s.ahead.indexVersion {
			return false, err
		} else if late == nil || !late.isLost() && late.interval.Latest >= stamp.Earliest {
			return true, nil
		}
		if s.cursor.linkCount <= rows[0].ordinal { // The cursors must not depend on where the rounds end.
			cursor, err := a.findCursor(rows[0].ordinal)
			if err != nil {
				return false, err
			}
			s.cursor = cursor
		}
		if err := s.readLateLink(a, late, list); err != nil || list.isFull() || time.Since(startedAt) >= timeslice.Duration {
			return false, err
		}
	}
}

func (s *recordScan) readLateLink(a *archive, late *row, list *recordList) error {
	record, err := a.readLinkRecord(a.records, late)
	if err != nil {
		s.ahead.archive = nil // A repair replaces the row.
		return err
	}
	skipSequences := func(last uint64) {
		s.after[late.sender] = last
		s.updateCursorSuffix()
	}
	err = s.addRecords(a, late, record, list, func(index int) { skipSequences(late.firstSequence + uint64(index)) })
	if err == nil && list.count < list.maxCount {
		skipSequences(late.getLastSequence())
	}
	return err
}

// findEarliestHead returns, of each other sender's first unread match, a lost one or else the one whose interval ends first, or nil.
// isKnown is false if the round's time has ended first.
func (s *recordScan) findEarliestHead(a *archive, rows []row, next uint64, startedAt time.Time) (earliest *row, isKnown bool, err error) {
	heads := make([]*row, a.roster.GetMemberCount())
	for index := range rows {
		if found := &rows[index]; heads[found.sender] == nil && s.matchesRow(found) {
			heads[found.sender] = found
		}
	}
	for sender, head := range heads {
		if head == nil {
			if head, isKnown, err = s.findNextMatch(a, sender, next, startedAt); err != nil || !isKnown {
				return nil, false, err
			}
		}
		if head != nil && sender != rows[0].sender &&
			(earliest == nil || head.isLost() || !earliest.isLost() && head.interval.Latest < earliest.interval.Latest) {
			earliest = head
		}
	}
	return earliest, true, nil
}

// findNextMatch returns sender's first unread match from the ordinal first on, or nil. isKnown is as for findEarliestHead.
func (s *recordScan) findNextMatch(a *archive, sender int, first uint64, startedAt time.Time) (match *row, isKnown bool, err error) {
	cached, scan := &s.ahead.senders[sender], &s.ahead.scan
	if cached.row != nil && cached.end >= first && s.matchesRow(cached.row) {
		return cached.row, true, nil
	}
	linkCount := a.getLinkCount()
	if sequence := s.after[sender]; cached.end == 0 && sequence > 0 { // After any other error, the scan finds the link.
		if found, err := a.findRowBySequence(sender, sequence+1); err == nil {
			cached.end = found.ordinal
		} else if errors.Is(err, ErrNotFound) {
			cached.end = linkCount
		}
	} else if cached.row != nil {
		cached.end++
	}
	cached.end, cached.row = max(cached.end, first), nil
	for scan.Sender = new(sender); cached.end < linkCount; {
		rows, next, err := scan.findRows(a, cached.end, linkCount)
		if err != nil {
			return nil, false, err
		} else if len(rows) > 0 {
			cached.end, cached.row = rows[0].ordinal, &rows[0]
			break
		} else if cached.end = next; next < linkCount && time.Since(startedAt) >= timeslice.Duration {
			return nil, false, nil
		}
	}
	return cached.row, true, nil
}

// prepareLookahead precedes readLateLinks in a round that ends at the ordinal next.
func (s *recordScan) prepareLookahead(a *archive, indexVersion, next uint64) {
	if ahead := &s.ahead; ahead.archive != a || ahead.indexVersion != indexVersion || next < ahead.first {
		*ahead = lookahead{
			archive: a, indexVersion: indexVersion, senders: make([]senderLookahead, a.roster.GetMemberCount()),
			scan: rowScan{Filter: s.Filter, after: s.after, maxRowCount: 1},
		}
	}
	s.ahead.first = next
}
