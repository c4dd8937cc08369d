package store

import (
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// reviewedArchive is a store whose review has rewritten period files, with a backup from before that.
type reviewedArchive struct {
	fs, backup  *vfs.MemFS
	store, peer *Store
	load        *workload
}

func openReviewedArchive(t *testing.T) *reviewedArchive {
	t.Helper()
	confirmed, stripped := buildConfirmedChain(100)
	for index := range 50 {
		stripped[index].Certificate = nil
	}
	a := &reviewedArchive{fs: copyWithoutReview(t, stripped, testRetention, 4), load: &workload{model: model{deliveries: confirmed}}}
	a.backup, a.peer = a.fs.CrashClone(vfs.CrashCloneCfg{}), openStoreWithLinks(t, vfs.NewMem(), confirmed)
	a.store = openStoreWithLinks(t, a.fs, nil)
	reviewAllReleases(t, a.store, a.peer)
	return a
}

func (a *reviewedArchive) removeFiles(t *testing.T) {
	t.Helper()
	for _, path := range listPeriodFiles(a.fs) {
		requireNoError(t, a.fs.Remove(path))
	}
}

func (a *reviewedArchive) restoreBackup(t *testing.T) {
	t.Helper()
	a.removeFiles(t)
	for _, path := range listPeriodFiles(a.backup) {
		requireNoError(t, vfs.CopyAcrossFS(a.backup, path, a.fs, path))
	}
}

// requireReviewed does the work of a minute, and requires the certificates of the peer and no further review.
func (a *reviewedArchive) requireReviewed(t *testing.T) {
	t.Helper()
	for range 60 {
		requireNoError(t, a.store.ArchivePeriods(t.Context(), startTime.Add(2*time.Hour), failFetch))
	}
	reviewAllReleases(t, a.store, a.peer)
	requireIntact(t, a.store, a.load.model)
	requireNoError(t, a.store.Close())
	a.store = openStoreWithLinks(t, a.fs, nil)
	if hasAdvanced, err := a.store.ReviewReleases(t.Context(), nil); hasAdvanced || err != nil {
		t.Errorf("result is %t and %v after the review, expected false and nil", hasAdvanced, err)
	}
}

func TestArchiveBackupFromBeforeTheReviewIsReviewedAgain(t *testing.T) {
	t.Parallel()
	a := openReviewedArchive(t)
	for range 2 {
		requireNoError(t, a.store.Close())
		a.restoreBackup(t)
		a.store = openStoreWithLinks(t, a.fs, nil)
		reviewAllReleases(t, a.store, a.peer)
		requireIntact(t, a.store, a.load.model)
		a.requireReviewed(t)
		if paths := strings.Join(listPeriodFiles(a.fs), " "); !strings.Contains(paths, ".r1_") {
			t.Errorf("the period files are %s, expected one that has been rewritten with its certificates", paths)
		}
	}
}

func TestArchiveBackupThatIsRestoredWithoutARestartIsReviewedAgain(t *testing.T) {
	t.Parallel()
	a := openReviewedArchive(t)
	a.requireReviewed(t)
	requireNoError(t, a.store.ArchivePeriods(t.Context(), startTime.Add(2*time.Hour), failFetch))
	reviewAllReleases(t, a.store, a.peer)
	a.restoreBackup(t)
	a.requireReviewed(t)
}

func TestArchiveBackupThatReplacesFetchedFilesIsReviewedAgain(t *testing.T) {
	t.Parallel()
	a := openReviewedArchive(t)
	requireNoError(t, a.store.Close())
	a.removeFiles(t)
	a.store = openStoreWithLinks(t, a.fs, nil)
	requireNoError(t, a.store.ArchivePeriods(t.Context(), startTime.Add(2*time.Hour), a.load.fetchLinks))
	reviewAllReleases(t, a.store, a.peer)
	requireNoError(t, a.store.Close())
	a.restoreBackup(t)
	a.store = openStoreWithLinks(t, a.fs, nil)
	a.requireReviewed(t)
}

func TestArchiveOfAManifestWithoutRevisionsIsReviewedAgain(t *testing.T) {
	t.Parallel()
	a := openReviewedArchive(t)
	requireNoError(t, a.store.Close())
	loaded, err := a.store.readManifest()
	requireNoError(t, err)
	frame := encodeThirdReleaseManifest(a.store, &loaded)
	writeManifestFrame(t, a.fs, a.store, frame[:len(frame)-revisionsSize])
	a.restoreBackup(t)
	a.store = openStoreWithLinks(t, a.fs, nil)
	a.requireReviewed(t)
}
