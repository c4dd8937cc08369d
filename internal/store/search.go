package store

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// errIndexChanged reports that a rebuild or a recovery has invalidated the earlier steps of a search.
var errIndexChanged = errors.New("the index has changed during the search")

// TimeKey is a record's position in time order, which is the same at every node.
type TimeKey struct {
	Latest   evidence.Time
	Sender   string
	Sequence uint64
}

// Source is one store of a Search.
type Source struct {
	Store  *Store
	Filter Filter
	// IsVisible reports whether the search may return a bulletin. It is false for those that are delivered after the search begins.
	IsVisible func(member int, sequence uint64) bool
}

// Search selects records of several stores in time order.
type Search struct {
	// Sources are in order of epoch.
	Sources      []Source
	IsDescending bool
	// MaxLatest omits the records whose intervals end later.
	MaxLatest evidence.Time
	// After, unless nil, omits the results up to and including that position.
	After *TimeKey
	// Deadline, unless zero, is when FindMatches lowers maxCount to the candidates that it has, and FindLatestPerKey returns ErrSuspended.
	Deadline time.Time
	// suspended is the scan that the next FindLatestPerKey continues, or nil.
	suspended *keyScan
}

// IsOverdue reports whether s.Deadline has passed.
func (s *Search) IsOverdue() bool { return !s.Deadline.IsZero() && !time.Now().Before(s.Deadline) }

// Match locates a result of a Search.
type Match struct {
	TimeKey
	// OverlapsPrevious is true if the interval of the previous record with the same key overlaps this one's. FindLatestPerKey sets it.
	OverlapsPrevious bool
	earliest         evidence.Time
	store            *Store
	member           int
	// ordinal is only a hint, since a recovery can change it.
	ordinal uint64
	// encoding, unless nil, is the result of evidence.AppendBulletin. It saves the second read of the link.
	encoding []byte
}

func compareTimeKeys(first, second *TimeKey) int {
	if first.Latest != second.Latest {
		return cmp.Compare(first.Latest, second.Latest)
	}
	return cmp.Or(strings.Compare(first.Sender, second.Sender), cmp.Compare(first.Sequence, second.Sequence))
}

// matchList keeps the first maxCount results of a search.
type matchList struct {
	*Search
	maxCount int
	matches  []Match
	// isFull is true once matches[maxCount-1] is known to precede or equal the last result.
	isFull bool
}

func (l *matchList) compareKeys(first, second *TimeKey) int {
	if l.IsDescending {
		return compareTimeKeys(second, first)
	}
	return compareTimeKeys(first, second)
}

func (l *matchList) addMatch(match *Match) {
	if l.After != nil && l.compareKeys(&match.TimeKey, l.After) <= 0 ||
		l.isFull && l.compareKeys(&match.TimeKey, &l.matches[l.maxCount-1].TimeKey) > 0 {
		return
	}
	if l.matches = append(l.matches, *match); len(l.matches) == 2*l.maxCount || len(l.matches) == l.maxCount {
		l.sortMatches()
	}
}

// sortMatches also removes those beyond maxCount.
func (l *matchList) sortMatches() []Match {
	slices.SortFunc(l.matches, func(first, second Match) int { return l.compareKeys(&first.TimeKey, &second.TimeKey) })
	l.matches, l.isFull = l.matches[:min(len(l.matches), l.maxCount)], len(l.matches) >= l.maxCount
	return l.matches
}

// applyDeadline makes l full once the search is overdue and has a candidate, so that it reads only what can precede those.
func (l *matchList) applyDeadline() {
	if len(l.matches) > 0 && !l.isFull && l.IsOverdue() {
		l.maxCount = len(l.matches)
		l.sortMatches()
	}
}

// getWindow returns the bounds of TimeKey.Latest outside which addMatch takes nothing.
func (l *matchList) getWindow() evidence.Interval {
	window := evidence.Interval{Earliest: math.MinInt64, Latest: math.MaxInt64}
	start, end := &window.Earliest, &window.Latest
	if l.IsDescending {
		start, end = end, start
	}
	if l.After != nil {
		*start = l.After.Latest
	}
	if l.isFull {
		*end = l.matches[l.maxCount-1].Latest
	}
	window.Latest = min(window.Latest, l.MaxLatest)
	return window
}

