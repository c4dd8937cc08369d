package store

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/index"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// ErrSuspended reports that FindLatestPerKey has reached Search.Deadline. The next call of the same Search continues its work.
var ErrSuspended = errors.New("the search is suspended at its deadline")

// FindLatestPerKey returns the first maxCount results of s, where maxCount >= 1, among the last matches in time order of each key.
// s.After applies only to the results. It holds about maxCount keys at a time, and takes several passes for more.
func (s *Search) FindLatestPerKey(ctx context.Context, maxCount int) ([]Match, error) {
	if slices.ContainsFunc(s.Sources, func(source Source) bool { return source.Filter.Key != "" }) {
		return s.findLatestOfKey(ctx)
	}
	return s.repeatSearch(ctx, func(ranges []*linkRange) ([]Match, error) {
		scan := s.suspended
		if s.suspended = nil; scan == nil {
			for _, e := range ranges {
				if err := e.checkUnfetched(math.MinInt64); err != nil {
					return nil, err
				}
			}
			scan = &keyScan{
				ranges: ranges, list: matchList{Search: s, maxCount: maxCount}, table: keyTable{maxCount: maxCount, last: index.MaxSuffix},
			}
		}
		matches, err := scan.findMatches(ctx)
		if errors.Is(err, ErrSuspended) {
			s.suspended = scan
		}
		return matches, err
	})
}

// matchSize approximates the memory of a Match without its encoding, or of an entry of a map.
const matchSize = 128

// EstimateMatchesSize returns about the bytes that matches retains.
func EstimateMatchesSize(matches []Match) int {
	size := cap(matches) * matchSize
	for index := range matches {
		size += len(matches[index].encoding)
	}
	return size
}

// EstimateSuspendedSize returns about the bytes that s retains after ErrSuspended.
func (s *Search) EstimateSuspendedSize() int {
	const indexEntrySize = 24
	scan, current := s.suspended, s.suspended.remaining[0]
	size := (cap(scan.list.matches) + len(scan.table.keys) + len(current.isRead)) * matchSize
	for _, page := range current.topics {
		if page != nil {
			size += 8 * len(page)
		}
	}
	return size + len(current.recent)*indexEntrySize + scan.table.encodedSize + cap(current.frame)
}

// keyScan is the state of FindLatestPerKey. Between its steps it holds no lock or file.
type keyScan struct {
	ranges []*linkRange
	list   matchList
	table  keyTable
	// remaining has the unfinished scans of the pass over the table's keys, the newest range first. It is empty between passes.
	remaining []*seriesScan
}

func (s *keyScan) findMatches(ctx context.Context) ([]Match, error) {
	for ; s.table.first <= index.MaxSuffix; s.table.moveToNextRange() {
		if len(s.remaining) == 0 {
			s.startPass()
		}
		for ; len(s.remaining) > 0; s.remaining = slices.Delete(s.remaining, 0, 1) {
			if err := s.remaining[0].addMatches(ctx, s.list.IsOverdue); err != nil {
				return nil, err
			}
		}
		s.list.matches = slices.Grow(s.list.matches, len(s.table.keys))
		for _, state := range s.table.keys {
			s.list.addMatch(state)
		}
	}
	return s.list.sortMatches(), nil
}

func (s *keyScan) startPass() {
	s.table.keys = map[keyDigest]*Match{}
	for _, e := range slices.Backward(s.ranges) {
		s.remaining = append(s.remaining, &seriesScan{
			linkScan: linkScan{linkRange: e, maxLatest: s.list.MaxLatest, visit: s.table.addMatch},
			table:    &s.table, next: index.Position{Term: index.KindSeries | s.table.first},
		})
	}
}

// findLatestOfKey is FindLatestPerKey for filters that name the key.
func (s *Search) findLatestOfKey(ctx context.Context) ([]Match, error) {
	matches, err := (&Search{Sources: s.Sources, IsDescending: true, MaxLatest: s.MaxLatest}).FindMatches(ctx, 2)
	if err != nil || len(matches) == 0 {
		return nil, err
	}
	matches[0].OverlapsPrevious = len(matches) > 1 && matches[1].Latest >= matches[0].earliest
	list := matchList{Search: s, maxCount: 1}
	list.addMatch(&matches[0])
	return list.matches, nil
}

