package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestStoreStaysIntactAfterItReleasesItsBuffers(t *testing.T) {
	t.Parallel()
	load, fs := newWorkload(1), vfs.NewCrashableMem()
	store := openTestStore(t, fs)
	for range 5 {
		load.commitRandom(t, store, 3)
		store.ReleaseBuffers()
		a := store.archive
		if size := a.getMemtableCount() + len(a.encoder.shared) + measureBuffer(a.records) + measureBuffer(a.rows); size != 0 {
			t.Fatalf("the archive retains %d entries and bytes, expected 0", size)
		}
	}
	load.commitRandom(t, store, 2)
	waitUntil(t, "the background writes end", store.writer.Load().log.IsSpareReady)
	restarted := openTestStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	requireIntact(t, restarted, recoverModel(t, restarted, load.model))
}

func TestStoreReleasesTheFiltersOfItsRuns(t *testing.T) {
	t.Parallel()
	load, store := newWorkload(1), openTestStore(t, vfs.NewMem())
	load.commitWrites(t, store, []Write{{Deliveries: load.generateDeliveries(load.model.computeHeads())}})
	store.ReleaseBuffers()
	store.archive.mutex.Lock()
	runs := slices.Clone(store.archive.runs)
	store.archive.mutex.Unlock()
	if len(runs) != 1 {
		t.Fatalf("the index has %d runs, expected 1", len(runs))
	}
	if size := runs[0].ReleaseFilter(); size != 0 {
		t.Errorf("the run retains a filter of %d bytes, expected 0", size)
	}
	requireIntact(t, store, load.model)
}

func measureBuffer(file *appendFile) int {
	file.bufferMutex.Lock()
	defer file.bufferMutex.Unlock()
	return cap(file.buffer)
}
