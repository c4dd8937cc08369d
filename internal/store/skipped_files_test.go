package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// adoptAfterCheckpointStart returns the error of AdoptOlderFiles before a recovery. The store has started from a checkpoint
// with an empty archive, and has written files only for later links.
func adoptAfterCheckpointStart(t *testing.T, isReopened bool) error {
	t.Helper()
	f := &adoptionFixture{workload: newWorkload(1), t: t, fs: vfs.NewMem()}
	f.commitRandom(t, openTestStore(t, vfs.NewMem()), 40)
	store := f.openSkippingStore(f.fs, testRetention)
	f.commitAndArchive(t, store, 10)
	f.archiveEverything(t, store)
	if isReopened {
		requireNoError(t, store.Close())
		store = f.openSkippingStore(f.fs, testRetention)
	}
	adoption := f.newAdoption()
	adoption.WaitsForAccess, adoption.PrecedesRecovery = true, true
	_, err := store.AdoptOlderFiles(t.Context(), adoption)
	return err
}

func TestRecoveryAwaitsNoFileOfLinksThatWereNeverFetched(t *testing.T) {
	t.Parallel()
	requireNoError(t, adoptAfterCheckpointStart(t, false))
}

// A backup from before the fetch, beside an archive that has lost the directory of the skipped links, has the same files.
func TestRestartedNodeAwaitsNoFileOfLinksThatWereNeverFetched(t *testing.T) {
	t.Parallel()
	err := adoptAfterCheckpointStart(t, true)
	if !errors.Is(err, periodfile.ErrMissing) {
		requireNoError(t, err)
	}
	knownbug.ExpectFailure(t, "F667", err)
}
