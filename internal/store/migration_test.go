package store

import (
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/index"
)

// writeUnmigratedManifest closes store, and gives it the migration of a store whose links all were written in format 4.
// Its salts stay, so that its cursors do.
func writeUnmigratedManifest(t *testing.T, store *Store) {
	t.Helper()
	requireNoError(t, store.Close())
	loaded, err := store.readManifest()
	requireNoError(t, err)
	unsalted := loaded.progress
	unsalted.salts = nil
	loaded.migration = planMigration(&unsalted)
	requireNoError(t, store.writeManifest(&loaded))
}

func waitForMigration(t *testing.T, store *Store) {
	t.Helper()
	waitUntil(t, "the migration ends", func() bool { return store.archive.getMigration() == migration{} })
}

// deriveRowsFromFirstFiles rebuilds the index as the second release did: from the first file that has each ordinal.
func deriveRowsFromFirstFiles(t *testing.T, store *Store) {
	t.Helper()
	a := store.archive
	rows, err := a.readRows(0, a.localStart.Load())
	requireNoError(t, err)
	for _, stored := range rows {
		link, _, err := a.readRemovedLink(stored.ordinal, nil)
		requireNoError(t, err)
		if link.Ready.Sender == stored.sender && link.Ready.Height == stored.height {
			derived := a.indexLink(index.NewMemtable(), newLinkRecord(stored.ordinal, link), stored.offset)
			derived.history = stored.history
			requireNoError(t, a.overwriteRow(&derived))
		}
	}
	store.requestRebuild()
	waitForRebuild(t, store)
}

// misindexedStore is a closed store whose rows are derived from a discarded branch. Its archive directory has both branches.
type misindexedStore struct {
	*workload
	fs                       *vfs.MemFS
	staleFiles, currentFiles archiveBackup
	cursors                  []Cursor
}

func createMisindexedStore(t *testing.T) *misindexedStore {
	t.Helper()
	load, fs, staleFiles := createRestoredHistory(t)
	s := &misindexedStore{workload: load, fs: vfs.NewCrashableMem(), staleFiles: staleFiles, currentFiles: archiveBackup{}}
	s.currentFiles.copyNewFiles(t, fs)
	allFiles := maps.Clone(staleFiles)
	allFiles.copyNewFiles(t, fs)
	allFiles.restoreFiles(t, fs)
	store := openRetainingStore(t, fs, testRetention)
	deriveRowsFromFirstFiles(t, store)
	if records, err := queryAllPages(store, Filter{}, 7); err != nil || compareRecords(records, load.model.listRecords(Filter{})) == nil {
		t.Fatalf("error is %v, expected records of the discarded branch", err)
	}
	s.cursors = listCursors(t, store)
	writeUnmigratedManifest(t, store)
	_, err := vfs.Clone(fs, s.fs, "/", "/", vfs.CloneSync)
	requireNoError(t, err)
	return s
}

func listCursors(t *testing.T, store *Store) (cursors []Cursor) {
	t.Helper()
	for linkCount := range store.archive.getLinkCount() + 1 {
		cursor, err := store.archive.findCursor(linkCount)
		requireNoError(t, err)
		cursors = append(cursors, cursor)
	}
	return cursors
}

func (s *misindexedStore) checkReads(t *testing.T, store *Store) error {
	t.Helper()
	store.damage.totalCount.Add(1) // As for damage, the reply to a peer's fetch may end before an unchecked link.
	return checkReads(t, store, s.model)
}

// requireMigration requires that no read of store is wrong, and waits until all succeed.
func (s *misindexedStore) requireMigration(t *testing.T, store *Store, fetch FetchFunc) {
	t.Helper()
	waitUntil(t, "all reads succeed", func() bool {
		_ = store.ArchivePeriods(t.Context(), s.now, fetch) // The reads show its result.
		return s.checkReads(t, store) == nil
	})
	if !slices.Equal(listCursors(t, store)[:len(s.cursors)], s.cursors) {
		t.Error("the migration has changed a cursor")
	}
	requireNoError(t, store.Close())
}

