package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/store/wal"

	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// writer does all disk writes from one recovery to the next. After its first failed
// write it does no other, since the kernel may have dropped any unsynced page.
type writer struct {
	archive  *archive
	log      *wal.Log
	syncMark disk.File
	failure  atomic.Pointer[error]

	// heads includes the commits that the archive has yet to append. commitMutex guards it.
	heads []evidence.Head
	// readyLocks are the Locks.Links of the recovery. Every snapshot keeps them.
	readyLocks []*evidence.Link
	// isIndexFull is true from an append that fills the memtable until the next rotation of the log.
	isIndexFull atomic.Bool
	// hasMergeFailed is true while runCompactions repeats a failed step.
	hasMergeFailed atomic.Bool

	// manifestMutex serializes checkpoints, and guards manifest.
	manifestMutex sync.Mutex
	manifest      manifest
	// rowMutex serializes rebuilds and repairs, which overwrite rows.
	rowMutex sync.Mutex

	// flushThreshold is random, so that the nodes of one machine do not all write at once.
	flushThreshold int
	flushRequests  chan struct{}
	// rotations never blocks, since a rotation needs the previous one's checkpoint.
	rotations  chan *wal.Rotation
	cancel     context.CancelFunc
	background sync.WaitGroup
}

// replayResult is the start of the generation after a replay.
type replayResult struct {
	*wal.Rotation
	// mayHaveUnsyncedLinks is true if the replay took links from a last frame above the sync mark.
	mayHaveUnsyncedLinks bool
	// hasLostWrites is true if the replay lacked a synced frame or an offloaded link.
	hasLostWrites bool
}

// startWriter makes the replayed state durable in a new checkpoint, so that
// nothing depends on a write that only the page cache holds.
func startWriter(archive *archive, loaded manifest, start *replayResult) (*writer, error) {
	w := &writer{archive: archive, manifest: loaded, flushRequests: make(chan struct{}, 1), rotations: make(chan *wal.Rotation, 1)}
	short := archive.findShortFiles()
	if len(short) > 0 { // Once they are padded, only the manifest shows that a rebuild is due.
		loaded.hasUnindexed = true
		archive.requireRebuild()
	}
	// The loaded manifest may be unsynced. The checkpoint overwrites files that its predecessor names.
	if err := archive.writeManifest(&loaded); err != nil {
		return nil, err
	}
	if err := archive.directory.syncEntries(); err != nil {
		return nil, err
	}
	archive.isProvisional.Store(false)
	if err := padShortFiles(short); err != nil {
		return nil, err
	}
	if err := w.deleteUnlistedRuns(); err != nil {
		return nil, err
	}
	if err := w.writeCheckpoint(start.Rotation); err != nil {
		return nil, err
	}
	if err := w.deleteOffloadFiles(); err != nil {
		return nil, err
	}
	w.heads, w.readyLocks = archive.getProgress().heads, slices.Clone(start.Locks.Links)
	var err error
	if w.syncMark, err = archive.directory.openFile(syncMarkPrefix, 0); err != nil {
		return nil, fmt.Errorf("open sync mark: %w", err)
	}
	log, err := wal.Open(func(number uint64) (disk.File, error) { return archive.directory.openFile(logPrefix, number) },
		archive.seed.DeriveSeed(logDomain), wal.Sizes{Min: archive.tuning.minLogSize, Max: archive.tuning.maxLogSize},
		start.Rotation)
	if err == nil {
		if err = archive.directory.syncEntries(); err != nil {
			err = errors.Join(err, log.Close())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open write-ahead log: %w", errors.Join(err, w.syncMark.Close()))
	}
	ctx, cancel := context.WithCancel(context.Background())
	w.log, w.cancel, w.manifest.hasSyncMark = log, cancel, true
	archive.writer.Store(w)
	generation := start.Generation // The goroutine must not retain start.Locks.
	w.background.Go(func() { w.runCheckpoints(ctx, generation) })
	w.background.Go(func() { w.runCompactions(ctx) })
	return w, nil
}

// getFailure returns the first failed write's error, or nil.
func (w *writer) getFailure() error {
	if failure := cmp.Or(w.failure.Load(), w.archive.loadFailure.Load()); failure != nil {
		return *failure
	}
	return nil
}

// performWrite calls write unless the writer has failed, and records its failure.
func (w *writer) performWrite(operation string, write func() error) error {
	if err := w.getFailure(); err != nil {
		return err
	}
	if err := write(); err != nil {
		failure := fmt.Errorf("%s in %s: %w", operation, w.archive.directory.path, err)
		w.failure.CompareAndSwap(nil, &failure) // Commit or Recover returns it, and their caller logs it.
		return failure
	}
	return nil
}

// addReadyLocks returns writes with w.readyLocks in each snapshot. It does not modify writes.
func (w *writer) addReadyLocks(writes []Write) []Write {
	if len(w.readyLocks) == 0 {
		return writes
	}
	writes = slices.Clone(writes)
	for index := range writes {
		if writes[index].IsSnapshot {
			writes[index].Links = w.readyLocks
		}
	}
	return writes
}

// logWrites makes writes durable.
func (w *writer) logWrites(writes []Write) error {
	_, bufferSize := w.archive.records.getSizes()
	if bufferSize >= w.archive.tuning.maxBufferSize {
		if err := w.performWrite("write archive", w.archive.records.flushBuffer); err != nil {
			return err
		}
	} else if bufferSize >= w.flushThreshold {
		w.flushThreshold = w.archive.tuning.flushSize/2 + rand.IntN(w.archive.tuning.flushSize)
		wait.SendSignal(w.flushRequests)
	}
	return w.performWrite("write log", func() error { return w.log.CommitFrame(writes) })
}

// stopWriting ends the background work and closes the log.
func (w *writer) stopWriting() error {
	w.cancel()
	w.background.Wait()
	return errors.Join(w.log.Close(), w.syncMark.Close())
}
