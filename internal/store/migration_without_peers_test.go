package store

import (
	"errors"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// As TestMigrationEndsWithoutAFileThatNoPeerHas, but no peer has the links below the missing file either, so none proves a digest.
func TestMigrationServesIntactLinksBelowAMissingFileWithoutPeers(t *testing.T) {
	t.Parallel()
	load, fs, _ := createRestoredHistory(t)
	writeUnmigratedManifest(t, openRetainingStore(t, fs, testRetention))
	paths := listPeriodFiles(fs)
	requireNoError(t, fs.Remove(paths[len(paths)-1]))
	store := openRetainingStore(t, fs, testRetention)
	requestCount := 0
	waitUntil(t, "the migration ends or has requested a digest 3 times", func() bool {
		_ = store.ArchivePeriods(t.Context(), load.now, failFetch) // No peer has the file.
		if _, _, exists := store.TakeUnprovenLink(); exists {
			requestCount++
		}
		return requestCount >= 3 || store.archive.getMigration() == migration{}
	})
	_, violation := store.GetRecord(0, 1)
	if !errors.Is(violation, errUnchecked) {
		requireNoError(t, violation)
	}
	knownbug.ExpectFailure(t, "K318", violation)
}
