package store

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// The operator puts the files back while the store waits for a link that no peer has.
func TestRefillKeepsAFileThatHasReturnedMeanwhile(t *testing.T) {
	t.Parallel()
	load, fs, store := openMovedHistory(t)
	paths, first := listPeriodFiles(fs), findPeriodFile(t, store, 0)
	for _, path := range paths {
		requireNoError(t, fs.Rename(path, "/"+fs.PathBase(path)))
	}
	returnFiles := sync.OnceFunc(func() {
		for _, path := range paths {
			requireNoError(t, fs.Rename("/"+fs.PathBase(path), path))
		}
	})
	lossyFetch, _ := load.newLossyFetch(periodfile.Span{First: first.End - 1, End: first.End})
	fetch := func(ctx context.Context, heights []uint64) ([]evidence.Delivery, error) {
		links, err := lossyFetch(ctx, heights)
		if err != nil {
			returnFiles()
		}
		return links, err
	}
	if err := store.ArchivePeriods(t.Context(), load.now, fetch); !errors.Is(err, errNotSupplied) {
		t.Fatalf("error is %v, expected %v", err, errNotSupplied)
	}
	requireNoError(t, store.ArchivePeriods(t.Context(), load.now, fetch))
	for ordinal := range load.model.deliveries {
		requireNoError(t, readMovedLink(store, uint64(ordinal)))
	}
	if !store.HasAllLinks() {
		t.Error("HasAllLinks is false, expected that the returned files have all links")
	}
}

// The missing file returns after the search has listed the others, when it opens the next one.
func TestSearchDoesNotEndWithoutAFileThatHasReturned(t *testing.T) {
	t.Parallel()
	load, fs, retention := newWorkload(1), vfs.NewMem(), testRetention
	retention.LocalDuration = 0
	store := openRetainingStore(t, fs, retention)
	load.commitAndArchive(t, store, 10)
	load.archiveEverything(t, store)
	requireNoError(t, errors.Join(store.writer.Load().writeCheckpoint(nil), store.Close()))
	truncateFiles(t, fs, listTestFiles(t, fs, archivePrefix)...)
	paths := listPeriodFiles(fs)
	requireNoError(t, fs.Rename(paths[1], "/moved"))
	var isReturnPending atomic.Bool
	store = openRetainingStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Path == paths[2] && operation.Kind == errorfs.OpOpen && isReturnPending.Swap(false) {
			return fs.Rename("/moved", paths[1])
		}
		return nil
	})), retention)
	listAllDamage(t, store, load.model.deliveries)
	isReturnPending.Store(true)
	if hasSearched, err := store.RepairFromFiles(t.Context()); isReturnPending.Load() || err == nil && !hasSearched {
		t.Fatalf("the search has ended with %v and the damage %v, expected no final result after the return", err, store.ListDamage())
	}
	requireRepairFromFiles(t, store, load)
}
