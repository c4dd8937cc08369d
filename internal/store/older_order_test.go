package store

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// checkOlderOrder fetches a skipped history once with each value of OmitsOlderLinks. Each reply has the links of only one sender.
func checkOlderOrder(t *testing.T, omissions ...bool) error {
	t.Helper()
	var links []evidence.Delivery
	heads := make([]evidence.Head, testGroup.GetMemberCount())
	for index, sender := range []int{0, 1, 2, 2, 1, 0, 1, 0} {
		now := startTime.Add(time.Duration(index) * time.Second)
		var subject evidence.Entry = testGroup.SignOpening(sender, 1, heads[sender])
		if heads[sender].Height > 0 {
			subject = testGroup.SignBatch(sender, heads[sender], now, evidence.Content{})
		}
		links = append(links, testGroup.Deliver(heads, now, subject)...)
	}
	fetchLinks := func(_ context.Context, heights []uint64) ([]evidence.Delivery, error) {
		sender := slices.Index(heights, 0)
		return slices.DeleteFunc(slices.Clone(links), func(link evidence.Delivery) bool { return link.Ready.Sender != sender }), nil
	}
	var page Page
	options := newTestOptions(vfs.NewMem())
	for _, options.OmitsOlderLinks = range omissions {
		store, err := openStore(options, smallTuning)
		if err == nil && store.IsEmpty() {
			_, err = store.StartAbove(links, startTime.Add(time.Minute))
		}
		for isComplete := false; !isComplete && err == nil; {
			isComplete, err = store.FetchOlderLinks(t.Context(), fetchLinks)
		}
		requireNoError(t, err)
		page, err = store.Query(t.Context(), Query{Filter: Filter{SkipsUnfetched: true}, Limit: len(links)})
		requireNoError(t, errors.Join(err, store.Close()))
	}
	if len(page.Records) != 5 {
		t.Fatalf("the store has %d records, expected 5", len(page.Records))
	} else if !slices.IsSortedFunc(page.Records, func(a, b StoredRecord) int { return cmp.Compare(a.Interval.Latest, b.Interval.Latest) }) {
		return errors.New("the records are not in the order of their intervals")
	}
	return nil
}

func TestSupplierCannotChooseTheOrderOfSkippedHistory(t *testing.T) {
	t.Parallel()
	requireNoError(t, checkOlderOrder(t, false))
}

func TestHistoryThatIsFetchedAfterTheOwnLinksIsInOrder(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K60", checkOlderOrder(t, true, false))
}
