package store

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/store/index"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// runCompactions merges runs, rebuilds a damaged index, and continues the migration. No other goroutine removes runs.
func (w *writer) runCompactions(ctx context.Context) {
	const retryDelay = time.Second
	var retry <-chan time.Time
	lastMessage := ""
	for w.getFailure() == nil {
		select {
		case <-ctx.Done():
			return
		case <-w.archive.compactionRequests:
		case <-retry:
		}
		// A failure here does not stop commits.
		err := w.compactIndex(ctx)
		w.hasMergeFailed.Store(err != nil)
		if !w.archive.damage.isIndexDamaged.Load() {
			err = errors.Join(err, w.continueMigration(ctx), w.updateSearchIndex(ctx))
		}
		if err == nil || ctx.Err() != nil {
			lastMessage = ""
			continue
		}
		if retry = time.After(retryDelay); err.Error() != lastMessage {
			lastMessage = err.Error()
			w.archive.logger.Warn("index maintenance failed and will be retried", "error", err)
		}
	}
}

func (w *writer) compactIndex(ctx context.Context) error {
	if !w.archive.damage.isIndexDamaged.Load() {
		return w.mergeNewestRuns(ctx)
	}
	if err := w.archive.checkPeriodFiles(w.archive.progress.base.linkCount); err != nil {
		_ = w.mergeNewestRuns(ctx) // It keeps the runs few while the rebuild waits, unless it meets the damage.
		return err
	}
	if err := w.rebuildIndex(ctx); err != nil {
		return err
	}
	return w.mergeNewestRuns(ctx)
}

func (w *writer) mergeNewestRuns(ctx context.Context) error {
	runs, hasUnindexed := w.archive.getRuns()
	start := index.FindMergeStart(runs)
	if start == len(runs)-1 {
		return nil
	}
	merged, err := w.archive.mergeRuns(ctx, runs[start:])
	if err != nil {
		return err
	}
	return w.installRuns(runChange{start: start, replaced: runs[start:], created: []*index.Run{merged}, hasUnindexed: hasUnindexed})
}

// waitForMerges returns once the runs are few, no merge can reduce them, or a recovery has replaced w.
// Each run takes memory and a file descriptor.
func (w *writer) waitForMerges(ctx context.Context, isCurrent func() bool) {
	const maxRunCount, pollInterval = 32, 50 * time.Millisecond
	wait.ForCondition(ctx, pollInterval, func() bool {
		runs, _ := w.archive.getRuns()
		return len(runs) <= maxRunCount || index.FindMergeStart(runs) == len(runs)-1 ||
			w.hasMergeFailed.Load() || w.getFailure() != nil || !isCurrent()
	})
}

// installRuns applies change durably, and deletes the replaced runs.
func (w *writer) installRuns(change runChange) error {
	w.manifestMutex.Lock()
	w.archive.replaceRuns(change)
	err := w.performWrite("replace index runs", func() error { return w.saveManifest() })
	w.manifestMutex.Unlock()
	if err == nil {
		return w.archive.runFiles.DeleteRuns(change.replaced...)
	}
	for _, run := range change.replaced { // A copy of the manifest may still name the files.
		err = errors.Join(err, run.Close())
	}
	return err
}

// deleteUnlistedRuns removes the output of interrupted checkpoints and merges.
func (w *writer) deleteUnlistedRuns() error {
	directory := w.archive.directory
	names, err := directory.listFiles(runPrefix)
	runs, _ := w.archive.getRuns()
	for _, name := range names {
		if !slices.ContainsFunc(runs, func(run *index.Run) bool { return formatFileName(runPrefix, run.Number) == name }) {
			err = errors.Join(err, directory.fs.Remove(directory.getPath(name)))
		}
	}
	return err
}
