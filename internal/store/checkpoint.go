package store

import (
	"context"
	"errors"
	"io"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/store/index"
	"github.com/hillcrest-clearing/quorate/internal/store/wal"

	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// startWriteback excludes checkpoints: the kernel reports a write error only once, and a concurrent sync would miss it.
func (w *writer) startWriteback() error {
	w.manifestMutex.Lock()
	defer w.manifestMutex.Unlock()
	return w.performWrite("write archive", w.archive.records.startWriteback)
}

// isCheckpointOverdue bounds the deliveries that a replay buffers. Large locks lengthen a generation of the log.
func (w *writer) isCheckpointOverdue() bool {
	w.manifestMutex.Lock()
	defer w.manifestMutex.Unlock()
	size, _ := w.archive.records.getSizes()
	return size-w.manifest.archiveSize > maxReplaySize
}

// runCheckpoints does the background writes of the archive and the log, starting in generation.
func (w *writer) runCheckpoints(ctx context.Context, generation uint64) {
	PrepareSpare := func() error {
		return w.performWrite("extend log", func() error { return w.log.PrepareSpare(generation + 1) })
	}
	for err := PrepareSpare(); err == nil; {
		select {
		case <-ctx.Done():
			return
		case <-w.flushRequests:
			if w.isCheckpointOverdue() {
				err = w.writeCheckpoint(nil)
			} else {
				err = w.startWriteback()
			}
		case next := <-w.rotations:
			generation = next.Generation
			if err = w.writeCheckpoint(next); err == nil {
				err = PrepareSpare()
			}
		}
	}
}

// writeCheckpoint makes all visible links durable without the log. If next is not
// nil, it also moves the start of replay to that generation.
func (w *writer) writeCheckpoint(next *wal.Rotation) error {
	w.manifestMutex.Lock()
	defer w.manifestMutex.Unlock()
	return w.performWrite("write checkpoint", func() error {
		covered, err := w.archive.flushMemtable()
		if err != nil {
			return err
		}
		if err := errors.Join(w.archive.records.syncSegments(), w.archive.rows.syncSegments()); err != nil {
			return err
		}
		if next != nil {
			var frameCount uint64
			err := w.archive.directory.overwriteFile(snapshotPrefix, next.Generation%wal.FileCount, func(file io.WriterAt) (err error) {
				frameCount, err = wal.WriteSnapshot(file, w.archive.seed.DeriveSeed(snapshotDomain), next)
				return err
			})
			if err != nil {
				return err
			}
			w.manifest.logStart = logStart{
				generation: next.Generation, snapshotFrameCount: frameCount, firstFrameIndex: next.FirstFrameIndex,
			}
		}
		w.manifest.progress = covered
		wait.SendSignal(w.archive.compactionRequests)
		return w.saveManifest()
	})
}

// saveManifest stores the manifest with the archive's current runs and then added. The caller holds manifestMutex.
func (w *writer) saveManifest(added ...*index.Run) error {
	if err := w.archive.directory.syncEntries(); err != nil {
		return err
	}
	runs, hasUnindexed := w.archive.getRuns()
	w.manifest.serial++
	w.manifest.runs, w.manifest.hasUnindexed = nil, hasUnindexed
	for _, run := range slices.Concat(runs, added) {
		w.manifest.runs = append(w.manifest.runs, run.RunInfo)
	}
	return w.archive.writeManifest(&w.manifest)
}
