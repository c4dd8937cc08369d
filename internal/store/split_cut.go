package store

import (
	"context"
	"errors"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/framing"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// splitTime is the madeAt of a cut that splitFirstCut has inserted before another one. The archive does not skip to a new
// segment there: the later links have only shared records before its endOffset, and some earlier ones have records after it.
const splitTime evidence.Time = -1

// computeNextStart returns the offset from which the archive has the link records after c.
func (c cut) computeNextStart(segmentSize int64) int64 {
	if c.madeAt == splitTime {
		return c.endOffset
	}
	return framing.RoundUp(c.endOffset, segmentSize)
}

// computeKeptSegmentStart returns the offset of the segment that has computeNextStart.
func (c cut) computeKeptSegmentStart(segmentSize int64) int64 {
	return c.computeNextStart(segmentSize) / segmentSize * segmentSize
}

// splitSearch is the state of splitFirstCut between calls.
type splitSearch struct {
	// The links below oldCount have the age for their removal. triedCount is its value at the last search for an offset.
	oldCount, triedCount uint64
	kept                 keptRecords
}

// splitFirstCut inserts a cut after the old links of the first one, if those would wait for more than a period, as the history
// does that was stored without a Retention. It reports whether it did.
// Its removal reads the younger links, so it waits until a quarter is old.
// isCopyBlocked is true if the next period file may wait for a peer or a rebuild. The links before it then wait only for their age.
func (r *archiver) splitFirstCut(ctx context.Context, now evidence.Time, isCopyBlocked bool) (bool, error) {
	const maxCountRatio = 4
	s, current, search := r.store, r.writer.archive.getProgress(), &r.store.retention.splitSearch
	age, startOffset := s.retention.LocalDuration, current.removed.computeNextStart(s.tuning.segmentSize)
	if age == 0 || len(current.cuts) == 0 {
		return false, nil
	}
	first, end := max(current.removed.linkCount, current.base.linkCount), current.cuts[0].linkCount
	isCutBlocked := isCopyBlocked && current.copiedCount < end
	if !isCutBlocked && current.cuts[0].timeFloor.Add(age) <= now.Add(s.retention.Period) {
		return false, nil
	}
	search.oldCount, search.triedCount = max(search.oldCount, first), max(search.triedCount, first)
	err := r.visitRows(ctx, periodfile.Span{First: search.oldCount, End: min(end, current.copiedCount)}, func(next *row) (bool, error) {
		isOld := next.interval.Latest <= now.Add(-age)
		if isOld {
			search.oldCount++
		}
		return isOld, nil
	})
	isLastStep := isCutBlocked && search.oldCount == current.copiedCount && search.oldCount > search.triedCount
	if err != nil || search.oldCount >= end || !isLastStep && (search.oldCount-search.triedCount)*maxCountRatio < end-search.triedCount {
		return false, err
	}
	offset, err := r.findLowestOffset(ctx, periodfile.Span{First: search.oldCount, End: end}, current.cuts[0].endOffset)
	if r.isDetached && errors.Is(err, ErrDamaged) {
		offset, err = r.writer.archive.findEndOfLinks(ctx, extent{start: startOffset, end: current.cuts[0].endOffset}, search.oldCount)
	}
	if err != nil {
		return false, nil //nolint:nilerr // The read has listed its damage for repair, or met a recovery. The next call tries again.
	} else if offset <= startOffset {
		search.triedCount = search.oldCount
		return false, nil
	}
	split := cut{linkCount: search.oldCount, endOffset: offset, madeAt: splitTime, timeFloor: now.Add(-age)}
	if err = r.updateProgress(func(p *removalProgress) { p.cuts = slices.Concat([]cut{split}, p.cuts) }); err == nil {
		search.triedCount = search.oldCount
	}
	return true, err
}

// findLowestOffset returns the lowest of limit and the offsets of the link records of span.
func (r *archiver) findLowestOffset(ctx context.Context, span periodfile.Span, limit int64) (int64, error) {
	err := r.visitRows(ctx, span, func(next *row) (bool, error) {
		if next.isLost() && r.store.isDeclaredLost(next) {
			return true, nil
		} else if next.isLost() {
			return readOwnArchive(r, func(a *archive) (bool, error) { return false, a.reportLostRow(next) })
		}
		limit = min(limit, next.offset)
		return true, nil
	})
	return limit, err
}

// findEndOfLinks returns the end of the last intact recordLink of searched that is below endOrdinal, or else its start. It reads no row.
// That is a lower bound for findLowestOffset from endOrdinal on, since a repair follows the record that it replaces.
func (a *archive) findEndOfLinks(ctx context.Context, searched extent, endOrdinal uint64) (int64, error) {
	scanner, end := archiveScanner{archive: a, window: readWindow{file: a.records}, extents: []extent{searched}}, searched.start
	for record, _ := scanner.readNext(ctx); record != nil && record.ordinal < endOrdinal; record, _ = scanner.readNext(ctx) {
		end = scanner.offset
	}
	return end, ctx.Err()
}
