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
)

// orderFixture is the store of member 0, and a history of five bulletins that are seconds apart.
type orderFixture struct {
	*Store
	memory  vfs.FS
	options Options
	links   []evidence.Delivery
}

func newOrderFixture(t *testing.T) *orderFixture {
	t.Helper()
	f := &orderFixture{memory: vfs.NewMem()}
	f.options = newTestOptions(f.memory)
	f.options.Self = 0
	heads := make([]evidence.Head, testGroup.GetMemberCount())
	for index, sender := range []int{0, 1, 2, 2, 1, 0, 1, 0} {
		now := startTime.Add(time.Duration(index) * time.Second)
		var subject evidence.Entry = testGroup.SignOpening(sender, 1, heads[sender])
		if heads[sender].Height > 0 {
			subject = testGroup.SignBatch(sender, heads[sender], now, evidence.Content{})
		}
		f.links = append(f.links, testGroup.Deliver(heads, now, subject)...)
	}
	t.Cleanup(func() { requireNoError(t, f.Close()) })
	return f
}

// reopenStore skips all links at the first call.
func (f *orderFixture) reopenStore(t *testing.T, omitsOlderLinks bool) {
	t.Helper()
	if f.options.OmitsOlderLinks = omitsOlderLinks; f.Store != nil {
		requireNoError(t, f.Close())
	}
	var err error
	if f.Store, err = openStore(f.options, smallTuning); err == nil && f.IsEmpty() {
		_, err = f.StartAbove(f.links, startTime.Add(time.Minute))
	}
	requireNoError(t, err)
}

// fetchSenders fetches until the store is complete. Each reply has the links of only one of senders.
func (f *orderFixture) fetchSenders(t *testing.T, senders ...int) {
	t.Helper()
	fetchLinks := func(_ context.Context, heights []uint64) ([]evidence.Delivery, error) {
		index := slices.IndexFunc(senders, func(sender int) bool { return heights[sender] == 0 })
		if index < 0 {
			return nil, ErrNotFound
		}
		isOther := func(link evidence.Delivery) bool { return link.Ready.Sender != senders[index] }
		return slices.DeleteFunc(slices.Clone(f.links), isOther), nil
	}
	for isComplete := false; !isComplete; {
		var err error
		isComplete, err = f.FetchOlderLinks(t.Context(), fetchLinks)
		requireNoError(t, err)
	}
}

func (f *orderFixture) checkOrder(t *testing.T) error {
	t.Helper()
	records, err := queryAllPages(f.Store, Filter{}, len(f.links))
	if requireNoError(t, err); len(records) != 5 {
		t.Fatalf("the store has %d records, expected 5", len(records))
	} else if !slices.IsSortedFunc(records, func(a, b StoredRecord) int { return cmp.Compare(a.Interval.Latest, b.Interval.Latest) }) {
		return errors.New("the records are not in the order of their intervals")
	}
	return nil
}

func TestSupplierCannotChooseTheOrderOfSkippedHistory(t *testing.T) {
	t.Parallel()
	f := newOrderFixture(t)
	f.reopenStore(t, false)
	f.fetchSenders(t, 0, 1, 2)
	requireNoError(t, f.checkOrder(t))
}

// In the end no peer has the member's own links.
func TestHistoryThatIsFetchedAfterTheOwnLinksIsInOrder(t *testing.T) {
	t.Parallel()
	for _, omitsAtStart := range []bool{true, false} {
		f := newOrderFixture(t)
		f.reopenStore(t, omitsAtStart)
		f.reopenStore(t, true)
		f.fetchSenders(t, 0)
		f.reopenStore(t, false)
		supplied, err := f.ReadDeliveries(make([]uint64, testGroup.GetMemberCount()), maxReadSize)
		if missing := f.ListUnfetchedLinks(); err != nil || len(supplied) != 3 || len(missing) != 2 || !f.HasProvenOlderChain(0) {
			t.Errorf("the store supplies %d links with the error %v, and lacks %v, expected its 3 own ones", len(supplied), err, missing)
		}
		_, err = f.GetRecord(0, 1)
		requireNoError(t, err)
		f.fetchSenders(t, 1, 2)
		requireNoError(t, f.checkOrder(t))
	}
}

