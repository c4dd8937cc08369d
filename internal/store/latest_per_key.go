package store

import (
	"cmp"
	"context"
	"maps"
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/index"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// FindLatestPerKey returns the first maxCount results of s, where maxCount >= 1, among the last matches in time order of each key.
// s.After applies only to the results. It holds about maxCount keys at a time, and takes several passes for more.
func (s *Search) FindLatestPerKey(ctx context.Context, maxCount int) ([]Match, error) {
	if slices.ContainsFunc(s.Sources, func(source Source) bool { return source.Filter.Key != "" }) {
		return s.findLatestOfKey(ctx)
	}
	return s.repeatSearch(ctx, func(ranges []*linkRange) ([]Match, error) {
		for _, e := range ranges {
			if err := e.checkUnfetched(math.MinInt64); err != nil {
				return nil, err
			}
		}
		list, table := &matchList{Search: s, maxCount: maxCount}, &keyTable{maxCount: maxCount, last: index.MaxSuffix}
		for ; table.first <= index.MaxSuffix; table.moveToNextRange() {
			table.keys = map[keyDigest]*Match{}
			for _, e := range slices.Backward(ranges) {
				scan := seriesScan{linkScan: linkScan{linkRange: e, maxLatest: s.MaxLatest, visit: table.addMatch}, table: table}
				if err := scan.addMatches(ctx); err != nil {
					return nil, err
				}
			}
			list.matches = slices.Grow(list.matches, len(table.keys))
			for _, state := range table.keys {
				list.addMatch(state)
			}
		}
		return list.sortMatches(), nil
	})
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
	// recent has the entries of both kinds of series that were in memtables at the start.
	recent index.Entries
	// topicBits is nil if the filter selects all topics.
	topicBits map[uint64]bool
	// isRead has the ordinals of the links that were read. One link can have thousands of keys.
	isRead map[uint64]bool
	// next is the keyDigest.high at which the scan continues.
	next index.Term
	// resumeTimes has, for each series within which a step has ended, the time above which it is read.
	resumeTimes map[seriesID]evidence.Time
}

func (s *seriesScan) addMatches(ctx context.Context) error {
	if s.Filter.ID != "" || s.Filter.Ref.Sender != "" { // Those select few links.
		return s.readSpan(ctx, s.first, s.end.linkCount)
	}
	var outdated periodfile.Span
	err := s.runStep(ctx, func(a *archive) error {
		outdated = a.getOutdated() // The index has the other links from now on.
		return s.prepareScan(a)
	})
	for s.next = s.table.first; err == nil && s.next <= s.table.last; {
		err = s.runStep(ctx, s.readNextKeys)
	}
	if err == nil {
		err = s.readSpan(ctx, max(s.first, outdated.First), min(s.end.linkCount, outdated.End))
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

func (s *seriesScan) prepareScan(a *archive) error {
	runs, memtables := a.acquireRuns(math.MaxUint64)
	releaseRuns(runs)
	s.recent = slices.Concat(
		index.SortEntries(a.listAppended(memtables, index.KindSeries)...),
		index.SortEntries(a.listAppended(memtables, index.KindSeriesTime)...))
	if s.isRead, s.resumeTimes = map[uint64]bool{}, map[seriesID]evidence.Time{}; s.Filter.Range != nil {
		s.maxLatest = min(s.maxLatest, max(s.Filter.Range.Latest, s.Filter.Range.Latest.Add(a.roster.Limits.MaxStampWidth)))
	}
	if !s.Filter.hasTopics() {
		return nil
	}
	s.topicBits = map[uint64]bool{}
	return s.Filter.visitTopicHashes(a, 0, func(hash index.Term) bool {
		s.topicBits[uint64(hash)&seriesTopicMask] = true
		return true
	})
}

// readNextKeys is one step. It reads each key's series from the one that ends last, so it skips most of them.
func (s *seriesScan) readNextKeys(a *archive) error {
	runs, _ := a.acquireRuns(0)
	defer releaseRuns(runs)
	parts := make([]index.Scanner, 0, len(runs)+1)
	for _, run := range runs {
		parts = append(parts, run)
	}
	parts = append(parts, &s.recent)
	listed, last, err := s.listSeries(parts, a.tuning.roundLinkCount)
	if err != nil {
		return a.reportIndexDamage(err)
	}
	deadline := newStepDeadline()
	for position := range listed {
		current := &listed[position]
		if s.next = current.digest.high; position > 0 && s.next != listed[position-1].digest.high && deadline.hasPassed() {
			return nil
		} else if isDone, err := s.readSeries(a, current, deadline); err != nil || !isDone {
			return err
		}
	}
	s.next = last + 1
	return nil
}

// listSeries returns the selected series of the keys from s.next to last, for which it reads about maxCount entries of each part.
func (s *seriesScan) listSeries(parts []index.Scanner, maxCount int) (listed []series, last index.Term, err error) {
	last = s.table.last
	for partIndex, part := range parts {
		count := 0
		err := part.ScanTerms(index.KindSeries|s.next, 0, index.KindSeries|last, func(term index.Term, key, value uint64) bool {
			found := series{
				seriesID: seriesID{
					digest:    keyDigest{high: term & index.MaxSuffix, low: key &^ seriesTopicMask},
					topicBits: key & seriesTopicMask, part: part,
				},
				latest: min(decodeTime(value), s.maxLatest), partIndex: partIndex,
			}
			if found.digest.high > last {
				return false
			} else if count++; count == maxCount {
				last = found.digest.high
			}
			if end := len(listed) - 1; end >= 0 && listed[end].seriesID == found.seriesID { // Only runs combine their entries.
				listed[end].latest = max(listed[end].latest, found.latest)
			} else if s.topicBits == nil || s.topicBits[found.topicBits] {
				listed = append(listed, found)
			}
			return true
		})
		if err != nil {
			return nil, 0, err
		}
	}
	listed = slices.DeleteFunc(listed, func(found series) bool { return found.digest.high > last })
	slices.SortFunc(listed, func(first, second series) int {
		if first.digest.high != second.digest.high {
			return cmp.Compare(first.digest.high, second.digest.high)
		}
		return cmp.Or(cmp.Compare(second.latest, first.latest), cmp.Compare(second.partIndex, first.partIndex))
	})
	return listed, last, nil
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
	if !isNeeded(current.latest) {
		return true, nil
	}
	term, entryCount := current.digest.getSeriesTerm(current.topicBits), 0
	isDone, s.table.searched = true, current.digest
	indexError := current.part.ScanTerms(term, ^encodeTime(current.latest), term, func(_ index.Term, key, value uint64) bool {
		ordinal, sender := value>>seriesSenderBits, int(value&(1<<seriesSenderBits-1))
		switch latest := decodeTime(^key); {
		case !isNeeded(latest):
			return false
		case entryCount >= a.tuning.roundLinkCount && latest < current.latest && deadline.hasPassed():
			s.resumeTimes[current.seriesID], isDone = latest, false
			return false
		}
		if entryCount++; ordinal >= s.end.linkCount || s.isRead[ordinal] || s.Filter.Sender != nil && *s.Filter.Sender != sender {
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
