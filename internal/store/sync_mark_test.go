package store

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// killProcess returns what the page cache holds.
func killProcess(fs *vfs.MemFS, load *workload) *vfs.MemFS {
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: load.random})
}

func TestDamagedLastLogFrameIsReported(t *testing.T) {
	t.Parallel()
	for _, isClosed := range []bool{false, true} {
		fs, load := vfs.NewCrashableMem(), newWorkload(3)
		store := openTestStore(t, fs)
		number, _, _ := store.writer.Load().log.GetPosition()
		load.commitWrites(t, store, load.generateCommit(false))
		image := killProcess(fs, load)
		if isClosed {
			requireNoError(t, store.Close())
			image = fs.CrashClone(vfs.CrashCloneCfg{})
		}
		exceedParity(t, image, formatFileName(logPrefix, number))
		for _, expectedCount := range []uint64{1, 0} {
			store = openTestStore(t, image)
			if count := store.GetStats().DamageCount; count != expectedCount {
				t.Errorf("DamageCount is %d with isClosed %t, expected %d", count, isClosed, expectedCount)
			}
			requireNoError(t, store.Close())
		}
	}
}

func TestUnsyncedLastLogFrameIsServedOnlyOnceItIsDurable(t *testing.T) {
	t.Parallel()
	var failsSync, isFull atomic.Bool
	injector := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		} else if failsSync.Load() && isSync(operation) && strings.Contains(operation.Path, logPrefix) {
			return syscall.EIO
		}
		return nil
	})
	fs, load := vfs.NewCrashableMem(), newWorkload(3)
	store := openTestStore(t, errorfs.Wrap(fs, injector))
	for range 2 {
		load.commitWrites(t, store, load.generateCommit(false))
	}
	waitUntil(t, "the background writes end", store.writer.Load().log.IsSpareReady)
	end, err := store.NewStream(StreamOptions{FromNow: true})
	requireNoError(t, err)
	killed, withoutPower, writes := killProcess(fs, load), fs.CrashClone(vfs.CrashCloneCfg{}), load.generateCommit(false)
	failsSync.Store(true)
	if err := store.Commit(writes); !errors.Is(err, syscall.EIO) {
		t.Fatalf("error is %v, expected EIO", err)
	}
	unsynced := killProcess(fs, load)
	failsSync.Store(false)

	for image, recovered := range map[*vfs.MemFS]model{killed: load.model, unsynced: load.model.applyCommit(writes)} {
		isFull.Store(true)
		store = openTestStore(t, errorfs.Wrap(image, injector))
		if _, err := store.Recover(); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("error is %v, expected ENOSPC", err)
		}
		requireIntact(t, store, load.model)
		isFull.Store(false)
		requireIntact(t, store, recoverModel(t, store, recovered))
	}

	// A power loss can also hide a frame that was synced. Its cursors then wait for it.
	isFull.Store(true)
	store = openTestStore(t, errorfs.Wrap(withoutPower, injector))
	if _, err := readStream(store, StreamOptions{Cursor: end.GetCursor().String()}); !errors.Is(err, ErrDamaged) {
		t.Errorf("error is %v, expected ErrDamaged", err)
	}
	isFull.Store(false)
	recoverModel(t, store, load.model)
	_, err = readStream(store, StreamOptions{Cursor: end.GetCursor().String()})
	requireNoError(t, err)
}

// The disk becomes full between the sync of a frame and the write of its mark.
func TestConfirmedFrameIsServedAfterARestartOnAFullDisk(t *testing.T) {
	t.Parallel()
	var failsMark, isFull atomic.Bool
	injector := errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isMark := strings.Contains(operation.Path, syncMarkPrefix)
		if operation.Kind == errorfs.OpFileWriteAt && (isFull.Load() || failsMark.Load() && isMark) {
			isFull.Store(true)
			return syscall.ENOSPC
		}
		return nil
	})
	fs, load := vfs.NewCrashableMem(), newWorkload(3)
	store := openTestStore(t, errorfs.Wrap(fs, injector))
	for range 2 {
		load.commitWrites(t, store, load.generateCommit(false))
	}
	waitUntil(t, "the background writes end", store.writer.Load().log.IsSpareReady)
	failsMark.Store(true)
	writes, confirmed := load.generateCommit(false), load.model
	_ = store.CommitAndNotify(writes, func() { confirmed = load.model.applyCommit(writes) }) // Only the notification confirms.
	if !isFull.Load() {
		t.Fatal("the commit wrote no sync mark")
	}
	image := killProcess(fs, load)
	store = openTestStore(t, errorfs.Wrap(image, injector))
	requireIntact(t, store, confirmed)
}
