package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/store/index"
)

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
	start := index.FindMergeStart(runs)
	if start == len(runs)-1 {
		return nil
	}
	merged, err := w.archive.mergeRuns(ctx, runs[start:])
	if err != nil {
		return err
	}
	return w.installRuns(start, runs[start:], []*index.Run{merged}, hasUnindexed)
}

// installRuns substitutes created for replaced, which the index has from start on.
func (w *writer) installRuns(start int, replaced, created []*index.Run, hasUnindexed bool) error {
	w.manifestMutex.Lock()
	w.archive.replaceRuns(start, start+len(replaced), created, hasUnindexed)
	err := w.performWrite("replace index runs", w.saveManifest)
	w.manifestMutex.Unlock()
	if err == nil {
		return w.archive.runFiles.DeleteRuns(replaced...)
	}
	for _, run := range replaced { // A copy of the manifest may still name the files.
		err = errors.Join(err, run.Close())
	}
	return err
}

// deleteUnlistedRuns removes the output of interrupted checkpoints and merges.
func (w *writer) deleteUnlistedRuns() error {
	directory := w.archive.directory
	names, err := directory.listFiles(runPrefix)
	for _, name := range names {
		if !slices.ContainsFunc(w.manifest.runs, func(run index.RunInfo) bool { return formatFileName(runPrefix, run.Number) == name }) {
			err = errors.Join(err, directory.fs.Remove(directory.getPath(name)))
		}
	}
	return err
}
