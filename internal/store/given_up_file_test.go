package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// The operator gives up the first of two missing files. A restore then waits only for the second.
func TestStatsNameTheNextMissingFileAfterOneIsGivenUp(t *testing.T) {
	t.Parallel()
	_, fs, store := openMovedHistory(t)
	paths, first := listPeriodFiles(fs), findPeriodFile(t, store, 0)
	third := findPeriodFile(t, store, findPeriodFile(t, store, first.End).End)
	requireNoError(t, errors.Join(store.Close(), fs.Remove(paths[0]), fs.Remove(paths[2])))
	store = openRetainingStore(t, fs, testRetention)
	if err := readMovedLink(store, 0); !errors.Is(err, periodfile.ErrMissing) {
		t.Fatalf("the error is %v, expected ErrMissing", err)
	}
	requireMissingFile(t, store.GetStats().RetentionError, paths[0])
	(&adoptionFixture{t: t, fs: fs.(*vfs.MemFS)}).giveUpFile(paths[0])
	waitUntil(t, "a wrong read of the empty file", func() bool { return store.ClassifyRead(readMovedLink(store, 0)) == ReadWrong })
	if err := readMovedLink(store, third.First); !errors.Is(err, periodfile.ErrMissing) {
		t.Fatalf("the error is %v, expected ErrMissing", err)
	}
	requireMissingFile(t, store.GetStats().RetentionError, paths[2])

	otherEpoch := Stats{RetentionError: readMovedLink(store, 0)}
	otherEpoch.Include(new(store.GetStats()))
	requireMissingFile(t, otherEpoch.RetentionError, paths[2])
}

// A final list without the links of a missing file would claim them, and the recovery would leave their hole undeclared.
func TestCheckOfLinksIsIncompleteUntilAMissingFileIsGivenUp(t *testing.T) {
	t.Parallel()
	_, fs, store := openMovedHistory(t)
	path := listPeriodFiles(fs)[0]
	requireNoError(t, errors.Join(store.Close(), fs.Remove(path)))
	store = openRetainingStore(t, fs, testRetention)
	checkLinks := func() bool { return store.CheckLinks(t.Context(), func() bool { return true }) }
	if checkLinks() {
		t.Fatal("the check is complete, expected that it waits for the missing file")
	}
	(&adoptionFixture{t: t, fs: fs.(*vfs.MemFS)}).giveUpFile(path)
	waitUntil(t, "a complete check", checkLinks)
	if len(listDamagedLinks(store, 1)) == 0 {
		t.Error("the store lists no missing link, expected those of the empty file")
	}
}
