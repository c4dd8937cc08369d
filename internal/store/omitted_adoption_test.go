package store

import (
	"errors"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// openOmittingStore returns a store with Options.OmitsOlderLinks that has skipped the whole history, and has archived its own links.
func (f *adoptionFixture) openOmittingStore() *Store {
	f.t.Helper()
	skipping := f.openSkippingStore(f.fs, testRetention)
	sortedPath := skipping.older.Load().directory.path
	requireNoError(f.t, errors.Join(skipping.Close(), f.fs.RemoveAll(sortedPath)))
	options := newTestOptions(f.fs)
	options.Retention, options.OmitsOlderLinks = testRetention, true
	store, err := openStore(options, smallTuning)
	requireNoError(f.t, err)
	f.t.Cleanup(func() { store.Close() })
	requireNoError(f.t, f.completeHistory(store))
	f.archiveEverything(f.t, store)
	return store
}

func (f *adoptionFixture) adoptBeforeRecovery(store *Store) {
	f.t.Helper()
	adoption := f.newAdoption()
	adoption.WaitsForAccess, adoption.PrecedesRecovery = true, true
	for hasAdvanced := true; hasAdvanced; {
		var err error
		hasAdvanced, err = store.AdoptOlderFiles(f.t.Context(), adoption)
		requireNoError(f.t, err)
	}
}

func TestStoreThatOmitsOlderLinksAdoptsThemBeforeARecovery(t *testing.T) {
	t.Parallel()
	f := newAdoptionFixture(t, 1)
	store := f.openOmittingStore()
	if store.CountUnfetched() == 0 {
		t.Fatal("the store has all links, expected that it omits them without a recovery")
	}
	f.adoptBeforeRecovery(store)
	f.requireHistory(f.fs, store)
}

func TestStoreThatOmitsOlderLinksWaitsWhileAllTheirFilesAreMissing(t *testing.T) {
	t.Parallel()
	f := newAdoptionFixture(t, 1)
	store, adoption := f.openOmittingStore(), f.newAdoption()
	for index, path := range f.paths {
		requireNoError(t, f.fs.Rename(path, fmt.Sprint("/moved-", index)))
	}
	adoption.WaitsForAccess, adoption.PrecedesRecovery = true, true
	_, err := store.AdoptOlderFiles(t.Context(), adoption)
	requireMissingFile(t, err, f.paths[0])
	requireMissingFile(t, store.GetStats().RetentionError, f.paths[0])
	for index, path := range f.paths {
		requireNoError(t, f.fs.Rename(fmt.Sprint("/moved-", index), path))
	}
	f.adoptBeforeRecovery(store)
	f.requireHistory(f.fs, store)
}

func TestFilesOfAnOwnStoreAreImportedAndNotAdopted(t *testing.T) {
	t.Parallel()
	f := &adoptionFixture{workload: newWorkload(1), t: t, fs: vfs.NewMem()}
	f.commitRandom(t, openTestStore(t, vfs.NewMem()), 40)
	store := f.openOmittingStore()
	if f.adoptBeforeRecovery(store); store.own.Load() != nil || len(listPeriodFiles(f.fs)) == 0 {
		t.Fatalf("the files are %q, expected those of the own store, and no sorted store", listPeriodFiles(f.fs))
	}
	requireNoError(t, errors.Join(store.Close(), f.fs.RemoveAll(testDirectory)))
	store = openRetainingStore(t, f.fs, testRetention)
	if hasAdvanced, err := store.AdoptFiles(t.Context(), f.newAdoption()); hasAdvanced || err != nil {
		t.Fatalf("hasAdvanced is %t with the error %v, expected no adoption of one sender's order", hasAdvanced, err)
	}
	requireNoError(t, f.importArchive(store))
	if current := store.archive.getProgress(); current.linkCount == 0 || current.unsortedEnd != current.linkCount {
		t.Errorf("unsortedEnd is %d, expected the positive link count %d", current.unsortedEnd, current.linkCount)
	}
}
