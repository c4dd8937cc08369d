package store

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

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
