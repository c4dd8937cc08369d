package store

import "testing"

// Only the data directory is rolled back, so archive_dir has links above its heads.
func TestArchiveAheadOfASnapshotProvesARollback(t *testing.T) {
	t.Parallel()
	load := newWorkload(11)
	fs := createHistory(t, load, 10)
	original := openRetainingStore(t, fs, testRetention)
	if load.archiveEverything(t, original); original.HasLaterArchiveFiles() {
		t.Error("HasLaterArchiveFiles is true for an intact store")
	}
	requireNoError(t, original.Close())
	load.discardBodies(t, fs)
	restored := openRetainingStore(t, fs, testRetention)
	if !restored.HasLaterArchiveFiles() {
		t.Error("HasLaterArchiveFiles is false, although archive_dir has later links")
	}
	if load.commitBodies(t, restored, "fetched"); restored.HasLaterArchiveFiles() {
		t.Error("HasLaterArchiveFiles is true after the store has caught up")
	}
}
