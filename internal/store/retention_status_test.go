package store

import (
	"context"
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func TestFailureOfTheDirectoryEndsBeforeItsBacklogIsCopied(t *testing.T) {
	t.Parallel()
	var observed atomic.Pointer[Store]
	var hasRecovered atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isCopy := operation.Kind == errorfs.OpCreate && strings.HasPrefix(operation.Path, testRetention.Directory)
		if store := observed.Load(); store != nil && isCopy && *store.retention.failure.Load() == nil {
			hasRecovered.Store(true)
		}
		return nil
	}))
	load, store := newWorkload(27), openRetainingStore(t, fs, testRetention)
	requireNoError(t, fs.Rename(testRetention.Directory, "/volume"))
	for range 10 {
		load.commitRandom(t, store, 4)
	}
	if err := store.ArchivePeriods(t.Context(), load.now.Add(time.Minute), failFetch); err == nil {
		t.Fatal("ArchivePeriods succeeds, expected a failure without the mount")
	}
	requireNoError(t, fs.Rename("/volume", testRetention.Directory))
	observed.Store(store)
	requireNoError(t, store.ArchivePeriods(t.Context(), load.now.Add(time.Minute), failFetch))
	if !hasRecovered.Load() {
		t.Error("the failure is reported until the last file is copied, expected that the first file ends it")
	}
}

func TestStatsReportARevisionThatDoesNotFitTheDirectory(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	store, load := writeUnsplitFile(t, &partFailingFS{FS: vfs.NewMem(), isFailing: &isFailing})
	isFailing.Store(true)
	keepLinks := func(_ context.Context, links []evidence.Delivery) ([]evidence.Delivery, bool) { return links, true }
	for hasAdvanced := true; hasAdvanced; {
		hasAdvanced, _ = store.ReviewReleases(t.Context(), keepLinks) // The node only logs its error.
	}
	load.archiveEverything(t, store)
	if err := store.GetStats().RetentionError; !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("RetentionError is %v, expected ENOSPC", err)
	}
	isFailing.Store(false)
	reviewAllReleases(t, store, store)
	requireNoError(t, store.GetStats().RetentionError)
}
