package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"
)

// writer does all disk writes from one recovery to the next. After its first failed
// write it does no other, since the kernel may have dropped any unsynced page.
type writer struct {
	archive *archive
	log     *writeAheadLog
	failure atomic.Pointer[error]

	offloaded offloadFiles

	// manifestMutex serializes checkpoints, and guards manifest.
	manifestMutex sync.Mutex
	manifest      manifest
	// rowMutex serializes rebuilds and repairs, which overwrite rows.
	rowMutex sync.Mutex

	// flushThreshold is random, so that the nodes of one machine do not all write at once.
	flushThreshold int
	flushRequests  chan struct{}
	// rotations never blocks, since a rotation needs the previous one's checkpoint.
	rotations  chan *rotation
	cancel     context.CancelFunc
	background sync.WaitGroup
}

// startWriter makes the replayed state durable in a new checkpoint, so that
// nothing depends on a write that only the page cache holds.
func startWriter(archive *archive, loaded manifest, start *rotation) (*writer, error) {
	w := &writer{archive: archive, manifest: loaded, flushRequests: make(chan struct{}, 1), rotations: make(chan *rotation, 1)}
	// The loaded manifest may be unsynced. The checkpoint overwrites files that its predecessor names.
	if err := archive.writeManifest(&loaded); err != nil {
		return nil, err
	}
	if err := archive.directory.syncEntries(); err != nil {
		return nil, err
	}
	if err := w.deleteUnlistedRuns(); err != nil {
		return nil, err
	}
	if err := w.writeCheckpoint(start); err != nil {
		return nil, err
	}
	w.offloaded.offloadIndex = start.offloaded
	log, err := archive.openLog(archive.seed, start, newLogEncoder(w.offloaded.locations))
	if err != nil {
		return nil, fmt.Errorf("open write-ahead log: %w", err)
	}
	ctx, cancel := context.WithCancel(context.Background())
	w.log, w.cancel = log, cancel
	generation := start.generation // The goroutine must not retain start.locks.
	w.background.Go(func() { w.runCheckpoints(ctx, generation) })
	w.background.Go(func() { w.runCompactions(ctx) })
	return w, nil
}

// deleteUnlistedRuns removes the output of interrupted checkpoints and merges.
func (w *writer) deleteUnlistedRuns() error {
	directory := w.archive.directory
	names, err := directory.listFiles(runPrefix)
	for _, name := range names {
		if !slices.ContainsFunc(w.manifest.runs, func(run runInfo) bool { return formatFileName(runPrefix, run.number) == name }) {
			err = errors.Join(err, directory.fs.Remove(directory.getPath(name)))
		}
	}
	return err
}

