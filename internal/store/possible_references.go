package store

import (
	"context"
	"io/fs"
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/framing"
)

// referenceBounds describes the certificates that some unreadable links can refer to.
type referenceBounds struct {
	// minExpiry is at most the expiry of their own certificates, whose honest votes are no earlier than their stamps.
	minExpiry evidence.Time
	// predecessors has the digests of their removed predecessors' ready entries, which format 3 locates in any old certificate.
	predecessors map[evidence.Digest]bool
}

func (b *referenceBounds) includesCertificate(certificate *evidence.Certificate) bool {
	return certificate.Expiry >= b.minExpiry ||
		slices.ContainsFunc(certificate.Entries, func(digest evidence.Digest) bool { return b.predecessors[digest] })
}

func (a *archive) findReferenceBounds(unreadable []row, removed cut) (referenceBounds, error) {
	bounds := referenceBounds{minExpiry: math.MaxInt64, predecessors: map[evidence.Digest]bool{}}
	for _, next := range unreadable {
		bounds.minExpiry = min(bounds.minExpiry, next.interval.Earliest)
		if a.roster.IsTwoPhase() || next.height-1 == a.progress.base.getLength(next.sender).Height {
			continue
		}
		found, err := a.findRowByHeight(next.sender, next.height-1)
		if err != nil {
			return bounds, err
		} else if found.ordinal >= removed.linkCount { // It may be unreadable too.
			bounds.minExpiry = min(bounds.minExpiry, found.interval.Earliest)
			continue
		}
		predecessor, _, err := a.readRemovedLink(found.ordinal, found)
		if err != nil {
			return bounds, err
		}
		bounds.predecessors[predecessor.Ready.Digest] = true
	}
	return bounds, nil
}

// addPossibleReferences adds all bytes before k.removed but the intact records to which no link of unreadable can refer.
func (k *keptRecords) addPossibleReferences(ctx context.Context, a *archive, unreadable []row) error {
	bounds, err := a.findReferenceBounds(unreadable, k.removed)
	if err != nil {
		return err
	}
	return k.addSharedRecords(ctx, a, bounds)
}

// addSharedRecords adds all bytes before k.removed but these intact records: links, the digests that were appended for their
// predecessors, and the certificates outside of bounds.
func (k *keptRecords) addSharedRecords(ctx context.Context, a *archive, bounds referenceBounds) error {
	scanner, err := a.newRemovedScanner(k.removed)
	if err != nil {
		return err
	}
	// The last intact frame ends at end, and the last intact digest starts at digestOffset.
	possible, end, digestOffset := map[int64]extent{}, int64(0), int64(-1)
	addExtent := func(start, end int64) {
		if start < end {
			possible[start] = extent{start: start, end: end + framing.ReadSize}
		}
	}
	for body, offset := scanner.readFrame(ctx); body != nil; body, offset = scanner.readFrame(ctx) {
		addExtent(end, offset) // Those bytes may be readable again later, too.
		end = scanner.offset
		if link, err := parseLinkRecord(a.roster, body, offset); err == nil {
			if link.predecessor.end-1 == digestOffset {
				delete(possible, digestOffset)
			}
		} else if shared, err := parseSharedRecord(a.roster, body); err == nil && shared.certificate == nil {
			addExtent(offset, end)
			digestOffset = offset
		} else if err != nil || bounds.includesCertificate(shared.certificate) {
			addExtent(offset, end)
		}
	}
	if addExtent(end, k.removed.endOffset); ctx.Err() != nil {
		return ctx.Err()
	}
	for start, each := range possible {
		k.extents[start] = extent{start: start, end: max(each.end, k.extents[start].end)}
	}
	return nil
}

// newRemovedScanner returns a scanner of the segments that remain before removed.
func (a *archive) newRemovedScanner(removed cut) (*archiveScanner, error) {
	numbers, err := a.directory.listFileNumbers(archivePrefix)
	slices.Sort(numbers)
	scanner := &archiveScanner{archive: a, window: readWindow{file: existingSegments{file: a.records, numbers: numbers}}}
	for _, number := range numbers {
		start := int64(number) * a.records.segmentSize
		scanner.extents = append(scanner.extents, extent{start: start, end: min(start+a.records.segmentSize, removed.endOffset)})
	}
	return scanner, err
}

// existingSegments reads only the segments of file with numbers, since a read of a deleted one would create it.
type existingSegments struct {
	file    *appendFile
	numbers []uint64
}

func (s existingSegments) ReadAt(destination []byte, offset int64) (int, error) {
	for number := offset / s.file.segmentSize; number*s.file.segmentSize < offset+int64(len(destination)); number++ {
		if _, exists := slices.BinarySearch(s.numbers, uint64(number)); !exists {
			return 0, fs.ErrNotExist
		}
	}
	return s.file.ReadAt(destination, offset)
}
