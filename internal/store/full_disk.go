package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"syscall"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/index"
)

func isDiskFull(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// ReportWriteFailure takes the failure of another write to the data directory. If its cause is a full disk that the Retention
// can free, Commit fails until Recover succeeds, so that ArchivePeriods works without a writer. Otherwise it does nothing.
func (s *Store) ReportWriteFailure(failure error) {
	if writer := s.writer.Load(); writer != nil && s.retention.LocalDuration > 0 && isDiskFull(failure) {
		writer.failure.CompareAndSwap(nil, &failure)
	}
}

// archiveWithoutWriter is ArchivePeriods for a store that cannot write. On a full disk, only the removal of
// segments can end that. That needs no new space if it covers just the links of the last checkpoint, and
// overwrites the manifest in place. earlierFailure is that of useCheckpoint, for the first step.
func (s *Store) archiveWithoutWriter(ctx context.Context, now evidence.Time, fetch FetchFunc, earlierFailure error) (err error) {
	for hasAdvanced := s.retention.LocalDuration > 0; hasAdvanced && err == nil; earlierFailure = nil {
		hasAdvanced, err = s.useCheckpoint(earlierFailure, func(r *archiver) (bool, error) {
			r.fetch = fetch
			hasAdvanced, err := r.archiveCheckpoint(ctx, now)
			if errors.Is(err, ErrDamaged) && s.damage.isIndexDamaged.Load() && r.deriveRowFromPeer(ctx) {
				return true, nil
			}
			return hasAdvanced, err
		})
	}
	return err
}

// useCheckpoint calls use with a detached archiver, if a write or a recovery has failed on a full disk. Recover waits meanwhile.
// earlierFailure, unless it is nil, is the failure of an earlier writer. It then also fails the current one.
func (s *Store) useCheckpoint(earlierFailure error, use func(*archiver) (bool, error)) (hasAdvanced bool, err error) {
	s.pauseCommits()
	defer s.commitMutex.Unlock()
	s.ReportWriteFailure(earlierFailure)
	cause := s.getWriteError()
	if s.directoryLock == nil || !isDiskFull(cause) {
		return false, nil
	}
	// Each recovery may succeed in the space of the existing files, and its writer fail at once.
	s.recoveryFailure.Store(&cause)
	s.repairMutex.Lock()
	s.discardWriter()
	s.repairMutex.Unlock()
	loaded, err := s.readManifest()
	if err != nil || loaded.linkCount == 0 {
		return false, err
	}
	a := s.openArchive(&loaded)
	defer a.close()
	return use(&archiver{store: s, writer: &writer{archive: a, manifest: loaded}, files: a.periodFiles, isDetached: true})
}

// archiveCheckpoint does one step of archiveWithoutWriter.
func (r *archiver) archiveCheckpoint(ctx context.Context, now evidence.Time) (hasAdvanced bool, err error) {
	s, a, loaded := r.store, r.writer.archive, r.writer.manifest
	if s.damage.isIndexDamaged.Load() && s.damage.derivedRows.Load() == nil {
		return true, r.deriveRows(ctx)
	}
	if len(loaded.cuts) == 0 && loaded.linkCount > loaded.removed.linkCount {
		// The next recovery replays the log into a new segment.
		return false, r.updateProgress(func(*removalProgress) { a.appendCut(now) })
	}
	if s.archive.lacksLastFrame && !slices.Equal(s.archive.getProgress().cuts, loaded.cuts) {
		s.serveSyncedFrames(&loaded, s.confirmedFrameIndex-1) // No failed recovery replaces such an archive.
	}
	// The archive that serves reads must not have later links in the same segments.
	if served := s.archive.getProgress(); len(loaded.cuts) > 0 && slices.Contains(served.cuts, loaded.cuts[0]) {
		if hasAdvanced, err = r.removeNextCut(ctx, now); hasAdvanced || err != nil {
			return hasAdvanced, err
		}
	}
	if hasAdvanced, err = r.copyNextFile(ctx, now); !hasAdvanced {
		// The links that are copied need not wait for one that is not. The next recovery serves reads with their cut.
		_, splitError := r.splitFirstCut(ctx, now, errors.Is(err, errNotSupplied) || s.damage.isIndexDamaged.Load())
		err = cmp.Or(splitError, err)
	}
	return hasAdvanced, cmp.Or(err, r.deleteRemovedSegments(ctx))
}

// deriveRows sets derivedRows for each local link whose record is intact, and which the index lists at that ordinal.
// Unlike a rebuild, it needs no space.
func (r *archiver) deriveRows(ctx context.Context) error {
	a, covered, derived := r.writer.archive, r.writer.manifest.progress, map[uint64]row{}
	first := max(covered.base.linkCount, covered.removed.linkCount)
	previous, err := a.findCursor(first)
	hasPrevious := err == nil
	err = a.scanSurvivors(ctx, &covered, first, func(found survivor) error {
		if found.stored == nil && found.record != nil && hasPrevious {
			if ordinals, err := a.findOrdinals(found.record.sender, found.record.height, 1); err == nil && ordinals[0] == found.ordinal {
				found.stored = new(a.indexLink(index.NewMemtable(), found.record, found.offset))
				found.stored.extendHistory(previous.history, covered.salts)
				derived[found.ordinal] = *found.stored
			}
		}
		if hasPrevious = found.stored != nil; hasPrevious {
			previous.history = found.stored.history
		}
		return nil
	})
	if err == nil {
		a.damage.derivedRows.Store(&derived)
	}
	return err
}

// getDerivedRows returns the result of deriveRows, by ordinal, or nil.
func (t *damageTracker) getDerivedRows() map[uint64]row {
	return *cmp.Or(t.derivedRows.Load(), new(map[uint64]row))
}

// saveDetachedProgress is updateProgress for a detached archiver.
func (r *archiver) saveDetachedProgress(update func(*removalProgress)) error {
	a, next := r.writer.archive, r.writer.manifest
	update(&a.progress.removalProgress)
	next.serial, next.progress = next.serial+1, a.getProgress()
	if err := a.writeManifest(&next); err != nil {
		return err
	} else if err := a.directory.syncEntries(); err != nil {
		return err
	}
	r.writer.manifest = next
	return nil
}

// releaseServedSegments is releaseSegments for a detached archiver. It also closes the segments of the archive that serves reads.
func (r *archiver) releaseServedSegments(removed cut) bool {
	s := r.store
	s.archiveMutex.Lock()
	defer s.archiveMutex.Unlock()
	served := s.archive
	served.mutex.Lock()
	defer served.mutex.Unlock()
	if index := slices.Index(served.progress.cuts, removed); index >= 0 {
		served.progress.removed, served.progress.cuts = removed, served.progress.cuts[index+1:]
	}
	if served.progress.removed != removed {
		return false
	}
	served.localStart.Store(removed.linkCount)
	keptNumber := removed.computeKeptSegmentStart(s.tuning.segmentSize) / s.tuning.segmentSize
	_ = served.records.closeSegments(func(number int64) bool { return number < keptNumber }) // A read reopens one that is not deleted.
	return true
}
