package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// commitWithoutSnapshots is commitRandom with links that do not depend on the timing of the checkpoints.
func (w *workload) commitWithoutSnapshots(t *testing.T, store *Store, commitCount int) {
	t.Helper()
	for range commitCount {
		w.commitWrites(t, store, w.generateCommit(false))
	}
}

// restoreBeforeLongFile returns a restored data directory and its workload. One file of the archive directory has the
// only copy of the last moved links, and then links that the backup lacks. earlierFiles is from the time of the backup.
func restoreBeforeLongFile(t *testing.T) (restored *workload, fs vfs.FS, earlierFiles archiveBackup) {
	t.Helper()
	load, fs := newWorkload(1), vfs.NewMem()
	store := openRetainingStore(t, fs, testRetention)
	load.commitWithoutSnapshots(t, store, 8)
	load.archiveEverything(t, store)
	load.commitWithoutSnapshots(t, store, 3)
	load.archiveEverything(t, store)
	requireNoError(t, store.Close())
	_, err := vfs.Clone(fs, fs, testDirectory, "/backup")
	requireNoError(t, err)
	restored, earlierFiles = &workload{random: rand.New(rand.NewPCG(8, 0)), now: load.now, model: load.model}, archiveBackup{}
	earlierFiles.copyNewFiles(t, fs)
	for _, path := range listPeriodFiles(fs) {
		requireNoError(t, fs.Remove(path))
	}
	store = openRetainingStore(t, fs, Retention{Directory: testRetention.Directory, Period: 24 * time.Hour, LocalDuration: time.Second})
	load.commitWithoutSnapshots(t, store, 2)
	later := load.now.Add(48 * time.Hour)
	requireNoError(t, store.ArchivePeriods(t.Context(), later, load.fetchLinks))
	for _, path := range listPeriodFiles(fs) {
		requireNoError(t, fs.Remove(path))
	}
	requireNoError(t, store.ArchivePeriods(t.Context(), later, load.fetchLinks))
	linkCount := uint64(len(restored.model.deliveries))
	if file := findPeriodFile(t, store, linkCount); file.Name == "" || file.First == linkCount {
		t.Fatalf("ordinal %d is in %+v, expected a file that starts below it", linkCount, file)
	}
	for _, path := range listPeriodFiles(fs) { // The size limit can split off a file that the restored store never reaches.
		if path[len(path)-len("000000000000-000000000000.export"):] >= fmt.Sprintf("%012d", linkCount) {
			requireNoError(t, fs.Remove(path))
		}
	}
	requireNoError(t, errors.Join(store.Close(), fs.RemoveAll(testDirectory)))
	_, err = vfs.Clone(fs, fs, "/backup", testDirectory)
	requireNoError(t, err)
	return restored, fs, earlierFiles
}

// requireRepairWithoutPeers requires that the files of store come to have exactly the links of w, once its epoch has ended.
func (w *workload) requireRepairWithoutPeers(t *testing.T, fs vfs.FS, store *Store) {
	t.Helper()
	for _, isFinished := range []bool{false, true} {
		for range 3 {
			store.SetFinished(isFinished)
			w.archiveEverything(t, store)
			store.SetFinished(false) // checkReads expects streams that do not end.
			requireNoError(t, checkReads(t, store, w.model))
		}
		requireNoError(t, store.GetStats().RetentionError)
	}
	requirePeriodFiles(t, fs, w.model)
}

func TestCopyAfterARestoreKeepsTheLinksOfALongerFile(t *testing.T) {
	t.Parallel()
	for _, commitCount := range []int{1, 12} {
		t.Run(fmt.Sprint(commitCount, " commits"), func(t *testing.T) {
			t.Parallel()
			load, fs, _ := restoreBeforeLongFile(t)
			store := openRetainingStore(t, fs, testRetention)
			load.commitWithoutSnapshots(t, store, commitCount)
			load.requireRepairWithoutPeers(t, fs, store)
		})
	}
}

func TestStaleFileKeepsTheLinksThatAnOverlappingFileLacks(t *testing.T) {
	t.Parallel()
	load, fs, _ := restoreBeforeLongFile(t)
	linkCount, paths := len(load.model.deliveries), listPeriodFiles(fs)
	name := fmt.Sprintf("time_%012d-%012d.export", linkCount-1, linkCount)
	writeSystemFile(t, fs, fs.PathJoin(fs.PathDir(paths[0]), name), "damaged")
	load.requireRepairWithoutPeers(t, fs, openRetainingStore(t, fs, testRetention))
}

func TestStaleFileWithAnOnlyCopyDoesNotHideLaterFiles(t *testing.T) {
	t.Parallel()
	load, fs, earlierFiles := restoreBeforeLongFile(t)
	backup := archiveBackup{}
	backup.copyNewFiles(t, fs)
	earlierFiles.restoreFiles(t, fs)
	store := openRetainingStore(t, fs, testRetention)
	load.commitWithoutSnapshots(t, store, 12)
	load.archiveEverything(t, store)
	requireNoError(t, store.Close())
	backup.copyNewFiles(t, fs)
	for path := range earlierFiles {
		delete(backup, path)
	}
	backup.restoreFiles(t, fs)
	store = openRetainingStore(t, fs, testRetention)
	requireNoError(t, checkReads(t, store, load.model))
	load.requireRepairWithoutPeers(t, fs, store)
}

func TestDamagedFileStaysUntilItsReplacementIsRenamed(t *testing.T) {
	t.Parallel()
	load, memory, store := openMovedHistory(t)
	requireNoError(t, store.Close())
	editFile(t, memory, listPeriodFiles(memory)[0], func(data []byte) []byte { return append(data, 0) }) // Its segments stay intact.
	fs := errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpRename && strings.HasSuffix(operation.Path, ".incomplete") {
			return syscall.EIO
		}
		return nil
	}))
	store = openRetainingStore(t, fs, testRetention)
	store.retention.addUnreadable(0, ErrDamaged)
	if err := store.ArchivePeriods(t.Context(), load.now, failFetch); !errors.Is(err, syscall.EIO) {
		t.Fatalf("error is %v, expected EIO", err)
	}
	requireNoError(t, readMovedLink(store, 0))
}