func TestRowsThatAnEarlierReleaseDerivedFromADiscardedBranchAreNotServed(t *testing.T) {
	t.Parallel()
	for _, files := range []string{"both", "current", "stale", "none"} {
		t.Run(files, func(t *testing.T) {
			t.Parallel()
			s := createMisindexedStore(t)
			fetch := s.fetchLinks
			switch files {
			case "both":
				fetch = failFetch
			case "current":
				s.currentFiles.restoreFiles(t, s.fs)
			case "stale":
				s.staleFiles.restoreFiles(t, s.fs)
			case "none":
				for _, path := range listPeriodFiles(s.fs) {
					requireNoError(t, s.fs.Remove(path))
				}
			}
			s.requireMigration(t, openRetainingStore(t, s.fs, testRetention), fetch)
		})
	}
}

func TestMigrationSurvivesACrashAtEachStep(t *testing.T) {
	t.Parallel()
	s := createMisindexedStore(t)
	migrateStore := func(fs vfs.FS) { s.requireMigration(t, openRetainingStore(t, fs, testRetention), failFetch) }
	for index, image := range collectCrashImages(s.fs, migrateStore) {
		t.Logf("image %d", index)
		migrateStore(image)
	}
}

func TestMigrationSurvivesAFullDiskAtEachStep(t *testing.T) {
	t.Parallel()
	s := createMisindexedStore(t)
	for writeCount, hasFailed := int64(0), true; hasFailed; writeCount += 3 {
		var remainingCount atomic.Int64
		remainingCount.Store(writeCount)
		store := openRetainingStore(t, errorfs.Wrap(s.fs.CrashClone(vfs.CrashCloneCfg{}), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind.ReadOrWrite() == errorfs.OpIsWrite && remainingCount.Add(-1) < 0 {
				return syscall.ENOSPC
			}
			return nil
		})), testRetention)
		waitUntil(t, "the disk is full or all reads succeed", func() bool {
			return s.checkReads(t, store) == nil || remainingCount.Load() < 0
		})
		hasFailed = remainingCount.Swap(math.MaxInt64) < 0
		_, err := store.Recover()
		requireNoError(t, err)
		waitUntil(t, "all reads succeed after a recovery", func() bool {
			if store.GetStats().WriteError != nil { // The writer may report the injected error at any later time.
				_, err := store.Recover()
				requireNoError(t, err)
			}
			return s.checkReads(t, store) == nil
		})
		s.requireMigration(t, store, failFetch)
	}
}

func TestMigrationWaitsForAnUnavailableArchiveDirectory(t *testing.T) {
	t.Parallel()
	s := createMisindexedStore(t)
	requireNoError(t, s.fs.Rename(testRetention.Directory, "/unmounted"))
	store := openRetainingStore(t, s.fs, testRetention)
	_ = store.ArchivePeriods(t.Context(), s.now, s.fetchLinks) // The reads show its result.
	s.commitWithoutSnapshots(t, store, 8)
	idError := store.FindOwnIDs(t.Context(), []string{"new"}, func(*evidence.Record) {})
	if err := s.checkReads(t, store); !errors.Is(err, errUnchecked) || !errors.Is(idError, errUnchecked) || store.HasAllLinks() {
		t.Errorf("errors are %v and %v, expected %v", err, idError, errUnchecked)
	}
	_, err := store.GetRecord(0, s.model.computeHeads()[0].LastSequence)
	requireNoError(t, errors.Join(err, s.fs.Rename("/unmounted", testRetention.Directory)))
	s.requireMigration(t, store, failFetch)
}

// proveDigest answers the migration of store as f+1 peers with the model's links would.
func (w *workload) proveDigest(t *testing.T, store *Store) {
	t.Helper()
	sender, height, exists := store.TakeUnprovenLink()
	if _, err := store.NewLinkReader().ReadUncheckedLink(t.Context(), sender, height); exists && errors.Is(err, errUnchecked) {
		t.Errorf("error is %v, expected the link for a peer whose migration waits too", err)
	}
	for _, link := range w.model.deliveries {
		if link.Ready.Sender == sender && link.Ready.Height == height {
			store.SetProvenDigest(sender, height, link.Ready.Digest)
		}
	}
}