func TestCursorInTheOwnLinksOutlastsTheFetchOfTheOthers(t *testing.T) {
	t.Parallel()
	f := newOrderFixture(t)
	f.reopenStore(t, true)
	f.fetchSenders(t, 0)
	first, err := f.Query(t.Context(), Query{Filter: Filter{Sender: new(0)}, Limit: 1})
	requireNoError(t, err)
	query := Query{Filter: Filter{Sender: new(0)}, Limit: 5, PageToken: first.NextPageToken}
	f.reopenStore(t, false)
	if _, err := f.Query(t.Context(), query); !errors.Is(err, ErrNotFetched) {
		t.Errorf("error is %v during the fetch, expected ErrNotFetched", err)
	}
	f.fetchSenders(t, 1, 2)
	if next, err := f.Query(t.Context(), query); err != nil || len(next.Records) != 1 || next.Records[0].Sequence != 2 {
		t.Errorf("the next page is %+v with the error %v, expected sequence 2 alone", next, err)
	}
}

// A peer with an empty disk needs those links for its own start.
func TestStoreThatOmitsOlderLinksSuppliesItsHeads(t *testing.T) {
	t.Parallel()
	f := newOrderFixture(t)
	f.reopenStore(t, true)
	f.reopenStore(t, true)
	record, err := f.GetRecord(1, 2)
	if _, proofError := f.GetProofChain(1, 2); err != nil || proofError != nil || record.Sequence != 2 {
		t.Errorf("the head has sequence %d with the errors %v and %v, expected 2", record.Sequence, err, proofError)
	}
	heights := f.ListSkippedHeights()
	for sender := range heights {
		heights[sender]--
	}
	for _, expectedCount := range []int{3, 2} {
		if links, err := f.ReadDeliveries(heights, maxReadSize); err != nil || len(links) != expectedCount {
			t.Errorf("the store supplies %d links with the error %v, expected %d", len(links), err, expectedCount)
		}
		flipBit(t, f.memory, formatFileName(headPrefix, 1), 100)
	}
}

// An earlier release started each store like this, and a start above lost links still does.
func TestHistoryBelowStoredAnchorsIsInOrder(t *testing.T) {
	t.Parallel()
	f := newOrderFixture(t)
	var err error
	if f.Store, err = openStore(f.options, smallTuning); err == nil {
		_, err = f.StartAt([]evidence.Delivery{f.links[3], f.links[6], f.links[7]}, startTime.Add(time.Minute))
	}
	requireNoError(t, err)
	f.fetchSenders(t, 0, 1, 2)
	requireNoError(t, f.checkOrder(t))
}

// The bulletin of links[6] is stored only after the anchor links[7], which follows it.
func TestStreamAboveLostLinksWaitsForTheCatchUp(t *testing.T) {
	t.Parallel()
	f := newOrderFixture(t)
	var err error
	f.Store, err = openStore(f.options, smallTuning)
	requireNoError(t, cmp.Or(err, f.updateProgress((*progress).markOmission)))
	_, err = f.StartAt([]evidence.Delivery{f.links[3], f.links[4], f.links[7]}, startTime.Add(time.Minute))
	requireNoError(t, err)
	f.reopenStore(t, false)
	options := StreamOptions{After: map[int]uint64{0: 1}}
	if records, err := readStream(f.Store, options); len(records) > 0 || !errors.Is(err, errOmission) {
		t.Fatalf("the stream has %d records and the error %v, expected none and errOmission", len(records), err)
	}
	requireNoError(t, cmp.Or(f.Commit([]Write{{Deliveries: f.links[6:7]}}), f.EndCatchUp()))
	f.reopenStore(t, false)
	records, err := readStream(f.Store, options)
	if requireNoError(t, cmp.Or(err, compareRecords(records, sortByInterval(records)))); len(records) != 4 {
		t.Errorf("the stream has %d records, expected 4", len(records))
	}
}
