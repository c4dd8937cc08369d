package store

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/index"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
)

// stepDeadline is the end of one step of a search.
type stepDeadline time.Time

func newStepDeadline() stepDeadline { return stepDeadline(time.Now().Add(timeslice.Duration)) }

func (d stepDeadline) hasPassed() bool { return time.Until(time.Time(d)) <= 0 }

// FindMatches returns the first maxCount results of s, where maxCount >= 1. If s.IsOverdue afterwards, further results may follow fewer.
//
// Delivery order is close to time order, so a scan in the direction of the search soon has maxCount candidates.
// The time index then names the few zones that can have an earlier result.
func (s *Search) FindMatches(ctx context.Context, maxCount int) ([]Match, error) {
	return s.repeatSearch(ctx, func(ranges []*linkRange) ([]Match, error) {
		list := &matchList{Search: s, maxCount: maxCount}
		if s.IsDescending {
			slices.Reverse(ranges)
		}
		for _, e := range ranges {
			scan := timeScan{list: list, first: e.first, end: e.end.linkCount, chunkSize: zoneLinkCount}
			scan.linkScan = linkScan{linkRange: e, maxLatest: s.MaxLatest}
			scan.visit = func(match *Match, _ *evidence.Bulletin) { list.addMatch(match) }
			if err := scan.addMatches(ctx); err != nil {
				return nil, err
			}
		}
		matches := list.sortMatches()
		for _, e := range ranges {
			if err := e.checkUnfetched(list.getWindow().Earliest); err != nil {
				return nil, err
			}
		}
		return matches, nil
	})
}

// timeScan adds the matches of a linkRange to list.
type timeScan struct {
	linkScan
	list *matchList
	// The ordinals from first up to end remain. A descending scan takes the last chunkSize of them next.
	first, end, chunkSize uint64
	// hasLink is nil, or false for each zone from that of linkRange.first on that has no link in zoneRange.
	hasLink   []bool
	zoneRange evidence.Interval
}

func (s *timeScan) addMatches(ctx context.Context) error {
	for s.first < s.end {
		var rows []row
		err := s.runStep(ctx, func(a *archive) (err error) {
			if err = s.skipZones(a); err == nil && s.first < s.end {
				rows, err = s.takeRows(a)
			}
			return err
		})
		if err != nil {
			return err
		}
		if slices.SortStableFunc(rows, func(first, second row) int {
			return cmp.Compare(first.interval.Latest, second.interval.Latest)
		}); s.list.IsDescending {
			slices.Reverse(rows)
		}
		err = s.readLinks(ctx, rows, func(found *row) bool {
			s.list.applyDeadline()
			window := s.list.getWindow()
			return window.Earliest <= found.interval.Latest && found.interval.Latest <= window.Latest
		})
		if err != nil {
			return err
		}
		s.list.sortMatches()
	}
	return nil
}

// takeRows does one round at the near end of the remaining ordinals.
func (s *timeScan) takeRows(a *archive) ([]row, error) {
	const growthFactor, minRowCount = 4, 32
	scan, first := rowScan{Filter: s.Filter, maxRowCount: min(max(s.list.maxCount, minRowCount), a.tuning.roundLinkCount)}, s.first
	if s.list.IsDescending {
		first = s.end - min(s.chunkSize, s.end-s.first)
	}
	rows, next, err := scan.findRows(a, first, s.end)
	switch {
	case err != nil:
		return nil, err
	case !s.list.IsDescending:
		s.first = next
	case next < s.end: // A round does not cover the chunk.
		s.chunkSize = next - first
		return nil, nil
	default:
		if s.end = first; len(rows)*growthFactor <= scan.maxRowCount {
			s.chunkSize *= growthFactor
		}
	}
	return rows, nil
}

// computeZoneRange returns a range that the row of each further result overlaps.
func (s *timeScan) computeZoneRange() evidence.Interval {
	zoneRange := s.list.getWindow()
	if filtered := s.Filter.Range; filtered != nil {
		// An interval that ends in the window after the filter's range covers the end of that range.
		zoneRange.Latest = min(zoneRange.Latest, filtered.Latest)
		zoneRange.Earliest = min(max(zoneRange.Earliest, filtered.Earliest), zoneRange.Latest)
	}
	return zoneRange
}

// skipZones removes the zones without a further result from both ends of the remaining ordinals.
func (s *timeScan) skipZones(a *archive) error {
	zoneRange, firstZone := s.computeZoneRange(), s.linkRange.first/zoneLinkCount
	if zoneRange == (evidence.Interval{Earliest: math.MinInt64, Latest: math.MaxInt64}) {
		return nil
	}
	if s.hasLink == nil || zoneRange != s.zoneRange {
		s.hasLink, s.zoneRange = make([]bool, (s.end-1)/zoneLinkCount-firstZone+1), zoneRange
		markZone := func(zone uint64) bool {
			if zone-firstZone < uint64(len(s.hasLink)) {
				s.hasLink[zone-firstZone] = true
			}
			return true
		}
		timed := indexScan{
			term: index.KindTime, firstKey: computeTimeBucket(zoneRange.Earliest), lastKey: computeTimeBucket(zoneRange.Latest),
			firstOrdinal: s.first,
		}
		err := a.scanIndex(timed, func(_, zone uint64) bool { return markZone(zone) })
		if _, hasUnindexed := a.getRuns(); err == nil && hasUnindexed {
			unindexed := indexScan{term: index.KindUnindexed, firstKey: s.first, lastKey: s.end, firstOrdinal: s.first}
			err = a.scanIndex(unindexed, func(ordinal, _ uint64) bool { return markZone(ordinal / zoneLinkCount) })
		}
		if err != nil {
			return err
		}
	}
	for s.first < s.end && !s.hasLink[s.first/zoneLinkCount-firstZone] {
		s.first = (s.first/zoneLinkCount + 1) * zoneLinkCount
	}
	for s.first < s.end && !s.hasLink[(s.end-1)/zoneLinkCount-firstZone] {
		s.end = (s.end - 1) / zoneLinkCount * zoneLinkCount
	}
	return nil
}
