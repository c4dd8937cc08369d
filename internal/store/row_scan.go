package store

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/store/index"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// skippedEntryFactor index entries that cost no read, such as those of another sender, count as one link of a round.
const skippedEntryFactor = 64

// rowScan finds, in delivery order, the links that may have records of a filter.
type rowScan struct {
	Filter
	// after has, by sender, the last sequence to skip.
	after map[int]uint64
	// openingsAfter, unless nil, has by sender the height above which opening entries match too.
	openingsAfter []uint64
	// maxRowCount, unless 0, replaces tuning.roundLinkCount for a filter with a term.
	maxRowCount int
	zones       zoneSet
	// isSparse is true if the last round found no link. Only then does the time index save work.
	isSparse bool
}

func (s *rowScan) matchesRow(row *row) bool {
	isSelectedOpening := s.openingsAfter != nil && !row.isLost() && row.count == 0 && row.height > s.openingsAfter[row.sender]
	return (s.Sender == nil || *s.Sender == row.sender) && (isSelectedOpening || row.hasSequenceAbove(s.after[row.sender])) &&
		(s.Range == nil || s.Range.Overlaps(row.interval))
}

// findRows does one round of bounded work from the ordinal first, where first < end.
// It returns the matching rows below next, where first < next <= end. They are valid only if getIndexVersion has not changed.
func (s *rowScan) findRows(a *archive, first, end uint64) (rows []row, next uint64, err error) {
	if first < a.progress.base.linkCount {
		return s.findOlderRows(a, first)
	} else if err := a.checkTrust(first); err != nil {
		return nil, 0, err
	}
	if end, err = a.findUnindexed(first, end); err != nil {
		return nil, 0, err
	}
	next = min(end, first+uint64(a.tuning.roundLinkCount))
	if s.Range != nil && s.isSparse && next < end && (s.openingsAfter == nil || first >= a.getMigration().unindexedOpenings.End) {
		if start, err := s.zones.findNext(a, *s.Range, first, end); err != nil || start > first {
			return nil, start, err
		}
	}
	terms, end, err := s.selectTerms(a, first, end)
	if err != nil {
		return nil, 0, err
	}
	if terms != nil && first < end {
		rows, next, err = s.findByTerms(a, terms, first, end)
	} else {
		next = max(min(next, end), first+1) // An unindexed link is a candidate for every filter.
		rows, err = a.readRows(first, next)
	}
	rows = slices.DeleteFunc(rows, func(row row) bool { return !s.matchesRow(&row) || a.isDeclaredLost(&row) })
	s.isSparse = len(rows) == 0
	return rows, next, err
}

// zoneSet caches which zones of the ordinals from first up to end have a link in one time range.
type zoneSet struct {
	first, end   uint64
	indexVersion uint64
	// hasLink is indexed by zone, starting at the zone of first.
	hasLink []bool
}

// findNext returns the lowest ordinal in [first, end] that timeRange does not exclude, or a lower one above first.
func (z *zoneSet) findNext(a *archive, timeRange evidence.Interval, first, end uint64) (uint64, error) {
	if first < z.first || first >= z.end || z.indexVersion != a.getIndexVersion() {
		if err := z.loadZones(a, timeRange, first, end); err != nil {
			return 0, err
		}
	}
	zone := first / zoneLinkCount
	distance := slices.Index(z.hasLink[zone-z.first/zoneLinkCount:], true)
	if distance < 0 {
		return min(z.end, end), nil
	}
	return min(max(first, (zone+uint64(distance))*zoneLinkCount), end), nil
}

func (z *zoneSet) loadZones(a *archive, timeRange evidence.Interval, first, end uint64) error {
	const maxZoneCount = 256 << 10
	end = min(end, first+maxZoneCount*zoneLinkCount)
	firstZone, indexVersion := first/zoneLinkCount, a.getIndexVersion()
	hasLink := make([]bool, (end-1)/zoneLinkCount-firstZone+1)
	scan := indexScan{
		term: index.KindTime, firstKey: computeTimeBucket(timeRange.Earliest), lastKey: computeTimeBucket(timeRange.Latest),
		firstOrdinal: first,
	}
	err := a.scanIndex(scan, func(_, zone uint64) bool {
		if zone-firstZone < uint64(len(hasLink)) {
			hasLink[zone-firstZone] = true
		}
		return true
	})
	if err == nil {
		*z = zoneSet{first: first, end: end, indexVersion: indexVersion, hasLink: hasLink}
	}
	return err
}
