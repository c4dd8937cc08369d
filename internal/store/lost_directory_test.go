package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func removeTestFiles(t *testing.T, fs vfs.FS, prefix string) {
	t.Helper()
	for _, name := range listTestFiles(t, fs, prefix) {
		requireNoError(t, fs.RemoveAll(fs.PathJoin(testDirectory, name)))
	}
}

func requireRefusedRecovery(t *testing.T, store *Store, expected model) {
	t.Helper()
	if _, err := store.Recover(); !errors.Is(err, errFilesLost) || store.HasAllLinks() {
		t.Fatalf("Recover returns %v and HasAllLinks is %t, expected errFilesLost and false", err, store.HasAllLinks())
	}
	requireDeliveries(t, store, expected)
}

func TestStoreThatLosesItsFilesDoesNotContinueEmpty(t *testing.T) {
	t.Parallel()
	for _, commitCount := range []int{1, 30} {
		load, fs := newWorkload(7), vfs.NewMem()
		store := openTestStore(t, fs)
		load.commitRandom(t, store, commitCount)
		requireNoError(t, store.writer.Load().stopBackgroundWrites())
		requireNoError(t, fs.Rename(testDirectory, "/moved"))
		requireNoError(t, fs.MkdirAll(testDirectory, 0o700))
		if store.CheckFiles() == nil {
			t.Errorf("CheckFiles succeeds after %d commits, expected an error", commitCount)
		}
		requireRefusedRecovery(t, store, load.model)
		if names := listTestFiles(t, fs, ""); len(names) > 0 {
			t.Errorf("the empty directory has %q, expected no file", names)
		}

		requireNoError(t, errors.Join(fs.Remove(testDirectory), fs.Rename("/moved", testDirectory)))
		load.model = recoverModel(t, store, load.model)
		load.commitRandom(t, store, 2)
		requireNoError(t, checkReads(t, store, load.model))
	}
}

// stopBackgroundWrites keeps a checkpoint from racing with a test's changes to the files.
func (w *writer) stopBackgroundWrites() error {
	w.cancel()
	w.background.Wait()
	return w.getFailure()
}

func TestRecoveryRefusesAnEarlierManifest(t *testing.T) {
	t.Parallel()
	load, fs := newWorkload(7), vfs.NewMem()
	store := openTestStore(t, fs)
	earlier := readTestFile(t, fs, formatFileName(manifestPrefix, 0))
	load.commitRandom(t, store, 3)
	store.ReleaseBuffers()
	requireNoError(t, store.writer.Load().stopBackgroundWrites())
	for _, name := range listTestFiles(t, fs, manifestPrefix) {
		writeTestFile(t, fs, name, earlier)
	}
	requireRefusedRecovery(t, store, load.model)
}

func TestFinishedStoreKeepsTheLinksOfALostLog(t *testing.T) {
	t.Parallel()
	load, fs := newWorkload(7), vfs.NewMem()
	store := openTestStore(t, fs)
	requireNoError(t, store.writer.Load().stopBackgroundWrites())
	load.commitRandom(t, store, 3)
	store.SetFinished(true)
	removeTestFiles(t, fs, logPrefix)
	requireRefusedRecovery(t, store, load.model)
}

func TestDeletedOlderStoreIsFetchedAgain(t *testing.T) {
	t.Parallel()
	h, fs := newSkippedHistory(1), vfs.NewMem()
	store := openTestStore(t, fs)
	h.startStore(t, store)
	h.fetchEverything(t, store)
	requireNoError(t, store.older.Load().writer.Load().stopBackgroundWrites())
	removeTestFiles(t, fs, olderDirectoryPrefix)
	requireNoError(t, store.CheckFiles())
	h.fetchEverything(t, store)
	requireNoError(t, store.Close())
	h.requireAllReads(t, openTestStore(t, fs))
}
