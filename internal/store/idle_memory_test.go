package store

import (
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

func measureBuffer(file *appendFile) int {
	file.bufferMutex.Lock()
	defer file.bufferMutex.Unlock()
	return cap(file.buffer)
}
