package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// The store has started from a checkpoint with an empty archive, and has written files only for later links.
func TestRecoveryAwaitsNoFileOfLinksThatWereNeverFetched(t *testing.T) {
	t.Parallel()
	f := &adoptionFixture{workload: newWorkload(1), t: t, fs: vfs.NewMem()}
	f.commitRandom(t, openTestStore(t, vfs.NewMem()), 40)
	store := f.openSkippingStore(f.fs, testRetention)
	f.commitAndArchive(t, store, 10)
	f.archiveEverything(t, store)
	adoption := f.newAdoption()
	adoption.WaitsForAccess, adoption.PrecedesRecovery = true, true
	_, err := store.AdoptOlderFiles(t.Context(), adoption)
	if !errors.Is(err, periodfile.ErrMissing) {
		requireNoError(t, err)
	}
	knownbug.ExpectFailure(t, "F667", err)
}
