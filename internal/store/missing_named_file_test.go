package store

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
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
	requireNoError(t, f.fs.Remove(f.paths[len(f.paths)-1]))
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
