package store

import (
	"errors"
	"io"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestMissingArchiveFileIsReportedWithoutARead(t *testing.T) {
	for name, isMoved := range map[string]bool{"moved": true, "truncated": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			load := newWorkload(7)
			fs := createHistory(t, load, 30)
			store, firstFile := openTestStore(t, fs), formatFileName(archivePrefix, 0)
			if isMoved {
				requireNoError(t, fs.Rename(fs.PathJoin(testDirectory, firstFile), fs.PathJoin(testDirectory, "moved")))
			} else {
				writeTestFile(t, fs, firstFile, readTestFile(t, fs, firstFile)[:100])
			}
			if names := store.GetStats().MissingFiles; !slices.Equal(names, []string{firstFile}) {
				t.Errorf("MissingFiles of the open store is %q, expected %s", names, firstFile)
			}
			requireNoError(t, store.Close())

			store = openTestStore(t, fs)
			waitUntil(t, "the lost links are listed for repair", func() bool { return len(store.GetDamage()) > 0 })
			repairUntilIntact(t, store, load.model)
			requireNoError(t, store.Close())
			if stats := openTestStore(t, fs).GetStats(); len(stats.MissingFiles) > 0 || stats.DamageCount > 0 {
				t.Errorf("after the repair, MissingFiles is %q and DamageCount is %d, expected none", stats.MissingFiles, stats.DamageCount)
			}
		})
	}
}

// remountableFS refuses locks and writes while isReadOnly is true.
type remountableFS struct {
	vfs.FS
	isReadOnly atomic.Bool
}

func (fs *remountableFS) Lock(name string) (io.Closer, error) {
	if fs.isReadOnly.Load() {
		return nil, syscall.EROFS
	}
	return fs.FS.Lock(name)
}

func TestReadOnlyFileSystemServesReadsUntilRemount(t *testing.T) {
	load, fs := newWorkload(7), &remountableFS{}
	fs.FS = errorfs.Wrap(createHistory(t, load, 30), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if fs.isReadOnly.Load() && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && operation.Kind != errorfs.OpFileClose {
			return syscall.EROFS
		}
		return nil
	}))
	fs.isReadOnly.Store(true)
	store := openTestStore(t, fs)
	if _, err := store.Recover(); !errors.Is(err, syscall.EROFS) || !errors.Is(store.GetStats().WriteError, syscall.EROFS) {
		t.Errorf("Recover fails with %v, and WriteError is %v, expected EROFS", err, store.GetStats().WriteError)
	}
	requireNoError(t, checkReads(t, store, load.model))

	fs.isReadOnly.Store(false)
	_, err := store.Recover()
	requireNoError(t, err)
	if _, err := openStore(newTestOptions(fs), smallTuning); err == nil {
		t.Error("a second store opens the directory, expected the first to hold the lock")
	}
	load.commitRandom(t, store, 5)
	requireNoError(t, checkReads(t, store, load.model))
}