func TestMigrationEndsWithoutAFileThatNoPeerHas(t *testing.T) {
	t.Parallel()
	load, fs, _ := createRestoredHistory(t)
	writeUnmigratedManifest(t, openRetainingStore(t, fs, testRetention))
	paths, backup := listPeriodFiles(fs), archiveBackup{}
	backup.copyNewFiles(t, fs)
	requireNoError(t, fs.Remove(paths[len(paths)-1]))
	store := openRetainingStore(t, fs, testRetention)
	waitUntil(t, "the migration ends", func() bool {
		_ = store.ArchivePeriods(t.Context(), load.now, failFetch) // No peer has the file.
		load.proveDigest(t, store)
		return store.archive.getMigration() == migration{}
	})
	_, err := store.GetRecord(0, 1)
	requireNoError(t, err)
	requireErrorText(t, checkReads(t, store, load.model), "the file is missing")
	backup.restoreFiles(t, fs)
	(&misindexedStore{workload: load}).requireMigration(t, store, failFetch)
}

// The files with the highest links are lost, so no digest leads from the heads to the files below them. They return after the migration.
// The gap starts within the discarded branch, at its first link, or at the first link of the history.
func TestDiscardedBranchBelowALinkThatNoPeerHasIsNotServed(t *testing.T) {
	t.Parallel()
	for _, firstLostIndex := range []int{3, 2, 0} {
		s := createMisindexedStore(t)
		s.staleFiles.restoreFiles(t, s.fs)
		for _, path := range listPeriodFiles(s.fs)[firstLostIndex:] {
			requireNoError(t, s.fs.Remove(path))
		}
		store := openRetainingStore(t, s.fs, testRetention)
		isMigrated := func() bool {
			_ = store.ArchivePeriods(t.Context(), s.now, failFetch) // No peer has the file.
			s.proveDigest(t, store)
			s.requireNoDiscardedLink(t, store)
			return store.archive.getMigration() == migration{}
		}
		waitUntil(t, "the migration ends", isMigrated)
		s.requireNoDiscardedLink(t, store)
		requireNoError(t, store.Close())
		s.staleFiles.restoreFiles(t, s.fs)
		store = openRetainingStore(t, s.fs, testRetention)
		waitUntil(t, "the check of the returned files ends", isMigrated)
		s.requireMigration(t, store, s.fetchLinks)
	}
}

func (s *misindexedStore) requireNoDiscardedLink(t *testing.T, store *Store) {
	t.Helper()
	for _, expected := range s.model.deliveries {
		link, err := store.NewLinkReader().ReadLink(t.Context(), expected.Ready.Sender, expected.Ready.Height)
		if err == nil && link.Ready.Digest != expected.Ready.Digest {
			t.Fatalf("the link at height %d of sender %d is of the discarded branch", link.Ready.Height, link.Ready.Sender)
		}
	}
}

func TestOnlyLinksOfFormats3And4AreMigrated(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		version                         byte
		firstSaltedOrdinal, expectedEnd uint64
	}{{4, 0, 30}, {5, 0, 0}, {5, 10, 10}} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			fs := vfs.NewMem()
			store := openTestStore(t, fs)
			requireNoError(t, store.Close())
			loaded, err := store.readManifest()
			loaded.linkCount, loaded.removed.linkCount, loaded.salts[0].firstOrdinal = 30, 20, test.firstSaltedOrdinal
			requireNoError(t, errors.Join(err, store.writeManifest(&loaded)))
			writeEarlierManifest(t, fs, store, test.version)
			loaded, err = store.readManifest()
			requireNoError(t, err)
			if m := loaded.migration; m.unindexedOpenings.End != test.expectedEnd || m.uncheckedEnd != min(test.expectedEnd, 20) {
				t.Errorf("migration is %+v, expected links below %d", m, test.expectedEnd)
			}
		})
	}
}