// keyTable has the keys whose keyDigest.high is from first to last. It lowers last to keep at most maxCount.
type keyTable struct {
	keys        map[keyDigest]*Match
	first, last index.Term
	maxCount    int
	// searched is the key whose series is being read. Its matches get an encoding while encodedSize is below maxPageSize.
	// The other keys of that link share its read for a page, or are mostly replaced later.
	searched    keyDigest
	encodedSize int
	buffer      []byte
}

func (t *keyTable) moveToNextRange() {
	t.first, t.last = t.last+1, min(t.last+1+(t.last-t.first), index.MaxSuffix)
}

// addMatch has no effect if it is repeated.
func (t *keyTable) addMatch(match *Match, bulletin *evidence.Bulletin) {
	key := bulletin.GetKey()
	if key == "" {
		return
	}
	digest := computeKeyDigest(key)
	if digest.high < t.first || digest.high > t.last {
		return
	}
	switch state := t.keys[digest]; {
	case state == nil:
		t.keys[digest] = new(t.encodeMatch(match, bulletin, digest))
	case compareTimeKeys(&match.TimeKey, &state.TimeKey) > 0:
		overlaps := state.Latest >= match.earliest
		*state = t.encodeMatch(match, bulletin, digest)
		state.OverlapsPrevious = overlaps
	case match.TimeKey != state.TimeKey && match.Latest >= state.earliest:
		state.OverlapsPrevious = true
	}
	for len(t.keys) > t.maxCount && t.first < t.last {
		t.last = t.first + (t.last-t.first)/2
		maps.DeleteFunc(t.keys, func(digest keyDigest, _ *Match) bool { return digest.high > t.last })
	}
}

// encodeMatch returns a copy of match, with the encoding of bulletin if the table keeps that.
func (t *keyTable) encodeMatch(match *Match, bulletin *evidence.Bulletin, digest keyDigest) Match {
	encoded := *match
	if digest == t.searched && t.encodedSize < maxPageSize {
		t.buffer = evidence.AppendBulletin(t.buffer[:0], bulletin)
		encoded.encoding, t.encodedSize = slices.Clone(t.buffer), t.encodedSize+len(t.buffer)
	}
	return encoded
}

// isNeeded reports whether a match of a key that ends at latest could change the table.
func (t *keyTable) isNeeded(digest keyDigest, latest evidence.Time) bool {
	state := t.keys[digest]
	if state == nil {
		return digest.high <= t.last
	}
	return latest >= state.Latest || !state.OverlapsPrevious && latest >= state.earliest
}

// topicEntryFactor entries of topics cost about as much as one of a series.
const topicEntryFactor = 8

// seriesID names the bulletins of one key and topic in one part of the index.
type seriesID struct {
	digest    keyDigest
	topicBits uint64
	part      index.Scanner
}

type series struct {
	seriesID
	// latest is at least the end of each interval that the search selects.
	latest evidence.Time
	// partIndex is higher for a newer part.
	partIndex int
}

// seriesScan adds the matches of a linkRange that its table needs.
type seriesScan struct {
	linkScan
	table *keyTable
	// recent has the entries of both kinds of series that were in the memtables of prepared at the scan's first step in it.
	recent   index.Entries
	prepared *archive
	// outdated has the links that the index lacked at one of those steps.
	outdated periodfile.Span
	// listing fills topics. It is nil if the filter selects all topics. Until it is complete, the scan reads the series of all.
	listing *topicListing
	topics  topicSet
	// isRead has the ordinals of the links that were read. One link can have thousands of keys.
	isRead map[uint64]bool
	// next is the entry of index.KindSeries at which the scan continues.
	next index.Position
	// resumeTimes has, for each series from next on that an earlier step has begun, the time above which it is read.
	resumeTimes map[seriesID]evidence.Time
	// hasAdvanced is true once the current step has begun a series.
	hasAdvanced bool
}

