package store

import (
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// newBackupFixture restores a data directory that ends inside the first of the files that were written after its backup.
// If hasShortFile, the archive directory also has the file that the restored store writes for that span.
func newBackupFixture(t *testing.T, retention Retention, commitCount int, hasShortFile bool) *adoptionFixture {
	t.Helper()
	f := &adoptionFixture{workload: newWorkload(1), t: t, fs: vfs.NewMem()}
	store, shortFiles := openRetainingStore(t, f.fs, retention), archiveBackup{}
	f.commitWithoutSnapshots(t, store, 1)
	requireNoError(t, store.Close())
	_, err := vfs.Clone(f.fs, f.fs, testDirectory, "/backup")
	requireNoError(t, err)
	restoreBackup := func() {
		requireNoError(t, f.fs.RemoveAll(testDirectory))
		_, err := vfs.Clone(f.fs, f.fs, "/backup", testDirectory)
		requireNoError(t, err)
	}
	if hasShortFile {
		store = openRetainingStore(t, f.fs, retention)
		requireNoError(t, errors.Join(store.ArchivePeriods(t.Context(), f.now.Add(2*retention.Period), failFetch), store.Close()))
		shortFiles.copyNewFiles(t, f.fs)
		requireNoError(t, f.fs.Remove(listPeriodFiles(f.fs)[0]))
		restoreBackup()
	}
	store = openRetainingStore(t, f.fs, retention)
	f.commitWithoutSnapshots(t, store, commitCount)
	f.now = f.now.Add(2 * retention.Period)
	f.archiveEverything(t, store)
	requireNoError(t, store.Close())
	for path, content := range shortFiles {
		writeSystemFile(t, f.fs, path, string(content))
	}
	restoreBackup()
	f.paths = listPeriodFiles(f.fs)
	return f
}

var hourlyRetention = Retention{Directory: testRetention.Directory, Period: time.Hour, LocalDuration: time.Second}

func TestRetentionKeepsAFileThatReachesAboveARestoredStore(t *testing.T) {
	t.Parallel()
	for _, hasShortFile := range []bool{false, true} {
		t.Run(fmt.Sprint("short file ", hasShortFile), func(t *testing.T) {
			t.Parallel()
			f := newBackupFixture(t, hourlyRetention, 5, hasShortFile)
			store := openRetainingStore(t, f.fs, hourlyRetention)
			f.archiveEverything(t, store)
			f.requireImport(f.fs, store, nil)
		})
	}
}

// The restored store has more links than the file, and all of another sender.
func TestRetentionKeepsALowerFileWithUpperLinksUntilTheImport(t *testing.T) {
	t.Parallel()
	fs, archived, heads := vfs.NewMem(), buildIncarnations(1), make([]evidence.Head, testGroup.GetMemberCount())
	requireNoError(t, openRetainingStore(t, fs, hourlyRetention).Close())
	_, err := vfs.Clone(fs, fs, testDirectory, "/backup")
	requireNoError(t, err)
	store, now := openRetainingStore(t, fs, hourlyRetention), startTime.Add(2*time.Hour)
	requireNoError(t, errors.Join(store.Commit([]Write{{Deliveries: archived}}), store.ArchivePeriods(t.Context(), now, failFetch)))
	requireNoError(t, errors.Join(store.Close(), fs.RemoveAll(testDirectory)))
	_, err = vfs.Clone(fs, fs, "/backup", testDirectory)
	requireNoError(t, err)
	options := newTestOptions(fs)
	options.Retention, options.IsCopy = hourlyRetention, true
	store, err = openStore(options, smallTuning)
	requireNoError(t, err)
	defer store.Close()
	for incarnation := range uint64(len(archived)) {
		opening := testGroup.SignOpening(1, incarnation+1, heads[1])
		requireNoError(t, store.Commit([]Write{{Deliveries: testGroup.Deliver(heads, startTime, opening)}}))
	}
	requireNoError(t, store.ArchivePeriods(t.Context(), now, failFetch))
	requireNoError(t, (&adoptionFixture{workload: newWorkload(1), t: t}).importArchive(store))
	requireLinks(t, store, archived)
}

func TestAdoptionFailsUntilTheWriterHasRecovered(t *testing.T) {
	t.Parallel()
	f, retention := newAdoptionFixture(t, 1), testRetention
	retention.LocalDuration = 0
	var isFailing atomic.Bool
	store := openRetainingStore(t, errorfs.Wrap(f.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWriteAt && isFailing.Load() {
			return syscall.ENOSPC
		}
		return nil
	})), retention)
	isFailing.Store(true)
	for range 2 {
		if err := f.importArchive(store); !errors.Is(err, syscall.ENOSPC) {
			t.Fatalf("the adoption has the error %v, expected ENOSPC", err)
		}
	}
	isFailing.Store(false)
	_, err := store.Recover()
	requireNoError(t, err)
	f.requireImport(f.fs, store, nil)
}

// The period does not end during the import.
func TestRetentionRemovesLinksDuringAnImport(t *testing.T) {
	t.Parallel()
	f := newBackupFixture(t, hourlyRetention, 60, false)
	store := openRetainingStore(t, f.fs, hourlyRetention)
	f.archiveEverything(t, store)
	adoption := f.newAdoption()
	adoption.WaitsForAccess = true
	stepCount := 0
	for hasAdvanced := true; hasAdvanced; stepCount++ {
		var err error
		hasAdvanced, err = store.AdoptFiles(t.Context(), adoption)
		requireNoError(t, errors.Join(err, store.ArchivePeriods(t.Context(), f.now, failFetch)))
		if size := store.GetStats().ArchiveBytes; size > 0 {
			t.Fatalf("the data directory keeps %d bytes of links after step %d, expected none", size, stepCount)
		}
	}
	if stepCount < 4 {
		t.Errorf("the import of %d files has taken %d steps, expected at least 4", len(f.paths), stepCount)
	}
	f.requireHistory(f.fs, store)
}
