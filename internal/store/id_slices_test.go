package store

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
)

func TestIDLookupYieldsItsSlice(t *testing.T) {
	t.Parallel()
	load, store := newWorkload(1), openTestStore(t, vfs.NewMem())
	load.commitRandom(t, store, 30)
	var ids []string
	for _, record := range load.model.listRecords(Filter{Sender: new(0)}) {
		ids = append(ids, record.ID)
	}
	ids = slices.DeleteFunc(ids, func(id string) bool { return id == "" })
	lookup, reader := store.GetScheduler().NewTask(timeslice.Peer), store.GetScheduler().NewTask(timeslice.Request)
	requireNoError(t, lookup.AcquireSlice(t.Context()))
	hasRead := make(chan error, 1)
	go func() {
		hasRead <- reader.AcquireSlice(t.Context())
		reader.ReleaseSlice()
	}()
	scope := IDScope{MaxHeight: store.GetHeads()[0].Height}
	waitUntil(t, "another task gets a slice during a lookup", func() bool {
		_, err := store.FindIDs(timeslice.WithTask(t.Context(), lookup), scope, ids, func(*evidence.Record, uint64) {})
		requireNoError(t, err)
		return len(hasRead) > 0
	})
	lookup.ReleaseSlice()
	requireNoError(t, <-hasRead)
}
