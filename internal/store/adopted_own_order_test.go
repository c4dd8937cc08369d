package store

import (
	"cmp"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func TestStoreThatHasAdoptedOwnFilesIsReadInOrder(t *testing.T) {
	t.Parallel()
	for _, event := range []string{"restart", "live", "closed"} {
		t.Run(event, func(t *testing.T) {
			t.Parallel()
			requireOrderAfterOwnFiles(t, event)
		})
	}
}

// requireOrderAfterOwnFiles bypasses listCandidates, which in the fourth release also returned the files of an own store.
// event follows the catch-up.
func requireOrderAfterOwnFiles(t *testing.T, event string) {
	t.Helper()
	f := &adoptionFixture{workload: newWorkload(0), t: t, fs: vfs.NewMem()}
	links := generateLateLinks(0)
	slices.SortFunc(links, func(left, right evidence.Delivery) int { return cmp.Compare(left.Ready.Time, right.Ready.Time) })
	f.model.deliveries, f.now = links, startTime.Add(time.Minute)
	requireNoError(t, errors.Join(f.openOmittingStore().Close(), f.fs.RemoveAll(testDirectory)))

	store := openRetainingStore(t, f.fs, testRetention)
	adopter, err := store.newAdopter(f.newAdoption())
	requireNoError(t, err)
	files, err := adopter.listAllFiles()
	requireNoError(t, err)
	for index := range files {
		requireNoError(t, adopter.adoptFiles(t.Context(), files[index:index+1]))
	}
	heads := store.GetHeads()
	remaining := slices.DeleteFunc(slices.Clone(links), func(link evidence.Delivery) bool {
		return link.Ready.Height <= heads[link.Ready.Sender].Height
	})
	requireNoError(t, store.Commit([]Write{{Deliveries: remaining, IsSnapshot: store.NeedsSnapshot()}}))
	switch event {
	case "restart":
		requireNoError(t, store.Close())
		store = openRetainingStore(t, f.fs, testRetention)
	case "live":
		requireNoError(t, store.EndCatchUp())
	case "closed":
		store.SetFinished(true)
		store.SetFinished(false) // readStream expects no end.
	}

	stored, err := readStream(store, StreamOptions{})
	requireNoError(t, err)
	if expectedCount := len(f.model.listRecords(Filter{})); len(stored) != expectedCount {
		t.Fatalf("the stream has %d records, expected %d", len(stored), expectedCount)
	}
	requireNoError(t, compareRecords(stored, sortByInterval(stored)))
}
