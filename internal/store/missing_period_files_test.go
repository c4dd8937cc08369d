package store

import (
	"errors"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// requireMissingFile returns the path in err, which must have the ordinals of removedPath.
func requireMissingFile(t *testing.T, err error, removedPath string) string {
	t.Helper()
	if !errors.Is(err, periodfile.ErrMissing) {
		t.Fatalf("the error is %v, expected that %s is missing", err, removedPath)
	}
	path := regexp.MustCompile(`/\S+\.export`).FindString(err.Error())
	if !strings.HasSuffix(path, removedPath[strings.LastIndex(removedPath, "_"):]) {
		t.Fatalf("the error is %v, expected the ordinals of %s", err, removedPath)
	}
	return path
}

func TestImportWaitsForAMissingFile(t *testing.T) {
	t.Parallel()
	for _, index := range []int{0, 2} {
		f := newAdoptionFixture(t, 1)
		requireNoError(t, f.fs.Rename(f.paths[index], "/moved"))
		store := openRetainingStore(t, f.fs, testRetention)
		requireMissingFile(t, f.importArchive(store), f.paths[index])
		requireMissingFile(t, store.GetStats().RetentionError, f.paths[index])
		requireNoError(t, f.fs.Rename("/moved", f.paths[index]))
		f.requireImport(f.fs, store, nil)
	}
}

func TestImportPassesAnEmptyFileWithTheReportedName(t *testing.T) {
	t.Parallel()
	f := newAdoptionFixture(t, 1)
	requireNoError(t, f.fs.Remove(f.paths[2]))
	store := openRetainingStore(t, f.fs, testRetention)
	f.giveUpFile(requireMissingFile(t, f.importArchive(store), f.paths[2]))
	requireNoError(t, f.importArchive(store))
	if count := store.archive.getLinkCount(); count != uint64(len(f.model.deliveries)) {
		t.Errorf("the store has %d rows, expected %d", count, len(f.model.deliveries))
	}
}

// giveUpMovedFile returns a store with links, after an empty file with the path from editPath has replaced its third file.
func giveUpMovedFile(t *testing.T, editPath func(reported string) string) (*adoptionFixture, *Store) {
	t.Helper()
	f := &adoptionFixture{workload: newWorkload(0), t: t, fs: vfs.NewMem()}
	f.model.deliveries = extendBranch(nil, 1, 50, startTime)
	f.paths, f.now = archiveBranch(t, f.fs, f.model.deliveries), startTime.Add(testRetention.Period*1000)
	store := openRetainingStore(t, f.fs, testRetention)
	requireNoError(t, f.importArchive(store))
	requireNoError(t, errors.Join(store.Close(), f.fs.Remove(f.paths[2])))
	store = openRetainingStore(t, f.fs, testRetention)
	_, err := readStream(store, StreamOptions{})
	f.giveUpFile(editPath(requireMissingFile(t, err, f.paths[2])))
	return f, store
}

func TestEmptyFileGivesUpNoLinkOfAnotherFile(t *testing.T) {
	t.Parallel()
	for name, editPath := range map[string]func(string) string{
		"reported name": func(path string) string { return path },
		"open end":      func(path string) string { return path[:strings.LastIndex(path, "-")] + "-999999999999.export" },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, store := giveUpMovedFile(t, editPath)
			if holes := listAllDamage(t, store, f.model.deliveries); !slices.Equal(holes, []Hole{{0, 11, 15}}) {
				t.Errorf("the holes are %v, expected the heights of %s", holes, f.paths[2])
			}
		})
	}
}

func TestRebuildTracesRemovedLinksBelowADeclaredLoss(t *testing.T) {
	t.Parallel()
	f, store := giveUpMovedFile(t, func(path string) string { return path })
	links := f.model.deliveries
	listAllDamage(t, store, links)
	losses := listDamagedLinks(store, 1)
	requireNoError(t, store.Close())
	truncateFiles(t, f.fs, listTestFiles(t, f.fs, rowsPrefix)...)
	store = openRetainingStore(t, f.fs, testRetention)
	store.SetLosses(losses)
	store.requestRebuild()
	waitForRebuild(t, store)
	requireRecordsOfLinks(t, store, slices.Concat(links[:10], links[15:]))
}
