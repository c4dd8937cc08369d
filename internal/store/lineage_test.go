package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/store/superblock"
)

func hasVersion(store *Store, listed superblock.StoreVersion) bool {
	found := store.GetVersion()
	return found.Lineage == listed.Lineage && found.CommitCount >= listed.CommitCount
}

// requireVersion requires that store has lost nothing of listed, unless that is zero.
func requireVersion(t *testing.T, store *Store, listed superblock.StoreVersion) {
	t.Helper()
	if listed.Lineage != 0 && !hasVersion(store, listed) {
		t.Fatalf("version is %+v, expected at least %+v", store.GetVersion(), listed)
	}
}

// killAfterCommit returns the files of a store that was killed after its first commit, and its versions before and after that.
func killAfterCommit(t *testing.T) (image *vfs.MemFS, before, after superblock.StoreVersion) {
	t.Helper()
	fs := vfs.NewCrashableMem()
	store := openTestStore(t, fs)
	before = store.GetVersion()
	requireNoError(t, store.Commit([]Write{{}}))
	return fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(1, 1))}), before, store.GetVersion()
}

func zeroFiles(t *testing.T, fs vfs.FS, prefixes ...string) {
	t.Helper()
	for _, name := range listTestFiles(t, fs, prefixes...) {
		writeTestFile(t, fs, name, make([]byte, len(readTestFile(t, fs, name))))
	}
}

// The superblock lists none of the lost commits, and the recovery is interrupted at each step.
func TestLossOfFilesChangesTheLineage(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ emptied, removed []string }{
		{emptied: []string{logPrefix}},
		{emptied: []string{logPrefix, syncMarkPrefix}},
		{emptied: []string{manifestPrefix, syncMarkPrefix}},
		{removed: []string{syncMarkPrefix}},
		{removed: []string{formatFileName(logPrefix, 0)}, emptied: []string{syncMarkPrefix}},
		{removed: []string{formatFileName(logPrefix, 1)}, emptied: []string{syncMarkPrefix}},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			fs, listed, _ := killAfterCommit(t)
			truncateFiles(t, fs, listTestFiles(t, fs, test.emptied...)...)
			for _, name := range listTestFiles(t, fs, test.removed...) {
				requireNoError(t, fs.Remove(fs.PathJoin(testDirectory, name)))
			}
			synced := vfs.NewCrashableMem()
			_, err := vfs.Clone(fs, synced, "/", "/", vfs.CloneSync)
			requireNoError(t, err)
			images := collectCrashImages(synced, func(fs vfs.FS) { requireNoError(t, openTestStore(t, fs).Close()) })
			for index, image := range append(images, synced) {
				if hasVersion(openTestStore(t, image), listed) {
					t.Errorf("image %d of %d has the version %+v, expected another lineage", index, len(images), listed)
				}
			}
		})
	}
}

func TestZeroedLogAndSyncMarkLackTheListedCommits(t *testing.T) {
	t.Parallel()
	fs, _, listed := killAfterCommit(t)
	zeroFiles(t, fs, logPrefix, syncMarkPrefix)
	if hasVersion(openTestStore(t, fs), listed) {
		t.Errorf("the store has the version %+v, expected fewer commits", listed)
	}
}

func TestZeroedLogChangesTheLineageAfterACheckpoint(t *testing.T) {
	t.Parallel()
	for _, prefix := range []string{logPrefix, syncMarkPrefix} {
		fs, _, listed := killAfterCommit(t)
		requireNoError(t, openTestStore(t, fs).Close())
		zeroFiles(t, fs, prefix, syncMarkPrefix)
		options, writeError := newTestOptions(fs), errors.New("disk is full")
		options.PrepareWrites = func() error { return writeError }
		store, err := openStore(options, smallTuning)
		requireNoError(t, err)
		isIntactWhileFull := hasVersion(store, listed)
		writeError = nil
		_, err = store.Recover()
		requireNoError(t, errors.Join(err, store.Close()))
		if expected := prefix == syncMarkPrefix; isIntactWhileFull != expected || hasVersion(store, listed) != expected {
			t.Errorf("version is %+v after the loss of %s*, expected %+v: %t", store.GetVersion(), prefix, listed, expected)
		}
	}
}

func TestEarlierReleaseHasLineage0UnlessItLacksALogFile(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		version  byte
		removed  string
		isIntact bool
	}{{4, syncMarkPrefix, true}, {4, logPrefix, false}, {5, probePrefix, true}, {5, syncMarkPrefix, false}, {5, logPrefix, false}} {
		fs := vfs.NewCrashableMem()
		store := openTestStore(t, fs)
		newWorkload(1).commitRandom(t, store, 3)
		requireNoError(t, errors.Join(store.ProbeDisk(), store.Close()))
		writeEarlierManifest(t, fs, store, test.version)
		requireNoError(t, fs.Remove(fs.PathJoin(testDirectory, formatFileName(test.removed, 0))))
		requireNoError(t, store.directory.syncEntries())
		images := collectCrashImages(fs, func(fs vfs.FS) { requireNoError(t, openTestStore(t, fs).Close()) })
		for index, image := range append(images, fs) {
			if lineage := openTestStore(t, image).GetVersion().Lineage; (lineage == 0) != test.isIntact {
				t.Errorf("%+v: lineage of image %d is %x", test, index, lineage)
			}
		}
	}
}
