package store

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// listAllDamage reads every link as a peer's survey does, and returns the damage.
func listAllDamage(t *testing.T, store *Store, links []evidence.Delivery) []Hole {
	t.Helper()
	waitForRebuild(t, store)
	for _, link := range links {
		_, err := store.FindSuppliedLink(link.Ready.Sender, link.Ready.Height-1, time.Now().Add(time.Hour))
		requireNoError(t, err)
	}
	return store.ListDamage()
}

// requireRepairFromFiles requires that store has damage, and gets all links of load without a peer.
func requireRepairFromFiles(t *testing.T, store *Store, load *workload) {
	t.Helper()
	if len(listAllDamage(t, store, load.model.deliveries)) == 0 {
		t.Fatal("the store lists no damage, expected a hole")
	}
	_, err := store.RepairFromFiles(t.Context())
	requireNoError(t, err)
	if holes := listAllDamage(t, store, load.model.deliveries); len(holes) > 0 {
		t.Fatalf("the holes are %v, expected none", holes)
	}
	checkUnorderedReads(t, store, load.model)
}

var damagedPrefixes = map[string][]string{"records": {archivePrefix}, "records and rows": {archivePrefix, rowsPrefix}}

// createDamagedHistory returns a closed store with period files of all links, whose files with prefixes are truncated.
func createDamagedHistory(t *testing.T, prefixes []string) (*workload, vfs.FS, Retention) {
	t.Helper()
	load, fs, retention := newWorkload(1), vfs.NewMem(), testRetention
	retention.LocalDuration = 0
	store := openRetainingStore(t, fs, retention)
	load.commitAndArchive(t, store, 10)
	load.archiveEverything(t, store)
	requireNoError(t, errors.Join(store.writer.Load().writeCheckpoint(nil), store.Close()))
	truncateFiles(t, fs, listTestFiles(t, fs, prefixes...)...)
	return load, fs, retention
}

func TestDamagedLocalLinksAreRepairedFromTheirPeriodFiles(t *testing.T) {
	t.Parallel()
	for name, prefixes := range damagedPrefixes {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			load, fs, retention := createDamagedHistory(t, prefixes)
			requireRepairFromFiles(t, openRetainingStore(t, fs, retention), load)
		})
	}
}

// requireSearchWait requires that a search waits for path, which is at /moved, and repairs all links after its return.
func requireSearchWait(t *testing.T, load *workload, fs vfs.FS, retention Retention, path string) {
	t.Helper()
	store := openRetainingStore(t, fs, retention)
	listAllDamage(t, store, load.model.deliveries)
	_, err := store.RepairFromFiles(t.Context())
	requireMissingFile(t, err, path)
	requireNoError(t, fs.Rename("/moved", path))
	requireRepairFromFiles(t, store, load)
}

func TestSearchWaitsForAMissingFile(t *testing.T) {
	t.Parallel()
	for name, prefixes := range damagedPrefixes {
		for _, isNewest := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", newest ", isNewest), func(t *testing.T) {
				t.Parallel()
				load, fs, retention := createDamagedHistory(t, prefixes)
				paths := listPeriodFiles(fs)
				path := paths[1]
				if isNewest {
					path = paths[len(paths)-1]
				}
				requireNoError(t, fs.Rename(path, "/moved"))
				requireSearchWait(t, load, fs, retention, path)
			})
		}
	}
}

func TestDamagedPeriodFileIsRepairedFromFilesInAnotherOrder(t *testing.T) {
	t.Parallel()
	f := newAdoptionFixture(t, 1)
	bySender := slices.Clone(f.model.deliveries)
	slices.SortStableFunc(bySender, func(left, right evidence.Delivery) int { return left.Ready.Sender - right.Ready.Sender })
	store := openRetainingStore(t, f.fs, testRetention)
	requireNoError(t, f.importArchive(store))
	requireNoError(t, errors.Join(store.Close(), f.fs.Rename(testDirectory, "/backup")))
	archiveBranch(t, f.fs, bySender)
	requireNoError(t, f.fs.Rename("/backup", testDirectory))
	editFile(t, f.fs, f.paths[2], func([]byte) []byte { return nil })
	requireRepairFromFiles(t, openRetainingStore(t, f.fs, testRetention), f.workload)
}

func TestSearchTakesNoLinkOfAnotherBranchAndWaitsForTheArchive(t *testing.T) {
	t.Parallel()
	fs, prefix := vfs.NewMem(), extendBranch(nil, 1, 12, startTime)
	archiveBranch(t, fs, extendBranch(prefix, 3, 20, startTime.Add(time.Minute)))
	links, store := extendBranch(prefix, 2, 20, startTime.Add(time.Hour)), openRetainingStore(t, fs, testRetention)
	requireNoError(t, errors.Join(store.CommitAcrossHoles(slices.Concat(links[:14], links[20:]), false),
		fs.Rename(testRetention.Directory, "/mount/unmounted")))
	expected := listAllDamage(t, store, links)
	if _, err := store.RepairFromFiles(t.Context()); err == nil || store.GetStats().RetentionError == nil {
		t.Errorf("the search has the error %v without archive_dir, expected one that the status reports", err)
	}
	requireNoError(t, fs.Rename("/mount/unmounted", testRetention.Directory))
	for _, isExpected := range []bool{true, false} {
		if hasSearched, err := store.RepairFromFiles(t.Context()); hasSearched != isExpected || err != nil {
			t.Errorf("hasSearched is %t with the error %v, expected %t", hasSearched, err, isExpected)
		}
	}
	if holes := listAllDamage(t, store, links); len(holes) != 1 || !slices.Equal(holes, expected) {
		t.Errorf("the holes are %v, expected %v", holes, expected)
	}
}
