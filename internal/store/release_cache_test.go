package store

import (
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/releasetime"
)

// countEarlierConfirmations returns how many certificates store offers to a peer that reviews links.
func countEarlierConfirmations(t *testing.T, store *Store, links []evidence.Delivery) int {
	t.Helper()
	questions, _ := releasetime.NewReview(testGroup.Roster, links).ListQuestions(0)
	reply, err := store.FindConfirmations(t.Context(), questions)
	if err != nil || len(reply.Answers) != len(links) {
		t.Fatalf("result is %d answers and %v, expected %d answers", len(reply.Answers), err, len(links))
	}
	return len(slices.DeleteFunc(reply.Answers, func(answer *evidence.Certificate) bool { return answer == nil }))
}

func openReadCountingStore(t *testing.T, links []evidence.Delivery) (*Store, *atomic.Int64) {
	t.Helper()
	var readCount atomic.Int64
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt {
			readCount.Add(1)
		}
		return nil
	}))
	requireNoError(t, openStoreWithLinks(t, fs, links).Close())
	return openStoreWithLinks(t, fs, nil), &readCount
}

func TestRepeatedDigestQueriesReadNoFile(t *testing.T) {
	t.Parallel()
	links, _ := buildConfirmedChain(20)
	store, readCount := openReadCountingStore(t, links)
	for queryIndex := range 3 {
		readCount.Store(0)
		reader := store.NewLinkReader()
		for _, link := range links {
			digest, err := reader.ReadDigest(t.Context(), link.Ready.Sender, link.Ready.Height)
			if err != nil || digest != link.Ready.Digest {
				t.Fatalf("query %d got %s and %v at height %d, expected %s", queryIndex, digest, err, link.Ready.Height, link.Ready.Digest)
			}
		}
		if count := readCount.Load(); (count > 0) != (queryIndex == 0) {
			t.Errorf("query %d caused %d reads, expected reads for query 0 only", queryIndex, count)
		}
	}
}

func TestRepeatedReleaseQueriesReadNoFile(t *testing.T) {
	t.Parallel()
	_, unconfirmed := buildConfirmedChain(20)
	store, readCount := openReadCountingStore(t, unconfirmed)
	for queryIndex := range 3 {
		readCount.Store(0)
		if count := countEarlierConfirmations(t, store, unconfirmed); count > 0 {
			t.Errorf("query %d got %d certificates, expected none", queryIndex, count)
		}
		if count := readCount.Load(); (count > 0) != (queryIndex == 0) {
			t.Errorf("query %d caused %d reads, expected reads for query 0 only", queryIndex, count)
		}
	}
}

func TestRepeatedReleaseQueryGetsTheCertificatesOfAReview(t *testing.T) {
	t.Parallel()
	confirmed, unconfirmed := buildConfirmedChain(20)
	store := openStoreWithLinks(t, vfs.NewMem(), unconfirmed)
	initialCount := countEarlierConfirmations(t, store, unconfirmed)
	reviewAllReleases(t, store, openStoreWithLinks(t, vfs.NewMem(), confirmed))
	for range 2 {
		if count := countEarlierConfirmations(t, store, unconfirmed); initialCount != 0 || count != len(confirmed)/2 {
			t.Errorf("got %d certificates before the review and %d after it, expected 0 and %d", initialCount, count, len(confirmed)/2)
		}
	}
}
