package store

import (
	"context"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// fetchBelowHole starts a store from a checkpoint at skippedCount, declares the heights 11 to 20 lost, and fetches the skipped links.
func fetchBelowHole(t *testing.T, skippedCount int) error {
	t.Helper()
	links, _ := buildConfirmedChain(30)
	store, head := openTestStore(t, vfs.NewMem()), links[skippedCount-1]
	_, err := store.StartAbove([]evidence.Delivery{head}, head.Stamp.Latest)
	requireNoError(t, err)
	requireNoError(t, store.Commit([]Write{{IsSnapshot: store.NeedsSnapshot(), Deliveries: links[skippedCount:10]}}))
	requireNoError(t, store.CommitAcrossHoles(links[20:], false))
	waitUntil(t, "the hole is listed", func() bool { return !store.GetStats().IsIndexDamaged && len(store.ListDamage()) > 0 })
	store.SetLosses([]evidence.Loss{buildLoss(links, 10, 20)})
	_, err = store.FetchOlderLinks(t.Context(), func(context.Context, []uint64) ([]evidence.Delivery, error) {
		return links[:skippedCount], nil
	})
	return err
}

func TestSkippedLinksDirectlyBelowADeclaredHoleAreFetched(t *testing.T) {
	t.Parallel()
	requireNoError(t, fetchBelowHole(t, 9))
	requireNoError(t, fetchBelowHole(t, 10))
}
