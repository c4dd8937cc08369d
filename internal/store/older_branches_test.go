package store

import (
	"context"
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
	for expected, stored := range map[bool][]evidence.Delivery{true: links[:skippedHeight], false: discarded} {
		store := openTestStore(t, vfs.NewMem())
		_, err := store.StartAt(links[skippedHeight:], links[skippedHeight].Stamp.Latest)
		requireNoError(t, err)
		older, err := store.prepareOlderStore()
		requireNoError(t, err)
		requireNoError(t, older.Commit([]Write{{IsSnapshot: older.NeedsSnapshot(), Deliveries: stored}}))
		_, err = store.FetchOlderLinks(t.Context(), failFetch)
		requireNoError(t, err)
		if height := store.ListOlderHeads()[0].Height; store.HasProvenOlderChain(0) != expected || height != skippedHeight {
			t.Errorf("HasProvenOlderChain is %t at height %d, expected %t at %d",
				store.HasProvenOlderChain(0), height, expected, skippedHeight)
		}
	}
}

func TestUnreadableSuccessorProvesNoOlderChain(t *testing.T) {
	t.Parallel()
	const skippedHeight = 4
	_, links := buildConfirmedChain(skippedHeight + 1)
	discarded := buildRuns(make([]evidence.Head, testGroup.GetMemberCount()), []int{0}, skippedHeight-1, 1)[0]
	fs, latest := vfs.NewMem(), links[skippedHeight].Stamp.Latest
	store := openRetainingStore(t, fs, testRetention)
	_, err := store.StartAt(links[skippedHeight:], latest)
	requireNoError(t, err)
	load := newWorkload(1)
	load.now = latest
	load.archiveEverything(t, store)
	reopenWithoutArchive := func() {
		requireNoError(t, store.Close())
		store = openRetainingStore(t, fs, testRetention)
		requireNoError(t, fs.Rename(testRetention.Directory, "/volume"))
	}
	fetchLinks := func(reply []evidence.Delivery) error {
		_, err := store.FetchOlderLinks(t.Context(), func(context.Context, []uint64) ([]evidence.Delivery, error) { return reply, nil })
		return err
	}
	reopenWithoutArchive()
	if err := fetchLinks(discarded); err == nil || store.ListOlderHeads()[0].Height != 0 {
		t.Fatalf("the older head is at height %d with the error %v, expected 0 and an error", store.ListOlderHeads()[0].Height, err)
	}
	requireNoError(t, fs.Rename("/volume", testRetention.Directory))
	requireNoError(t, fetchLinks(links))

	reopenWithoutArchive()
	if !store.HasProvenOlderChain(0) {
		t.Fatal("HasProvenOlderChain is false after a restart, expected true from the saved digest")
	}
	proofPath := store.older.Load().directory.getPath(formatFileName(provenPrefix, 0))
	flipBit(t, fs, proofPath[len(testDirectory):], 0)
	requireNoError(t, fs.Rename("/volume", testRetention.Directory))
	reopenWithoutArchive()
	if store.HasProvenOlderChain(0) {
		t.Fatal("HasProvenOlderChain is true with another saved digest, expected false")
	}
	// An earlier release has saved no digest.
	requireNoError(t, fs.Remove(proofPath))
	requireNoError(t, fs.Rename("/volume", testRetention.Directory))
	reopenWithoutArchive()
	for _, isMounted := range []bool{false, true} {
		if isMounted {
			requireNoError(t, fs.Rename("/volume", testRetention.Directory))
		}
		requireNoError(t, fetchLinks(nil))
		if isProven := store.HasProvenOlderChain(0); isProven != isMounted {
			t.Errorf("HasProvenOlderChain is %t, expected %t", isProven, isMounted)
		}
	}
}
