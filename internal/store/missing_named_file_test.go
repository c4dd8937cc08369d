package store

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// requireWaitForFile requires that an import into an empty store waits for path, and has linkCount rows after its return.
func (f *adoptionFixture) requireWaitForFile(path string, linkCount int) {
	f.t.Helper()
	requireNoError(f.t, errors.Join(f.fs.RemoveAll(testDirectory), f.fs.Rename(path, "/moved")))
	store := openRetainingStore(f.t, f.fs, testRetention)
	requireMissingFile(f.t, f.importArchive(store), path)
	requireNoError(f.t, errors.Join(f.fs.Rename("/moved", path), f.importArchive(store)))
	if count := store.archive.getLinkCount(); count != uint64(linkCount) {
		f.t.Errorf("the store has %d rows, expected %d", count, linkCount)
	}
	requireNoError(f.t, store.Close())
}

// The names of the remaining files show no gap.
func TestImportWaitsForAMissingNewestFile(t *testing.T) {
	t.Parallel()
	for _, linkCount := range []int{2, 20} { // The first history has one file.
		f := &adoptionFixture{workload: newWorkload(0), t: t, fs: vfs.NewMem()}
		f.model.deliveries = extendBranch(nil, 1, linkCount, startTime)
		f.paths = archiveBranch(t, f.fs, f.model.deliveries)
		f.requireWaitForFile(f.paths[len(f.paths)-1], len(f.model.deliveries))
	}
}

func TestNewestFileIsMissedAfterAPowerLossUntilItIsGivenUp(t *testing.T) {
	t.Parallel()
	f := newAdoptionFixture(t, 1)
	f.giveUpFile(f.paths[len(f.paths)-1])
	f.fs = f.fs.CrashClone(vfs.CrashCloneCfg{})
	requireNoError(t, f.fs.Remove(getGivenUpPath(f.paths[len(f.paths)-1])))
	store := openRetainingStore(t, f.fs, testRetention)
	f.giveUpFile(requireMissingFile(t, f.importArchive(store), f.paths[len(f.paths)-1]))
	requireNoError(t, f.importArchive(store))
}

func TestImportWaitsForAMissingDirectoryWithReferences(t *testing.T) {
	t.Parallel()
	f := newAdoptionFixture(t, 1)
	store, directory := openRetainingStore(t, f.fs, testRetention), f.fs.PathDir(f.fs.PathDir(f.paths[0]))
	requireNoError(t, errors.Join(f.importArchive(store), store.Close(), f.fs.RemoveAll(testDirectory), f.fs.Rename(directory, "/moved")))
	store = openRetainingStore(t, f.fs, testRetention)
	if err := f.importArchive(store); !errors.Is(err, periodfile.ErrMissing) {
		t.Fatalf("the import has the error %v, expected that the files of %s are missing", err, directory)
	}
	requireNoError(t, f.fs.Rename("/moved", directory))
	f.requireImport(f.fs, store, nil)
}

func TestImportWaitsForMissingFilesOfAStoreThatOmitsOlderLinks(t *testing.T) {
	t.Parallel()
	f := &adoptionFixture{workload: newWorkload(1), t: t, fs: vfs.NewMem()}
	f.commitRandom(t, openTestStore(t, vfs.NewMem()), 40)
	store := f.openOmittingStore()
	ownPaths := listPeriodFiles(f.fs)
	f.commitAndArchive(t, store, 10)
	f.archiveEverything(t, store)
	requireNoError(t, errors.Join(store.Close(), f.fs.RemoveAll(testDirectory)))
	store = openRetainingStore(t, f.fs, testRetention)
	requireNoError(t, errors.Join(f.importArchive(store), store.Close()))
	paths := listPeriodFiles(f.fs)
	firstIndex := slices.IndexFunc(paths, func(path string) bool { return !strings.Contains(path, periodfile.OwnSuffix) })
	for _, path := range []string{paths[firstIndex], ownPaths[0], ownPaths[len(ownPaths)-1]} {
		f.requireWaitForFile(path, int(store.archive.getLinkCount()))
	}
}

// openStoreOfEpoch returns a store of epoch in a new data directory.
func (f *adoptionFixture) openStoreOfEpoch(epoch testroster.Epoch) *Store {
	f.t.Helper()
	options := newTestOptions(f.fs)
	options.Directory, options.Retention, options.Roster, options.Rosters = f.t.TempDir(), testRetention, epoch.Roster, epoch.File
	store, err := openStore(options, smallTuning)
	requireNoError(f.t, err)
	f.t.Cleanup(func() { store.Close() })
	return store
}

// archiveEpoch returns the path of a new file with two links of epoch.
func (f *adoptionFixture) archiveEpoch(epoch testroster.Epoch) string {
	f.t.Helper()
	earlierPaths, heads, store := listPeriodFiles(f.fs), epoch.GetStartHeads(), f.openStoreOfEpoch(epoch)
	links := epoch.Deliver(heads, startTime, epoch.SignOpening(0, 1, heads[0]))
	links = append(links, epoch.Deliver(heads, startTime, epoch.SignBatch(0, heads[0], startTime, evidence.Content{}))...)
	requireNoError(f.t, store.Commit([]Write{{Deliveries: links}}))
	requireNoError(f.t, errors.Join(store.ArchivePeriods(f.t.Context(), startTime.Add(24*time.Hour), failFetch), store.Close()))
	return slices.DeleteFunc(listPeriodFiles(f.fs), func(path string) bool { return slices.Contains(earlierPaths, path) })[0]
}

// A recovery has taken the number of an epoch that a restore has undone, and the files of both have the same ordinals.
func TestFilesOfAnUndoneEpochHideNoMissingFile(t *testing.T) {
	t.Parallel()
	f, first := &adoptionFixture{workload: newWorkload(0), t: t, fs: vfs.NewMem()}, testroster.NewFirstEpoch(4)
	current := first.Adopt(first.NewSuccessor(nil, nil), first.GetStartHeads(), startTime)
	f.archiveEpoch(first.Adopt(first.NewSuccessor(nil, []string{"node-1"}), first.GetStartHeads(), startTime))
	path := f.archiveEpoch(current)
	requireNoError(t, f.fs.Rename(path, "/moved"))
	store := f.openStoreOfEpoch(current)
	requireMissingFile(t, f.importArchive(store), path)
	requireNoError(t, errors.Join(f.fs.Rename("/moved", path), f.importArchive(store)))
	if count := store.archive.getLinkCount(); count != 2 {
		t.Errorf("the store has %d rows, expected 2", count)
	}
}

// Two stores have written files of the same links.
func TestOnlyAnIntactFileStandsForAMissingOneOfAnotherStore(t *testing.T) {
	t.Parallel()
	f := &adoptionFixture{workload: newWorkload(0), t: t, fs: vfs.NewMem()}
	links := extendBranch(nil, 1, 20, startTime)
	firstPaths, secondPaths := archiveBranch(t, f.fs, links), archiveBranch(t, f.fs, links)
	requireNoError(t, f.fs.Remove(secondPaths[2]))
	editFile(t, f.fs, firstPaths[1], func(data []byte) []byte { return data[:len(data)/2] })
	f.requireWaitForFile(secondPaths[1], len(links))
}
