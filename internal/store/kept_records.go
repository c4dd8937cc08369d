package store

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/store/framing"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// keptRecords is the search for the shared records before a removed split cut that later links refer to.
// Its result can only shrink, since a repair is appended after an ordinary cut.
type keptRecords struct {
	removed cut
	// nextOrdinal is the first link that the search has not read.
	nextOrdinal uint64
	// extents has, by its offset, the bytes that a read of each such record accesses.
	extents map[int64]extent
	// isFreed is true once the other blocks before removed are freed.
	isFreed bool
	// hasAllCertificates is true if a damaged index has made the search keep them all. It starts again after the rebuild.
	hasAllCertificates bool
}

// findKeptRecords continues the search for the removed cut of durable, and returns the extents in ascending order.
func (r *archiver) findKeptRecords(ctx context.Context, durable removalProgress) ([]extent, error) {
	kept := &r.store.retention.splitSearch.kept
	if kept.removed != durable.removed || kept.hasAllCertificates && !r.store.damage.isIndexDamaged.Load() {
		*kept = keptRecords{removed: durable.removed, nextOrdinal: durable.removed.linkCount, extents: map[int64]extent{}}
	}
	if durable.removed.madeAt != splitTime {
		return nil, nil
	}
	span, cache := periodfile.Span{First: kept.nextOrdinal, End: r.writer.archive.getLinkCount()}, r.writer.archive.newReadCache()
	if index := slices.IndexFunc(durable.cuts, func(each cut) bool { return each.madeAt != splitTime }); index >= 0 {
		span.End = durable.cuts[index].linkCount
	}
	var unreadable []row
	err := r.visitRows(ctx, span, func(next *row) (bool, error) {
		return readOwnArchive(r, func(a *archive) (bool, error) {
			err := kept.addLink(a, next, cache)
			if r.isDetached && errors.Is(err, ErrDamaged) && a.isCopied(next.ordinal) {
				// Its repair needs space, and no earlier record. The period file has the content of those that it refers to.
				if _, _, copyError := a.readRemovedLink(next.ordinal, next); copyError == nil {
					return true, nil
				}
			}
			if r.isDetached && errors.Is(err, ErrDamaged) && !next.isLost() { // It may be the only copy, and readable again later.
				unreadable, kept.nextOrdinal = append(unreadable, *next), next.ordinal+1
				return true, nil
			}
			return true, err
		})
	})
	if len(unreadable) > 0 {
		if err == nil {
			err = kept.addPossibleReferences(ctx, r.writer.archive, unreadable)
		}
		if err != nil {
			kept.nextOrdinal = unreadable[0].ordinal
		}
	}
	if r.isDetached && errors.Is(err, ErrDamaged) && r.store.damage.isIndexDamaged.Load() { // A link without a row has no known stamp.
		if err = kept.addSharedRecords(ctx, r.writer.archive, referenceBounds{minExpiry: math.MinInt64}); err == nil {
			kept.nextOrdinal, kept.hasAllCertificates = span.End, true
		}
	}
	if err == nil && !kept.isFreed {
		// The search may have read the unsynced row of a repair. A crash must not restore the row that it replaces.
		err = r.updateProgress(func(*removalProgress) {})
	}
	compareStarts := func(first, second extent) int { return cmp.Compare(first.start, second.start) }
	return slices.SortedFunc(maps.Values(kept.extents), compareStarts), err
}

// addLink adds the records before k.removed that the link of next refers to, or reports that link as damaged.
func (k *keptRecords) addLink(a *archive, next *row, cache *readCache) error {
	record, err := a.readLinkRecord(&cache.records, next)
	if err != nil {
		return err
	}
	for _, located := range record.listReferences() {
		offset := located.end - 1
		if _, exists := k.extents[offset]; exists || located.end == 0 || offset >= k.removed.endOffset {
			continue
		}
		body, err := a.seed.DeriveSeed(archiveDomain).ReadFrame(a.records, offset, maxRecordSize)
		if err != nil {
			if _, err := a.readDelivery(next, cache); err != nil { // It can derive the digest of an opening entry.
				return err
			}
			continue
		}
		k.extents[offset] = extent{start: offset, end: offset + max(framing.ReadSize, framing.HeaderSize+int64(len(body)))}
	}
	k.nextOrdinal = next.ordinal + 1
	return nil
}

// freeUnusedBlocks frees the blocks before removed that are outside of kept, which is in ascending order, if it is a split cut.
// numbers are the segments that remain.
func (r *archiver) freeUnusedBlocks(removed cut, kept []extent, numbers []uint64) error {
	search, records := &r.store.retention.splitSearch.kept, r.writer.archive.records
	if removed.madeAt != splitTime || search.isFreed {
		return nil
	}
	start := int64(0)
	for _, next := range append(kept, extent{start: removed.endOffset}) {
		for _, number := range numbers {
			segmentStart := int64(number) * records.segmentSize
			first := framing.RoundUp(max(start-segmentStart, 0), framing.BlockSize)
			end := min(next.start-segmentStart, records.segmentSize) / framing.BlockSize * framing.BlockSize
			if first >= end {
				continue
			}
			segment, err := records.openSegment(int64(number))
			if err != nil {
				return err
			} else if err := disk.FreeBlocks(segment, first, end-first); err != nil {
				return err
			}
		}
		start = max(start, next.end)
	}
	search.isFreed = true
	return nil
}
