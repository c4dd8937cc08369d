package store

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/knownbug"
)

func TestArchiveBackupFromBeforeTheReviewIsReviewedAgain(t *testing.T) {
	t.Parallel()
	confirmed, stripped := buildConfirmedChain(100)
	for index := range 50 {
		stripped[index].Certificate = nil
	}
	fs := copyWithoutReview(t, stripped, testRetention, 4)
	backup, peer := fs.CrashClone(vfs.CrashCloneCfg{}), openStoreWithLinks(t, vfs.NewMem(), confirmed)
	store := openStoreWithLinks(t, fs, nil)
	reviewAllReleases(t, store, peer)
	requireNoError(t, store.Close())
	for _, path := range listPeriodFiles(fs) {
		requireNoError(t, fs.Remove(path))
	}
	for _, path := range listPeriodFiles(backup) {
		requireNoError(t, vfs.CopyAcrossFS(backup, path, fs, path))
	}
	store = openStoreWithLinks(t, fs, nil)
	requireNoError(t, store.ArchivePeriods(t.Context(), startTime.Add(2*time.Hour), failFetch))
	reviewAllReleases(t, store, peer)
	var violation error
	if !strings.Contains(strings.Join(listPeriodFiles(fs), " "), ".r1_") {
		violation = errors.New("no restored file has been rewritten with its certificates")
	}
	knownbug.ExpectFailure(t, "F211", violation)
}