// linkRange is the links of a source that one store has: those above the base, or those that the older store has fetched.
type linkRange struct {
	*Source
	store *Store
	// The range has the ordinals from first up to end. Its steps are valid while end and indexVersion are.
	first        uint64
	end          Cursor
	indexVersion uint64
	// checkUnfetched returns the absence error if a link that no range has may end at or after earliest, and match the filter.
	checkUnfetched func(earliest evidence.Time) error
}

// listRanges returns those of all sources, oldest first.
func (s *Search) listRanges() (ranges []*linkRange, err error) {
	for index := range s.Sources {
		source := &s.Sources[index]
		found, err := readArchive(source.Store, source.listRanges)
		if err != nil {
			return nil, err
		}
		ranges = append(ranges, found...)
	}
	return ranges, nil
}

func (s *Source) listRanges(a *archive) ([]*linkRange, error) {
	own, err := s.newRange(s.Store, a, a.progress.base.linkCount, a.getLinkCount())
	if err != nil || own.first == 0 {
		return []*linkRange{own}, err
	}
	older, fetched := a.older.Load(), a.getFetchedProgress()
	own.checkUnfetched = func(earliest evidence.Time) error {
		scan := rowScan{Filter: s.Filter}
		if scan.Range != nil {
			earliest = max(earliest, scan.Range.Earliest)
		}
		scan.Range = &evidence.Interval{Earliest: earliest, Latest: math.MaxInt64}
		return scan.checkUnfetched(a, fetched.heads) // It reads only the immutable base, and what skipLostLinks does.
	}
	if fetched.linkCount == 0 {
		return []*linkRange{own}, nil
	}
	skipped, err := readOlder(a, hasOrdinal(fetched.linkCount-1), func(olderArchive *archive) (*linkRange, error) {
		if a.older.Load() != older {
			return nil, errIndexChanged
		}
		return s.newRange(older, olderArchive, 0, fetched.linkCount)
	})
	return []*linkRange{skipped, own}, err
}

func (s *Source) newRange(store *Store, a *archive, first, end uint64) (*linkRange, error) {
	created := &linkRange{
		Source: s, store: store, first: first, indexVersion: a.getIndexVersion(), checkUnfetched: func(evidence.Time) error { return nil },
	}
	err := a.checkTrust(first)
	if err == nil {
		created.end, err = a.findCursor(end)
	}
	return created, err
}

// runStep calls read, which does bounded work, in a time slice.
func (e *linkRange) runStep(ctx context.Context, read func(a *archive) error) error {
	if err := acquireSlice(ctx); err != nil {
		return err
	}
	_, err := readArchive(e.store, func(a *archive) (none struct{}, err error) {
		if err = a.checkCursor(e.end); err == nil {
			err = read(a)
		}
		if errors.Is(err, ErrCursorInvalid) || a.getIndexVersion() != e.indexVersion {
			err = errIndexChanged
		}
		return none, err
	})
	if errors.Is(err, ErrClosed) && e.store != e.Store { // The source has replaced its older store, or the next attempt fails too.
		return errIndexChanged
	}
	return err
}

// linkScan reads the visible bulletins of a linkRange that match its filter.
type linkScan struct {
	*linkRange
	maxLatest evidence.Time
	visit     func(*Match, *evidence.Bulletin)
	frame     []byte
}

func (s *linkScan) readLink(a *archive, found *row) error {
	record, err := a.readLinkRecordInto(&s.frame, a.records, found)
	if err != nil || record.count == 0 || record.stamp.Latest > s.maxLatest {
		return err
	}
	match := Match{
		TimeKey: TimeKey{Latest: record.stamp.Latest, Sender: a.roster.Members[record.sender].Name},
		store:   s.Store, member: record.sender, ordinal: record.ordinal,
	}
	var current evidence.Bulletin // One variable escapes, not one for each bulletin.
	err = evidence.ScanPackedPayload(record.content, func(index int, bulletin evidence.Bulletin) bool {
		match.Sequence, match.earliest = record.firstSequence+uint64(index), record.stamp.ComputeInterval(bulletin.Accepted).Earliest
		if current = bulletin; s.Filter.matchesBulletin(record, &current) && s.IsVisible(match.member, match.Sequence) {
			s.visit(&match, &current)
		}
		return true
	})
	if err != nil {
		return a.reportLinkDamage(found, err)
	}
	return nil
}