// addMatches returns ErrSuspended if isOverdue holds between two steps over the series. The next call continues there.
func (s *seriesScan) addMatches(ctx context.Context, isOverdue func() bool) error {
	if s.Filter.ID != "" || s.Filter.Ref.Sender != "" { // Those select few links.
		return s.readSpan(ctx, s.first, s.end.linkCount)
	}
	var err error
	// The steps alternate, so a prefix of millions of topics costs at most as much as reading the series of all topics.
	for err == nil && s.next.Precedes(s.getEnd()) {
		if isOverdue() {
			return ErrSuspended
		}
		if err = s.runStep(ctx, s.listNextTopics); err == nil {
			err = s.runStep(ctx, s.readNextKeys)
		}
	}
	if err == nil {
		err = s.readSpan(ctx, max(s.first, s.outdated.First), min(s.end.linkCount, s.outdated.End))
	}
	for ordinal := s.first; err == nil && ordinal < s.end.linkCount; ordinal++ {
		err = s.runStep(ctx, func(a *archive) (err error) {
			ordinal, err = a.findUnindexed(ordinal, s.end.linkCount)
			return err
		})
		if err == nil {
			err = s.readSpan(ctx, ordinal, min(ordinal+1, s.end.linkCount))
		}
	}
	return err
}

// readSpan reads every link of the filter with an ordinal from first up to end.
func (s *seriesScan) readSpan(ctx context.Context, first, end uint64) (err error) {
	scan := rowScan{Filter: s.Filter}
	for first < end && err == nil {
		var rows []row
		err = s.runStep(ctx, func(a *archive) (err error) {
			rows, first, err = scan.findRows(a, first, end)
			return err
		})
		if err == nil {
			err = s.readLinks(ctx, rows, func(found *row) bool { return found.interval.Latest <= s.maxLatest })
		}
	}
	return err
}

// prepareScan starts each step. Entries move only from the memtables of one archive to its runs,
// but a recovery or a replay has those of a failed checkpoint in a memtable again. The series before next stay complete.
func (s *seriesScan) prepareScan(a *archive) {
	if s.prepared == a {
		return
	}
	if s.prepared = a; s.outdated.First == s.outdated.End {
		s.outdated = a.getOutdated()
	} else {
		s.outdated.First = min(s.outdated.First, a.getOutdated().First)
	}
	runs, memtables := a.acquireRuns(math.MaxUint64)
	releaseRuns(runs)
	s.recent = slices.Concat(
		index.SortEntries(a.listAppended(memtables, index.KindSeries)...),
		index.SortEntries(a.listAppended(memtables, index.KindSeriesTime)...))
	if s.isRead, s.resumeTimes = map[uint64]bool{}, map[seriesID]evidence.Time{}; s.Filter.Range != nil {
		s.maxLatest = min(s.maxLatest, max(s.Filter.Range.Latest, s.Filter.Range.Latest.Add(a.roster.Limits.MaxStampWidth)))
	}
	if s.Filter.hasTopics() {
		s.listing = s.Filter.startTopicListing(a, 0, s.topics.addHash)
	}
}

// getEnd returns the position after the series of the table's keys.
func (s *seriesScan) getEnd() index.Position {
	return index.Position{Term: index.KindSeries + s.table.last + 1}
}

// listNextTopics is one step.
func (s *seriesScan) listNextTopics(a *archive) (err error) {
	s.prepareScan(a)
	for deadline := newStepDeadline(); s.listing != nil && !s.listing.isComplete() && err == nil; {
		if err = s.listing.visitNextTopics(a, topicEntryFactor*a.tuning.roundLinkCount); deadline.hasPassed() {
			break
		}
	}
	return err
}

// readNextKeys is one step. It reads each key's series from the one that ends last, so it skips most of them.
func (s *seriesScan) readNextKeys(a *archive) error {
	s.prepareScan(a)
	runs, _ := a.acquireRuns(0)
	defer releaseRuns(runs)
	listed, next, err := s.listSeries(append(index.ListScanners(runs), &s.recent), a.tuning.roundLinkCount)
	if err != nil {
		return a.reportIndexDamage(err)
	}
	deadline, keyStart := newStepDeadline(), 0
	s.hasAdvanced = false
	for position := range listed {
		current := &listed[position]
		if term := index.KindSeries | current.digest.high; term != s.next.Term {
			s.next, keyStart = index.Position{Term: term}, position
			clear(s.resumeTimes)
		}
		isDone, err := s.readSeries(a, current, deadline)
		if err != nil {
			return err
		} else if !isDone {
			for _, finished := range listed[keyStart:position] {
				s.resumeTimes[finished.seriesID] = math.MinInt64
			}
			return nil
		}
	}
	s.next = next
	clear(s.resumeTimes)
	return nil
}

