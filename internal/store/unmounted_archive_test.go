package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

func writeSystemFile(t *testing.T, fs vfs.FS, path, content string) {
	t.Helper()
	requireNoError(t, fs.MkdirAll(fs.PathDir(path), 0o700))
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.Write([]byte(content))
	requireNoError(t, errors.Join(err, file.Close()))
}

// requireNoWriteUntilMount unmounts mountPoint, whose own directory has the files of content. It requires that
// a new store adds nothing to it, and moves its links once the volume is back.
func requireNoWriteUntilMount(t *testing.T, fs *vfs.MemFS, mountPoint string, content map[string]string) {
	t.Helper()
	load, store := newWorkload(2), openRetainingStore(t, fs, testRetention)
	requireNoError(t, errors.Join(fs.Rename(mountPoint, "/volume"), fs.MkdirAll(mountPoint, 0o700)))
	for path, text := range content {
		writeSystemFile(t, fs, fs.PathJoin(testRetention.Directory, path), text)
	}
	load.commitRandom(t, store, 5)
	err := store.ArchivePeriods(t.Context(), load.now.Add(10*testRetention.Period), failFetch)
	if !strings.Contains(fmt.Sprint(err), "quorate archive init") {
		t.Errorf("ArchivePeriods returns %v, expected an error that names the command", err)
	}
	if names, _ := fs.List(testRetention.Directory); len(names) != len(content) {
		t.Fatalf("the mount point has %q, expected %d names", names, len(content))
	}
	requireNoError(t, errors.Join(fs.RemoveAll(mountPoint), fs.Rename("/volume", mountPoint)))
	load.archiveEverything(t, store)
	requireIntact(t, store, load.model)
	if names := listTestFiles(t, fs, archivePrefix); len(names) > 0 {
		t.Errorf("local files are %q, expected none after the mount", names)
	}
}

func TestEmptyStoreDoesNotFillMountPoint(t *testing.T) {
	t.Parallel()
	for _, mountPoint := range []string{"/mount", testRetention.Directory} {
		for _, content := range []map[string]string{nil, {"NOT_MOUNTED": ""}, {"epoch-1-0/000000/a.export": "no export"}} {
			requireNoWriteUntilMount(t, vfs.NewMem(), mountPoint, content)
		}
	}
}

// An earlier release may have created the store's own subdirectory in the mount point.
func TestEmptySubdirectoryDoesNotMarkAnArchive(t *testing.T) {
	t.Parallel()
	load, fs := newWorkload(1), vfs.NewMem()
	store := openRetainingStore(t, fs, testRetention)
	requireNoError(t, errors.Join(fs.RemoveAll(testRetention.Directory), fs.MkdirAll(store.archive.periodFiles.GetPath(), 0o700)))
	load.commitRandom(t, store, 5)
	err := store.ArchivePeriods(t.Context(), load.now.Add(10*testRetention.Period), failFetch)
	if files := listPeriodFiles(fs); len(files) > 0 || !strings.Contains(fmt.Sprint(err), "quorate archive init") {
		t.Errorf("ArchivePeriods writes %q and returns %v, expected no file and an error that names the command", files, err)
	}
}

// Earlier releases wrote no marker.
func TestFilesOfItsOwnGroupMarkAnArchive(t *testing.T) {
	t.Parallel()
	load, fs := newWorkload(1), vfs.NewMem()
	previous := openRetainingStore(t, fs, testRetention)
	load.commitAndArchive(t, previous, 3)
	load.archiveEverything(t, previous)
	marker := fs.PathJoin(testRetention.Directory, periodfile.MarkerName)
	requireNoError(t, errors.Join(previous.Close(), fs.RemoveAll(testDirectory), fs.Remove(marker)))

	file, err := fs.Open(listPeriodFiles(fs)[0])
	requireNoError(t, err)
	text, err := io.ReadAll(file)
	requireNoError(t, errors.Join(err, file.Close()))
	digest := testGroup.GetDigest()
	otherGroupText := strings.Replace(string(text), string(digest[:]), strings.Repeat("x", len(digest)), 1)
	requireNoWriteUntilMount(t, fs, testRetention.Directory, map[string]string{"epoch-1-0/000000/a.export": otherGroupText})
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
