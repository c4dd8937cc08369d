package store

import (
	"errors"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// createRestoredHistory returns a closed store that has reused heights after a restore, and the files of the discarded branch.
func createRestoredHistory(t *testing.T) (load *workload, fs vfs.FS, staleFiles archiveBackup) {
	t.Helper()
	common, fs, staleFiles := newWorkload(1), vfs.NewMem(), archiveBackup{}
	extendHistory := func(load *workload) {
		store := openRetainingStore(t, fs, testRetention)
		for range 2 { // A missing file then leaves links of the same branch below it.
			load.commitWithoutSnapshots(t, store, 4)
			load.archiveEverything(t, store)
		}
		requireNoError(t, store.Close())
	}
	extendHistory(common)
	_, err := vfs.Clone(fs, fs, testDirectory, "/backup")
	requireNoError(t, err)
	extendHistory(&workload{random: rand.New(rand.NewPCG(8, 0)), now: common.now, model: common.model})
	staleFiles.copyNewFiles(t, fs)
	requireNoError(t, fs.RemoveAll(testDirectory))
	_, err = vfs.Clone(fs, fs, "/backup", testDirectory)
	requireNoError(t, err)
	load = &workload{random: rand.New(rand.NewPCG(8, 0)), now: common.now.Add(time.Hour), model: common.model}
	extendHistory(load)
	return load, fs, staleFiles
}

func TestRebuildIgnoresTheLinksOfADiscardedBranch(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		lostPrefixes    []string
		hasCurrentFiles bool
	}{
		"rows":                             {[]string{rowsPrefix}, true},
		"rows and index":                   {[]string{rowsPrefix, runPrefix}, true},
		"rows, only stale files":           {[]string{rowsPrefix}, false},
		"rows and index, only stale files": {[]string{rowsPrefix, runPrefix}, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			load, fs, staleFiles := createRestoredHistory(t)
			fetch := load.fetchLinks
			if test.hasCurrentFiles {
				fetch = failFetch
				staleFiles.copyNewFiles(t, fs)
			}
			staleFiles.restoreFiles(t, fs)
			truncateFiles(t, fs, listTestFiles(t, fs, test.lostPrefixes...)...)
			store := openRetainingStore(t, fs, testRetention)
			var damage, archiveError error
			for range len(load.model.deliveries) { // Each pass restores at least one link.
				waitForRebuild(t, store)
				if damage = checkReads(t, store, load.model); damage == nil {
					return
				}
				waitForRebuild(t, store)
				archiveError = store.ArchivePeriods(t.Context(), load.now, fetch)
			}
			t.Fatal(errors.Join(damage, archiveError))
		})
	}
}

// openDamagedRestoredHistory returns the store of createRestoredHistory with further local links,
// the files of both branches, and the files of lostPrefixes truncated.
func openDamagedRestoredHistory(t *testing.T, lostPrefixes ...string) (*Store, *workload) {
	t.Helper()
	load, fs, files := createRestoredHistory(t)
	store := openRetainingStore(t, fs, testRetention)
	load.commitWithoutSnapshots(t, store, 8)
	requireNoError(t, store.writer.Load().writeCheckpoint(nil))
	requireNoError(t, store.Close())
	files.copyNewFiles(t, fs)
	files.restoreFiles(t, fs)
	truncateFiles(t, fs, listTestFiles(t, fs, lostPrefixes...)...)
	return openRetainingStore(t, fs, testRetention), load
}

func TestRebuildTracesRemovedLinksFromLocalLinks(t *testing.T) {
	t.Parallel()
	for _, lostPrefixes := range [][]string{{rowsPrefix}, {rowsPrefix, archivePrefix}} {
		store, load := openDamagedRestoredHistory(t, lostPrefixes...)
		repairUntilIntact(t, store, load.model)
		requireNoError(t, checkReads(t, store, load.model))
	}
}

func TestReadOfAnUnprovenLinkStartsNoRebuildBeforeTheRepair(t *testing.T) {
	t.Parallel()
	store, _ := openDamagedRestoredHistory(t, rowsPrefix, archivePrefix)
	waitForRebuild(t, store)
	_, err := store.GetRecord(0, 1)
	requireErrorText(t, err, "its row is lost")
	if strings.Contains(err.Error(), "index: ") || store.GetStats().IsIndexDamaged {
		t.Errorf("the read has reported index damage with %q, expected no rebuild while local links are damaged", err)
	}
}
