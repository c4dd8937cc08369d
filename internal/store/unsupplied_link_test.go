package store

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// fetchWithoutLink does one fetch that supplies the links of f, except those of member 2 above its opening entry,
// and one that fails with unsupplied. Member 2 has the earliest bulletin.
func (f *orderFixture) fetchWithoutLink(t *testing.T, unsupplied *UnsuppliedError) {
	t.Helper()
	links := slices.DeleteFunc(slices.Clone(f.links), func(link evidence.Delivery) bool {
		return link.Ready.Sender == 2 && link.Ready.Height > 1
	})
	_, err := f.FetchOlderLinks(t.Context(), func(context.Context, []uint64) ([]evidence.Delivery, error) { return links, nil })
	requireNoError(t, err)
	failFetch := func(context.Context, []uint64) ([]evidence.Delivery, error) { return nil, unsupplied }
	isComplete, err := f.FetchOlderLinks(t.Context(), failFetch)
	if isComplete || !errors.Is(err, unsupplied) {
		t.Fatalf("isComplete is %t with the error %v, expected false and the error of the fetch", isComplete, err)
	}
}

func TestLinkThatNoPeerSuppliesDelaysNoOtherSender(t *testing.T) {
	t.Parallel()
	f := newOrderFixture(t)
	f.reopenStore(t, false)
	f.fetchWithoutLink(t, &UnsuppliedError{})
	if count := f.CountUnfetched(); count != 5 {
		t.Fatalf("%d bulletins are not fetched before the denial, expected all 5", count)
	}
	f.fetchWithoutLink(t, &UnsuppliedError{DeniedSenders: []int{2}})
	for _, filter := range []Filter{{Sender: new(0)}, {Sender: new(1)}} {
		if records, err := queryAllPages(f.Store, filter, 1); err != nil || len(records) != 2 {
			t.Errorf("member %d has %d records with the error %v, expected 2", *filter.Sender, len(records), err)
		}
	}
	f.reopenStore(t, false)
	for _, filter := range []Filter{{}, {Sender: new(2)}} {
		if _, err := f.Query(t.Context(), Query{Filter: filter, Limit: 1}); !errors.Is(err, ErrNotFetched) {
			t.Errorf("the first page of filter %+v has the error %v, expected ErrNotFetched", filter, err)
		}
	}
	if records, err := queryAllPages(f.Store, Filter{SkipsUnfetched: true}, 1); err != nil || len(records) != 4 {
		t.Errorf("a partial search has %d records with the error %v, expected 4", len(records), err)
	}
	_, err := f.FetchOlderLinks(t.Context(), func(context.Context, []uint64) ([]evidence.Delivery, error) { return f.links, nil })
	requireNoError(t, errors.Join(err, f.checkOrder(t)))
}
