package store

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// maxCutCount bounds the manifest and the open files. Without a cut, a segment only takes longer to be removed.
const maxCutCount = 1024

// cut is a point at which the archive skips to a new segment, and after which no record refers to one before it.
// The segments before it can therefore be deleted. See splitTime for a cut within a segment.
type cut struct {
	// linkCount links are before the cut, and their records end at endOffset.
	linkCount uint64
	endOffset int64
	// madeAt is the time of the cut, and timeFloor is progress.timeFloor at that time.
	madeAt, timeFloor evidence.Time
}

// removalProgress is the part of progress that a Retention advances.
type removalProgress struct {
	// copiedCount links are in period files or below the base. removed.linkCount <= copiedCount, if removed is not zero.
	copiedCount uint64
	// removed is the last cut whose segments are deleted, or zero.
	removed cut
	// cuts are the later ones, in ascending order. The slice is replaced, never modified.
	cuts []cut
	// unreviewedCopies includes each period file that was written without a review of its release times.
	unreviewedCopies periodfile.Span
	// revisions is as of the last review or check of the period files.
	revisions copyRevisions
}

// appendRemovalProgress appends: copied count u64 | cut count u32 | cuts, the removed one first: each field u64.
func appendRemovalProgress(buffer []byte, p *removalProgress) []byte {
	return codec.AppendList(
		codec.AppendUint64(buffer, p.copiedCount),
		append([]cut{p.removed}, p.cuts...),
		func(buffer []byte, c cut) []byte {
			buffer = codec.AppendUint64(codec.AppendUint64(buffer, c.linkCount), uint64(c.endOffset))
			return codec.AppendUint64(codec.AppendUint64(buffer, uint64(c.madeAt)), uint64(c.timeFloor))
		},
	)
}

func readRemovalProgress(reader *codec.Reader) removalProgress {
	p := removalProgress{copiedCount: reader.ReadUint64()}
	cuts := codec.ReadList(reader, "cut", math.MaxInt32, func() cut {
		return cut{
			linkCount: reader.ReadUint64(), endOffset: int64(reader.ReadUint64()),
			madeAt: evidence.Time(reader.ReadUint64()), timeFloor: evidence.Time(reader.ReadUint64()),
		}
	})
	if len(cuts) > 0 {
		p.removed, p.cuts = cuts[0], cuts[1:]
	}
	return p
}

// extent is the offsets from start up to end.
type extent struct {
	start, end int64
}

// listExtents returns the local parts of an archive that ends at endOffset.
func (p *removalProgress) listExtents(segmentSize, endOffset int64) []extent {
	extents := []extent{{start: p.removed.computeNextStart(segmentSize), end: endOffset}}
	for _, next := range p.cuts {
		extents[len(extents)-1].end = min(next.endOffset, endOffset)
		extents = append(extents, extent{start: next.computeNextStart(segmentSize), end: endOffset})
	}
	return extents
}

// isCutDue holds in each period in which links were appended, and during an import, if the Retention removes links.
// Otherwise it holds each time that the archive has grown by a sixteenth, so that a later Retention can remove the old links alone.
func (r *archiver) isCutDue(now evidence.Time) bool {
	const maxSizeRatio = 16
	s, current := r.store, r.writer.archive.getProgress()
	last := current.removed
	if len(current.cuts) > 0 {
		last = current.cuts[len(current.cuts)-1]
	}
	if current.linkCount == last.linkCount || len(current.cuts) >= maxCutCount {
		return false
	} else if s.retention.LocalDuration > 0 {
		return s.retention.isCutRequested || now >= s.retention.computePeriodEnd(last.madeAt)
	}
	size := current.archiveSize - last.computeNextStart(s.tuning.segmentSize)
	return s.tuning.minCutSize > 0 && size >= max(s.tuning.minCutSize, current.countArchiveBytes(s.tuning.segmentSize)/maxSizeRatio)
}