// getFailure returns the first failed write's error, or nil.
func (w *writer) getFailure() error {
	if failure := w.failure.Load(); failure != nil {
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

// commitWrites makes writes durable, then visible.
func (w *writer) commitWrites(writes []Write) error {
	_, bufferSize := w.archive.records.getSizes()
	if bufferSize >= w.archive.tuning.maxBufferSize {
		if err := w.performWrite("write archive", w.archive.records.flushBuffer); err != nil {
			return err
		}
	} else if bufferSize >= w.flushThreshold {
		w.flushThreshold = w.archive.tuning.flushSize/2 + rand.IntN(w.archive.tuning.flushSize)
		notify(w.flushRequests)
	}
	for _, write := range writes {
		if len(write.Offloaded) == 0 {
			continue
		}
		if err := w.performWrite("offload locks", func() error { return w.offloadLinks(write.Offloaded) }); err != nil {
			return err
		}
	}
	if err := w.performWrite("write log", func() error { return w.log.commitFrame(writes) }); err != nil {
		return err
	}
	for _, write := range writes {
		if len(write.Deliveries) > 0 {
			w.archive.appendDeliveries(write.Deliveries)
		}
	}
	if w.archive.getMemtableCount() >= w.archive.tuning.maxMemtableCount {
		w.log.isFull.Store(true)
	}
	if next := w.log.rotateFiles(writes); next != nil {
		next.offloaded = w.offloaded.retainLinks(next.locks.Links)
		w.rotations <- next
	}
	return nil
}

// startWriteback excludes checkpoints: the kernel reports a write error only once, and a concurrent sync would miss it.
func (w *writer) startWriteback() error {
	w.manifestMutex.Lock()
	defer w.manifestMutex.Unlock()
	return w.performWrite("write archive", w.archive.records.startWriteback)
}

// runCheckpoints does the background writes of the archive and the log, starting in generation.
func (w *writer) runCheckpoints(ctx context.Context, generation uint64) {
	prepareSpare := func() error {
		return w.performWrite("extend log", func() error { return w.log.prepareSpare(generation + 1) })
	}
	for err := prepareSpare(); err == nil; {
		select {
		case <-ctx.Done():
			return
		case <-w.flushRequests:
			err = w.startWriteback()
		case next := <-w.rotations:
			generation = next.generation
			if err = w.writeCheckpoint(next); err == nil {
				err = prepareSpare()
			}
		}
	}
}

// writeCheckpoint makes all visible links durable without the log. If next is not
// nil, it also moves the start of replay to that generation.
func (w *writer) writeCheckpoint(next *rotation) error {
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
			frameCount, err := w.archive.writeSnapshot(w.archive.seed, next)
			if err != nil {
				return err
			}
			w.manifest.logStart = logStart{generation: next.generation, snapshotFrameCount: frameCount, firstFrameIndex: next.firstFrameIndex}
		}
		w.manifest.progress = covered
		notify(w.archive.compactionRequests)
		if err := w.saveManifest(); err != nil || next == nil {
			return err
		}
		return w.deleteUnusedOffloadFiles(next.offloaded)
	})
}

// saveManifest stores the manifest with the archive's current runs. The caller holds manifestMutex.
func (w *writer) saveManifest() error {
	if err := w.archive.directory.syncEntries(); err != nil {
		return err
	}
	runs, hasUnindexed := w.archive.getRuns()
	w.manifest.serial++
	w.manifest.runs, w.manifest.hasUnindexed = nil, hasUnindexed
	for _, run := range runs {
		w.manifest.runs = append(w.manifest.runs, run.runInfo)
	}
	return w.archive.writeManifest(&w.manifest)
}

// runCompactions merges runs, and rebuilds a damaged index. No other goroutine removes runs.
func (w *writer) runCompactions(ctx context.Context) {
	const retryDelay = time.Second
	var retry <-chan time.Time
	for w.getFailure() == nil {
		select {
		case <-ctx.Done():
			return
		case <-w.archive.compactionRequests:
		case <-retry:
		}
		// The old runs stay valid, so a failure here does not stop commits.
		if err := w.compactIndex(ctx); err != nil && ctx.Err() == nil {
			w.archive.logger.Warn("index maintenance failed and will be retried", "error", err)
			retry = time.After(retryDelay)
		}
	}
}

func (w *writer) compactIndex(ctx context.Context) error {
	if w.archive.damage.isIndexDamaged.Load() {
		if err := w.rebuildIndex(ctx); err != nil {
			return err
		}
	}
	runs, hasUnindexed := w.archive.getRuns()
	start := findMergeStart(runs)
	if start == len(runs)-1 {
		return nil
	}
	merged, err := w.archive.mergeRuns(ctx, runs[start:])
	if err != nil {
		return err
	}
	return w.installRuns(start, runs[start:], []*run{merged}, hasUnindexed)
}

// installRuns substitutes created for replaced, which the index has from start on.
func (w *writer) installRuns(start int, replaced, created []*run, hasUnindexed bool) error {
	w.manifestMutex.Lock()
	w.archive.replaceRuns(start, start+len(replaced), created, hasUnindexed)
	err := w.performWrite("replace index runs", w.saveManifest)
	w.manifestMutex.Unlock()
	if err == nil {
		return w.archive.deleteRuns(replaced...)
	}
	for _, run := range replaced { // A copy of the manifest may still name the files.
		err = errors.Join(err, run.close())
	}
	return err
}

// stopWriting ends the background work and closes the log.
func (w *writer) stopWriting() error {
	w.cancel()
	w.background.Wait()
	return w.log.close()
}
