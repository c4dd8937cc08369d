package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// archiveBackup has the content of files by their paths. It never replaces an entry, like a backup of new files.
type archiveBackup map[string][]byte

// copyNewFiles adds the files of the archive directory, and requires that those which b has are unchanged.
func (b archiveBackup) copyNewFiles(t *testing.T, fs vfs.FS) {
	t.Helper()
	for _, path := range listPaths(fs, testRetention.Directory, "") {
		input, err := fs.Open(path)
		requireNoError(t, err)
		content, err := io.ReadAll(input)
		requireNoError(t, errors.Join(err, input.Close()))
		if previous, exists := b[path]; !exists {
			b[path] = content
		} else if !bytes.Equal(previous, content) {
			t.Errorf("%s has other content than the backup, expected a new name", path)
		}
	}
}

// restoreFiles replaces the archive directory of the closed store by b.
func (b archiveBackup) restoreFiles(t *testing.T, fs vfs.FS) {
	t.Helper()
	requireNoError(t, fs.RemoveAll(testRetention.Directory))
	for path, content := range b {
		requireNoError(t, fs.MkdirAll(fs.PathDir(path), 0o700))
		writeSystemFile(t, fs, path, string(content))
	}
}

// restoreStore calls restoreFiles, and opens the store without peers.
func (b archiveBackup) restoreStore(t *testing.T, fs vfs.FS) *Store {
	t.Helper()
	b.restoreFiles(t, fs)
	store := openRetainingStore(t, fs, testRetention)
	requireNoError(t, store.ArchivePeriods(t.Context(), startTime.Add(2*time.Hour), failFetch))
	return store
}

// The second order swaps two adjacent links of different senders, at each position. That can move the bounds of a file.
func TestBackupOfNewFilesHasEachDeliveryOrder(t *testing.T) {
	t.Parallel()
	for _, isArchiveEmptied := range []bool{false, true} {
		t.Run(fmt.Sprintf("emptied archive directory %t", isArchiveEmptied), func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(3) {
				load := newWorkload(1 + seed)
				load.commitWithoutSnapshots(t, openRetainingStore(t, vfs.NewMem(), testRetention), 8)
				for index := 1; index < len(load.model.deliveries); index++ {
					if swapped := slices.Clone(load.model.deliveries); swapped[index].Ready.Sender != swapped[index-1].Ready.Sender {
						swapped[index], swapped[index-1] = swapped[index-1], swapped[index]
						load.requireBackupOfOrders(t, isArchiveEmptied, load.model.deliveries, swapped)
					}
				}
			}
		})
	}
}

// requireBackupOfOrders archives each of orders in turn, and requires that one backup of all their files restores each.
func (w *workload) requireBackupOfOrders(t *testing.T, isArchiveEmptied bool, orders ...[]evidence.Delivery) {
	t.Helper()
	fs, backup, bounds := vfs.NewMem(), archiveBackup{}, map[string]bool{}
	requireNoError(t, openRetainingStore(t, fs, testRetention).Close())
	replaceDirectory := func(source, target string) {
		requireNoError(t, fs.RemoveAll(target))
		_, err := vfs.Clone(fs, fs, source, target)
		requireNoError(t, err)
	}
	replaceDirectory(testDirectory, "/empty")
	for index, links := range orders {
		replaceDirectory("/empty", testDirectory)
		if isArchiveEmptied {
			for _, path := range listPeriodFiles(fs) {
				requireNoError(t, fs.Remove(path))
			}
		}
		store := openRetainingStore(t, fs, testRetention)
		requireNoError(t, store.Commit([]Write{{Deliveries: links}}))
		w.archiveEverything(t, store)
		var starts []uint64
		for ordinal := range uint64(len(links)) {
			starts = append(starts, findPeriodFile(t, store, ordinal).First)
		}
		bounds[fmt.Sprint(starts)] = true
		requireNoError(t, store.Close())
		replaceDirectory(testDirectory, fmt.Sprint("/order-", index))
		backup.copyNewFiles(t, fs)
	}
	for index, links := range orders {
		replaceDirectory(fmt.Sprint("/order-", index), testDirectory)
		store := backup.restoreStore(t, fs)
		// Intact files with other bounds can both stay, and then have some records twice.
		if requireIntact(t, store, model{deliveries: links}); len(bounds) == 1 {
			requirePeriodFiles(t, fs, model{deliveries: links})
		}
		requireNoError(t, store.Close())
	}
}