// cutSegment makes a cut if one is due.
func (r *archiver) cutSegment(now evidence.Time) error {
	s, a := r.store, r.writer.archive
	if !r.isCutDue(now) {
		return nil
	}
	// Commits then wait only for the write of what they have appended meanwhile.
	if err := r.writer.performWrite("write archive", a.records.flushBuffer); err != nil {
		return err
	}
	s.pauseCommits()
	defer s.commitMutex.Unlock()
	if !s.repairMutex.TryLock() {
		return nil
	}
	defer s.repairMutex.Unlock()
	if s.writer.Load() != r.writer {
		return nil
	}
	if err := r.writer.performWrite("write archive", a.records.flushBuffer); err != nil {
		return err
	}
	a.appendCut(now)
	s.retention.isCutRequested = false
	return nil
}

// appendCut requires that the buffer of a.records is empty, and that nobody appends.
func (a *archive) appendCut(now evidence.Time) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	made := cut{linkCount: a.progress.linkCount, endOffset: a.progress.archiveSize, madeAt: now, timeFloor: a.progress.timeFloor}
	a.progress.cuts = append(slices.Clip(a.progress.cuts), made)
	a.progress.archiveSize, a.encoder = a.records.skipToNextSegment(), a.newEncoder()
}

// updateProgress durably changes the removalProgress. It fails if a recovery has replaced the writer.
func (r *archiver) updateProgress(update func(*removalProgress)) error {
	if r.isDetached {
		return r.saveDetachedProgress(update)
	}
	r.store.repairMutex.Lock()
	defer r.store.repairMutex.Unlock()
	if r.store.writer.Load() != r.writer {
		return errors.New("the store has recovered or closed meanwhile")
	}
	a := r.writer.archive
	a.mutex.Lock()
	update(&a.progress.removalProgress)
	a.mutex.Unlock()
	return r.writer.writeCheckpoint(nil)
}

// deleteRemovedSegments deletes the segments that the durable manifest no longer names, also after a crash that left them.
// It waits for the end of a rebuild, and after a split cut for the repair of the later links, unless the disk is full.
func (r *archiver) deleteRemovedSegments(ctx context.Context) error {
	s, a := r.store, r.writer.archive
	r.writer.manifestMutex.Lock()
	durable, failure := r.writer.manifest.removalProgress, r.writer.getFailure()
	r.writer.manifestMutex.Unlock()
	if failure != nil || !r.releaseSegments(durable.removed) {
		return nil //nolint:nilerr // Stats.WriteError reports it.
	}
	kept, err := r.findKeptRecords(ctx, durable)
	if errors.Is(err, ErrDamaged) {
		return nil // The read has listed its damage for repair.
	} else if err != nil {
		return err
	}
	isUnused := func(number int64) bool {
		start, end := number*a.records.segmentSize, (number+1)*a.records.segmentSize
		return start < durable.removed.computeKeptSegmentStart(a.records.segmentSize) &&
			!slices.ContainsFunc(kept, func(each extent) bool { return each.start < end && start < each.end })
	}
	numbers, err := s.directory.listFileNumbers(archivePrefix)
	if err != nil {
		return err
	}
	var remaining []uint64
	for _, number := range numbers {
		if isUnused(int64(number)) {
			err = errors.Join(err, s.directory.fs.Remove(s.directory.getPath(formatFileName(archivePrefix, number))))
		} else {
			remaining = append(remaining, number)
		}
	}
	return errors.Join(err, a.records.closeSegments(isUnused), r.freeUnusedBlocks(durable.removed, kept, remaining))
}

// releaseSegments directs reads below removed to the period files, and reports whether no read of those segments is in progress.
func (r *archiver) releaseSegments(removed cut) bool {
	s, a := r.store, r.writer.archive
	if r.isDetached {
		return r.releaseServedSegments(removed)
	} else if a.localStart.Load() >= removed.linkCount {
		return true
	}
	s.repairMutex.Lock()
	defer s.repairMutex.Unlock()
	if !r.writer.rowMutex.TryLock() {
		return false
	}
	defer r.writer.rowMutex.Unlock()
	s.archiveMutex.Lock()
	defer s.archiveMutex.Unlock()
	a.localStart.Store(removed.linkCount)
	return s.archive == a
}
