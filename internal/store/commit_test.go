package store

import (
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestReadAfterSyncNotificationSeesTheCommit(t *testing.T) {
	t.Parallel()
	store, load := openTestStore(t, vfs.NewMem()), newWorkload(1)
	for range 20 {
		writes, notificationCount := load.generateCommit(false), 0
		load.model = load.model.applyCommit(writes)
		requireNoError(t, store.CommitAndNotify(writes, func() {
			notificationCount++
			requireIntact(t, store, load.model)
		}))
		if notificationCount != 1 {
			t.Fatalf("onSync was called %d times, expected 1", notificationCount)
		}
		requireIntact(t, store, load.model)
	}
}

// The test holds the archive's mutex, as a slow search does.
func TestCommitAndNextSyncDoNotWaitForTheArchive(t *testing.T) {
	t.Parallel()
	fs, load := vfs.NewCrashableMem(), newWorkload(1)
	store := openTestStore(t, fs)
	load.commitRandom(t, store, 1)
	var image *vfs.MemFS
	store.archive.mutex.RLock()
	for _, onSync := range []func(){func() {}, func() {
		image = fs.CrashClone(vfs.CrashCloneCfg{})
		store.archive.mutex.RUnlock()
	}} {
		writes := load.generateCommit(false)
		load.model = load.model.applyCommit(writes)
		requireNoError(t, store.CommitAndNotify(writes, onSync))
		clear(writes[len(writes)-1].Deliveries) // The store must not keep the caller's slices.
	}
	requireIntact(t, store, load.model)
	recovered := openTestStore(t, image)
	requireIntact(t, recovered, recoverModel(t, recovered, load.model))
}

func TestFailedCommitDoesNotNotify(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	store := openTestStore(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileSyncData {
			return errorfs.ErrInjected
		}
		return nil
	})))
	isFailing.Store(true)
	err := store.CommitAndNotify(newWorkload(1).generateCommit(false), func() { t.Error("onSync was called after a failed sync") })
	requireErrorText(t, err, errorfs.ErrInjected.Error())
}
