package store

import (
	"errors"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// Only the data directory is rolled back, so archive_dir has links above its heads.
func TestArchiveAheadOfASnapshotCountsAsLostState(t *testing.T) {
	t.Parallel()
	load := newWorkload(11)
	fs := createHistory(t, load, 10)
	original := openRetainingStore(t, fs, testRetention)
	requireNoError(t, original.Close())
	load.discardBodies(t, fs)
	var violation error
	if openRetainingStore(t, fs, testRetention).GetVersion().Lineage == original.GetVersion().Lineage {
		violation = errors.New("the store keeps its lineage, although archive_dir has later links")
	}
	knownbug.ExpectFailure(t, "F3", violation)
}