func TestBackupOfNewFilesHasEachRepair(t *testing.T) {
	t.Parallel()
	load, fs, store := openMovedHistory(t)
	backup := archiveBackup{}
	for index := range 2 {
		requireNoError(t, store.Close())
		writeSystemFile(t, fs, listPeriodFiles(fs)[0], fmt.Sprint("damage ", index))
		if index == 0 {
			backup.copyNewFiles(t, fs)
		}
		store = openRetainingStore(t, fs, testRetention)
		if readMovedLink(store, 0) == nil {
			t.Fatal("the damaged file is readable")
		}
		requireNoError(t, store.ArchivePeriods(t.Context(), load.now, load.fetchLinks))
		backup.copyNewFiles(t, fs)
		requireNoError(t, fs.RemoveAll(store.archive.periodFiles.GetPath()+"/superseded"))
	}
	requireNoError(t, store.Close())
	requireIntact(t, backup.restoreStore(t, fs), load.model)
}

func TestBackupWithTwoIntactFilesOfASpanRestoresTheEarliestReleaseTimes(t *testing.T) {
	t.Parallel()
	confirmed, stripped := buildConfirmedChain(100)
	for index := range 50 {
		stripped[index].Certificate = nil
	}
	fs, backup, peer := vfs.NewMem(), archiveBackup{}, openStoreWithLinks(t, vfs.NewMem(), confirmed)
	store := openRetainingStore(t, fs, testRetention)
	requireNoError(t, store.Commit([]Write{{Deliveries: confirmed}}))
	reviewAllReleases(t, store, peer)
	requireNoError(t, store.ArchivePeriods(t.Context(), startTime.Add(time.Hour), failFetch))
	reviewAllReleases(t, store, peer)
	requireNoError(t, store.Close())
	backup.copyNewFiles(t, fs)
	// These files have later release times, and names without a write ID that sort first.
	strippedFS := copyWithoutReview(t, stripped, testRetention, 4)
	originals := listPeriodFiles(fs)
	for index, path := range listPeriodFiles(strippedFS) {
		name := "2000-01-01T000000Z" + path[len(path)-len("_000000000000-000000000000.export"):]
		requireNoError(t, vfs.CopyAcrossFS(strippedFS, path, fs, fs.PathJoin(fs.PathDir(originals[index]), name)))
	}
	backup.copyNewFiles(t, fs)
	store = backup.restoreStore(t, fs)
	reviewAllReleases(t, store, peer)
	requireIntact(t, store, model{deliveries: confirmed})
	requirePeriodFiles(t, fs, model{deliveries: confirmed})
}

func TestDamagedDuplicateThatSortsFirstIsSuperseded(t *testing.T) {
	t.Parallel()
	load, fs, store := openMovedHistory(t)
	requireNoError(t, store.Close())
	originals, backup := listPeriodFiles(fs), archiveBackup{}
	for _, path := range originals {
		name := "2000-01-01T000000Z" + path[len(path)-len("_000000000000-000000000000.export"):]
		writeSystemFile(t, fs, fs.PathJoin(fs.PathDir(path), name), "damage")
	}
	backup.copyNewFiles(t, fs)
	store = backup.restoreStore(t, fs)
	if paths := listPeriodFiles(fs); !slices.Equal(paths, originals) {
		t.Fatalf("files are %q, expected %q", paths, originals)
	}
	requireIntact(t, store, load.model)
}