// listSeries returns the selected series from s.next up to next, for which it reads about maxCount entries of each part.
// One key has a series for each of its topics, so next can be within a key.
func (s *seriesScan) listSeries(parts []index.Scanner, maxCount int) (listed []series, next index.Position, err error) {
	selectsAll := s.listing == nil || !s.listing.isComplete()
	next, err = index.ScanParts(parts, s.next, s.getEnd(), maxCount, func(partIndex int, position index.Position, value uint64) {
		found := series{
			seriesID: seriesID{
				digest:    keyDigest{high: position.Term & index.MaxSuffix, low: position.Key &^ seriesTopicMask},
				topicBits: position.Key & seriesTopicMask, part: parts[partIndex],
			},
			latest: min(decodeTime(value), s.maxLatest), partIndex: partIndex,
		}
		if end := len(listed) - 1; end >= 0 && listed[end].seriesID == found.seriesID { // Only runs combine their entries.
			listed[end].latest = max(listed[end].latest, found.latest)
		} else if selectsAll || s.topics.containsBits(found.topicBits) {
			listed = append(listed, found)
		}
	})
	if next.Term > s.next.Term {
		next.Key = 0 // A key whose series are sorted together needs the fewest reads.
	}
	listed = slices.DeleteFunc(listed, func(found series) bool {
		return !index.Position{Term: index.KindSeries | found.digest.high, Key: found.digest.low | found.topicBits}.Precedes(next)
	})
	slices.SortFunc(listed, func(first, second series) int {
		if first.digest.high != second.digest.high {
			return cmp.Compare(first.digest.high, second.digest.high)
		}
		return cmp.Or(cmp.Compare(second.latest, first.latest), cmp.Compare(second.partIndex, first.partIndex))
	})
	return listed, next, err
}

// readSeries reads the links of a series, the last in time first, until the table needs no earlier one.
// That takes several steps only if the search rejects many, as it does those that are delivered after its snapshot.
func (s *seriesScan) readSeries(a *archive, current *series, deadline stepDeadline) (isDone bool, err error) {
	if resumeTime, isResumed := s.resumeTimes[current.seriesID]; isResumed {
		current.latest = resumeTime
	}
	isNeeded := func(latest evidence.Time) bool {
		return (s.Filter.Range == nil || latest >= s.Filter.Range.Earliest) && s.table.isNeeded(current.digest, latest)
	}
	if current.latest == math.MinInt64 || !isNeeded(current.latest) {
		return true, nil
	} else if s.hasAdvanced && deadline.hasPassed() {
		return false, nil
	}
	term := current.digest.getSeriesTerm(current.topicBits)
	isDone, s.table.searched, s.hasAdvanced = true, current.digest, true
	indexError := current.part.ScanTerms(term, ^encodeTime(current.latest), term, func(_ index.Term, key, value uint64) bool {
		ordinal, sender := value>>seriesSenderBits, int(value&(1<<seriesSenderBits-1))
		switch latest := decodeTime(^key); {
		case !isNeeded(latest):
			return false
		case latest < current.latest && deadline.hasPassed():
			s.resumeTimes[current.seriesID], isDone = latest, false
			return false
		}
		if ordinal >= s.end.linkCount || s.isRead[ordinal] || s.Filter.Sender != nil && *s.Filter.Sender != sender {
			return true
		}
		var found *row
		if found, err = a.readRow(ordinal); err == nil {
			err = a.checkSender(found, sender)
		}
		if err == nil && (s.Filter.Range == nil || s.Filter.Range.Overlaps(found.interval)) {
			if len(s.isRead) > s.table.maxCount {
				clear(s.isRead)
			}
			s.isRead[ordinal], err = true, s.readLink(a, found)
		}
		return err == nil
	})
	if indexError != nil {
		return false, a.reportIndexDamage(indexError)
	}
	return isDone, err
}
