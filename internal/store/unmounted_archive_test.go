package store

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// requireNoWriteUntilMount requires that a new store leaves mountPoint empty, and moves its links once volume is there.
func requireNoWriteUntilMount(t *testing.T, fs vfs.FS, retention Retention, mountPoint, volume string) {
	t.Helper()
	requireNoError(t, fs.MkdirAll(mountPoint, 0o700))
	load, store := newWorkload(2), openRetainingStore(t, fs, retention)
	load.commitRandom(t, store, 5)
	if err := store.ArchivePeriods(t.Context(), load.now.Add(10*retention.Period), failFetch); err == nil {
		t.Error("ArchivePeriods succeeds, expected an error about the mount")
	}
	if names, err := fs.List(mountPoint); err != nil || len(names) > 0 {
		t.Fatalf("the mount point has %q and the error %v, expected nothing", names, err)
	}
	requireNoError(t, errors.Join(fs.Remove(mountPoint), fs.Rename(volume, mountPoint)))
	load.archiveEverything(t, store)
	requireIntact(t, store, load.model)
	if names := listTestFiles(t, fs, archivePrefix); len(names) > 0 {
		t.Errorf("local files are %q, expected none after the mount", names)
	}
}

func TestEmptyStoreDoesNotFillMountPoint(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	requireNoError(t, fs.MkdirAll("/volume/archive", 0o700))
	requireNoWriteUntilMount(t, fs, testRetention, "/mount", "/volume")
}

func TestEmptyStoreDoesNotFillMountPointOfFileSystemTable(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	requireNoError(t, errors.Join(fs.MkdirAll("/volume/lost+found", 0o700), fs.MkdirAll("/etc", 0o700)))
	table, err := fs.Create("/etc/fstab", vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = table.Write([]byte("# comment\n\nnas:/quorate\t" + testRetention.Directory + "/ nfs nofail 0 0\n"))
	requireNoError(t, errors.Join(err, table.Close()))
	requireNoWriteUntilMount(t, fs, testRetention, testRetention.Directory, "/volume")
}

func TestStoreOfNextEpochDoesNotFillMountPoint(t *testing.T) {
	t.Parallel()
	load, fs, retention := newWorkload(1), vfs.NewMem(), testRetention
	previous := openRetainingStore(t, fs, retention)
	load.commitAndArchive(t, previous, 3)
	load.archiveEverything(t, previous)
	requireNoError(t, errors.Join(previous.Close(), fs.Rename(retention.Directory, "/volume")))

	retention.HasSubdirectory = new(atomic.Bool)
	requireNoError(t, errors.Join(openRetainingStore(t, fs, retention).Close(), fs.RemoveAll(testDirectory)))
	requireNoWriteUntilMount(t, fs, retention, retention.Directory, "/volume")
}