// readLinks reads those of rows that isNeeded selects when their turn comes, in as many steps as that takes.
func (s *linkScan) readLinks(ctx context.Context, rows []row, isNeeded func(*row) bool) (err error) {
	for len(rows) > 0 && err == nil {
		err = s.runStep(ctx, func(a *archive) error {
			for deadline := newStepDeadline(); len(rows) > 0; {
				found := &rows[0]
				if rows = rows[1:]; !found.isLost() && !isNeeded(found) {
					continue
				} else if err := s.readLink(a, found); err != nil || deadline.hasPassed() {
					return err
				}
			}
			return nil
		})
	}
	return err
}

// repeatSearch calls find with the present ranges until none changes during the call.
func (s *Search) repeatSearch(ctx context.Context, find func([]*linkRange) ([]Match, error)) ([]Match, error) {
	for {
		var matches []Match
		ranges, err := s.listRanges()
		if err == nil {
			matches, err = find(ranges)
		}
		if !errors.Is(err, errIndexChanged) || ctx.Err() != nil {
			return matches, err
		}
	}
}

// ReadMatches returns the records of the first matches: at least one if there is any, and all unless they are large or slow to read.
func ReadMatches(ctx context.Context, matches []Match) ([]evidence.Record, error) {
	page := matchPage{matches: matches, records: make([]evidence.Record, 0, len(matches))}
	for startedAt := time.Now(); !page.isFull() && (len(page.records) == 0 || time.Since(startedAt) < MaxPageDuration); {
		if err := acquireSlice(ctx); err != nil {
			return nil, err
		}
		next, addRecords := &matches[len(page.records)], page.addLinkRecords
		if next.encoding != nil {
			addRecords = page.addEncodedRecord
		}
		if _, err := readArchive(next.store, addRecords); err != nil {
			return nil, err
		}
	}
	return page.records, nil
}

// matchPage has the records of a prefix of matches. They retain size bytes of payload.
type matchPage struct {
	matches []Match
	records []evidence.Record
	size    int
}

func (p *matchPage) isFull() bool { return len(p.records) == len(p.matches) || p.size >= maxPageSize }

// addEncodedRecord is addLinkRecords for a next match that has its encoding.
func (p *matchPage) addEncodedRecord(a *archive) (count int, err error) {
	match := &p.matches[len(p.records)]
	// The bulletin's interval, as a stamp, gives the same interval.
	link := linkRecord{sender: match.member, firstSequence: match.Sequence}
	link.stamp.Earliest, link.stamp.Latest = match.earliest, match.Latest
	p.size += len(match.encoding)
	return 1, evidence.ScanPackedPayload(match.encoding, func(index int, bulletin evidence.Bulletin) bool {
		p.records = append(p.records, a.buildRecord(&link, index, &bulletin))
		return true
	})
}

// addLinkRecords adds the next match and those that follow it in the same link, and returns their number.
func (p *matchPage) addLinkRecords(a *archive) (count int, err error) {
	rest := p.matches[len(p.records):]
	found, err := a.findRowWithHint(rest[0].member, rest[0].Sequence, rest[0].ordinal)
	if err != nil {
		return 0, err
	}
	record, err := a.readLinkRecord(a.records, found)
	if err != nil {
		return 0, err
	}
	for count < len(rest) && rest[count].store == rest[0].store && rest[count].member == record.sender &&
		rest[count].Sequence-record.firstSequence < record.count {
		count++
	}
	// The matches of a link are in ascending or descending order of sequence.
	position, step := 0, 1
	if count > 1 && rest[0].Sequence > rest[1].Sequence {
		position, step = count-1, -1
	}
	added, remainingCount := p.records[len(p.records):][:count], count
	err = evidence.ScanPackedPayload(record.content, func(index int, bulletin evidence.Bulletin) bool {
		if remainingCount > 0 && rest[position].Sequence == record.firstSequence+uint64(index) {
			added[position] = a.buildRecord(record, index, &bulletin)
			position, remainingCount = position+step, remainingCount-1
		}
		return remainingCount > 0
	})
	if err != nil || count == 0 || remainingCount > 0 {
		return 0, a.reportLinkDamage(found, cmp.Or(err, errors.New("the link lacks a sequence of its row")))
	}
	p.records, p.size = p.records[:len(p.records)+count], p.size+len(record.content)
	return count, nil
}

// findRowWithHint is findRowBySequence that first tries the row at ordinal.
func (a *archive) findRowWithHint(sender int, sequence, ordinal uint64) (*row, error) {
	if ordinal < a.getLinkCount() {
		if found, err := a.readRow(ordinal); err == nil && found.sender == sender && sequence-found.firstSequence < found.count {
			return found, nil
		}
	}
	return a.findRowBySequence(sender, sequence)
}
