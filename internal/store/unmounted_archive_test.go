package store

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

const mountTablePath = "/proc/self/mountinfo"

// formatMountTable returns a table with the directory root of a device at /, and its directory source at mountPoint.
func formatMountTable(root, source, mountPoint string) string {
	return fmt.Sprintf("2 1 8:1 %s / rw - ext4 /dev/sda1 rw\n3 2 8:1 %s %s rw - ext4 /dev/sda1 rw\n", root, source, mountPoint)
}

func writeSystemFile(t *testing.T, fs vfs.FS, path, content string) {
	t.Helper()
	requireNoError(t, fs.MkdirAll(fs.PathDir(path), 0o700))
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.Write([]byte(content))
	requireNoError(t, errors.Join(err, file.Close()))
}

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
	if _, err := fs.Stat("/etc/fstab"); err == nil {
		writeSystemFile(t, fs, mountTablePath, formatMountTable("/", volume, mountPoint))
	}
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

// checkMountPointStaysUnused returns an error if a new store moves links to archive_dir. files has the content of each path.
func checkMountPointStaysUnused(t *testing.T, files map[string]string) error {
	t.Helper()
	fs := vfs.NewMem()
	requireNoError(t, fs.MkdirAll(testRetention.Directory, 0o700))
	for path, content := range files {
		writeSystemFile(t, fs, path, content)
	}
	load, store := newWorkload(2), openRetainingStore(t, fs, testRetention)
	load.commitRandom(t, store, 5)
	err := store.ArchivePeriods(t.Context(), load.now.Add(10*testRetention.Period), failFetch)
	if paths := listPeriodFiles(fs); err == nil || len(paths) > 0 {
		return fmt.Errorf("ArchivePeriods has written %d files, expected none and an error about the mount", len(paths))
	}
	return nil
}

func TestFilesInAMountPointDoNotHideThatItIsUnused(t *testing.T) {
	t.Parallel()
	for _, mountPoint := range []string{"/mount", testRetention.Directory} {
		entry := "/data/volume " + mountPoint + " none bind 0 0\n"
		files := map[string]string{"/etc/fstab": entry, testRetention.Directory + "/NOT_MOUNTED": ""}
		requireNoError(t, checkMountPointStaysUnused(t, files))
		if files[mountTablePath] = formatMountTable("/", "/data/volume", mountPoint); checkMountPointStaysUnused(t, files) == nil {
			t.Errorf("the store refuses the bind mount at %s, expected that it writes there", mountPoint)
		}
	}
}

func TestBindMountOntoItselfDoesNotHideAnUnusedMountPoint(t *testing.T) {
	t.Parallel()
	for _, mountPoint := range []string{"/mount", testRetention.Directory} {
		for _, root := range []string{"/", "/subvolume"} {
			requireNoError(t, checkMountPointStaysUnused(t, map[string]string{
				"/etc/fstab":   "nas:/quorate " + mountPoint + " nfs nofail 0 0\n",
				mountTablePath: formatMountTable(root, filepath.Join(root, testRetention.Directory), testRetention.Directory),
			}))
		}
	}
}

func TestEmptyStoreDoesNotFillMountPointOfAMountUnit(t *testing.T) {
	t.Parallel()
	files := map[string]string{"/etc/systemd/system/archive.mount": "[Mount]\nWhat=nas:/quorate\nWhere = " + testRetention.Directory + "\n"}
	requireNoError(t, checkMountPointStaysUnused(t, files))
	if files[mountTablePath] = formatMountTable("/", "/volume", testRetention.Directory); checkMountPointStaysUnused(t, files) == nil {
		t.Error("the store refuses the mounted directory, expected that it writes there")
	}
}

// Without an entry in fstab or a mount unit, an unused mount point at archive_dir is like a new directory.
func TestEmptyStoreDoesNotFillUnlistedMountPoint(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "F9", checkMountPointStaysUnused(t, nil))
}

func TestRepairWaitsForPeersOnlyWithTheArchiveDirectory(t *testing.T) {
	t.Parallel()
	load, fs := newWorkload(1), vfs.NewMem()
	store := openRetainingStore(t, fs, testRetention)
	load.commitAndArchive(t, store, 3)
	load.archiveEverything(t, store)
	checkAfterScrub := func(situation string, expected bool) {
		t.Helper()
		if err := store.ArchivePeriods(t.Context(), load.now, failFetch); err == nil || store.CanRepairLinks() != expected {
			t.Errorf("%s: error is %v and CanRepairLinks is %t, expected an error and %t", situation, err, !expected, expected)
		}
	}
	subdirectory := store.archive.periodFiles.GetPath()
	requireNoError(t, fs.Rename(testRetention.Directory, "/volume"))
	checkAfterScrub("not mounted", false)
	requireNoError(t, fs.MkdirAll(subdirectory, 0o700))
	checkAfterScrub("no peer has the files", true)
}

func TestRepairOfDamagedFileWaitsForPeersDuringEachFetch(t *testing.T) {
	t.Parallel()
	load, fs := newWorkload(1), vfs.NewMem()
	store := openRetainingStore(t, fs, testRetention)
	load.commitAndArchive(t, store, 3)
	load.archiveEverything(t, store)
	for _, path := range listPeriodFiles(fs) {
		writeSystemFile(t, fs, path, "damaged")
	}
	store.retention.addUnreadable(0, ErrDamaged)
	if err := store.ArchivePeriods(t.Context(), load.now, failFetch); !errors.Is(err, errNotSupplied) {
		t.Fatalf("error is %v, expected %v", err, errNotSupplied)
	}
	var samples []bool
	_ = store.ArchivePeriods(t.Context(), load.now, func(ctx context.Context, heights []uint64) ([]evidence.Delivery, error) {
		samples = append(samples, store.CanRepairLinks())
		return failFetch(ctx, heights)
	})
	if len(samples) == 0 || slices.Contains(samples, false) {
		t.Errorf("CanRepairLinks is %v during the fetches of the second attempt, expected true", samples)
	}
}
