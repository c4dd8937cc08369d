package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// An earlier release did not compare the last skipped link with its successor.
func TestCompleteOlderChainOfAnotherBranchIsFound(t *testing.T) {
	t.Parallel()
	const skippedHeight = 4
	_, links := buildConfirmedChain(skippedHeight + 1)
	discarded := buildRuns(make([]evidence.Head, testGroup.GetMemberCount()), []int{0}, skippedHeight-1, 1)[0]
	for expected, stored := range map[bool][]evidence.Delivery{false: links[:skippedHeight], true: discarded} {
		store := openTestStore(t, vfs.NewMem())
		_, err := store.StartAt(links[skippedHeight:], links[skippedHeight].Stamp.Latest)
		requireNoError(t, err)
		older, err := store.prepareOlderStore()
		requireNoError(t, err)
		requireNoError(t, older.Commit([]Write{{IsSnapshot: older.NeedsSnapshot(), Deliveries: stored}}))
		_, err = store.FetchOlderLinks(t.Context(), failFetch)
		requireNoError(t, err)
		if height := store.ListOlderHeads()[0].Height; store.HasSeenOtherBranch() != expected || height != skippedHeight {
			t.Errorf("HasSeenOtherBranch is %t at height %d, expected %t at %d",
				store.HasSeenOtherBranch(), height, expected, skippedHeight)
		}
	}
}
