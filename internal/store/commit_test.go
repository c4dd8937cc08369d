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
		writes, previousCount, notificationCount := load.generateCommit(false), store.archive.getLinkCount(), 0
		load.model = load.model.applyCommit(writes)
		requireNoError(t, store.CommitAndNotify(writes, func() {
			if notificationCount++; store.archive.getLinkCount() != previousCount {
				t.Error("the archive grew before onSync, expected it to wait for the first read")
			}
			requireIntact(t, store, load.model)
		}))
		if notificationCount != 1 {
			t.Fatalf("onSync was called %d times, expected 1", notificationCount)
		}
		requireIntact(t, store, load.model)
	}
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
