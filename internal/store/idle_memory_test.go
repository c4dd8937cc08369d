package store

import (
	"cmp"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/disk"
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

func TestStoreFreesTheUnusedBlocksOfItsLog(t *testing.T) {
	t.Parallel()
	const maxLogBytes = 1 << 20
	load, options := newWorkload(1), newTestOptions(nil)
	options.FS, options.Directory = disk.OS, t.TempDir()
	var lineage uint64
	// A restart starts a generation without a frame. The last one checks the commits that follow a release.
	for _, commitCount := range []int{3, 0, 0, 2, 0} {
		store, err := Open(options)
		requireNoError(t, err)
		t.Cleanup(func() { store.Close() })
		requireIntact(t, store, recoverModel(t, store, load.model))
		if lineage = cmp.Or(lineage, store.GetVersion().Lineage); store.GetVersion().Lineage != lineage {
			t.Fatal("the lineage has changed, as after a loss of commits")
		}
		load.commitWithoutSnapshots(t, store, commitCount)
		waitUntil(t, "the spare file is prepared", store.writer.Load().log.IsSpareReady)
		store.ReleaseBuffers()
		if size := store.GetStats().LogBytes; size > maxLogBytes {
			t.Fatalf("the log takes %d bytes, expected at most %d", size, maxLogBytes)
		}
		load.commitWithoutSnapshots(t, store, commitCount)
		requireNoError(t, store.Close())
	}
}
