package history

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/searchmodel"
)

// clientTimeout is how long the clients wait for a page.
const clientTimeout = 2 * time.Minute

// openSlowHistory returns a node at which each read of a link takes 3 s, while isSlow is set.
func (r *randomHistory) openSlowHistory(t *testing.T, isSlow *atomic.Bool) *History {
	t.Helper()
	return r.openHistoryOn(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isSlow.Load() && operation.Kind == errorfs.OpFileReadAt && strings.HasPrefix(filepath.Base(operation.Path), "archive-") {
			time.Sleep(3 * time.Second)
		}
		return nil
	})), len(r.epochs))
}

func TestPagesInTimeOrderOfASlowArchiveEndWithinTheTimeoutOfClients(t *testing.T) {
	for name, query := range map[string]*client.Query{
		"ascending":                 {Order: client.OrderTime, PageSize: 1000},
		"descending":                {Order: client.OrderTimeDescending, TopicPrefix: "halt", PageSize: 1000},
		"latest per key":            {LatestPerKey: true, PageSize: 1000},
		"latest per key descending": {LatestPerKey: true, Order: client.OrderTimeDescending, TopicPrefix: "halt", PageSize: 1000},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r, isSlow := newRandomHistory(4), new(atomic.Bool)
				h := r.openSlowHistory(t, isSlow)
				isSlow.Store(true)
				defer isSlow.Store(false)
				searchStart, pageStart := time.Now(), time.Now()
				endPage := func() *History {
					if duration := time.Since(pageStart); duration > clientTimeout {
						t.Fatalf("a page takes %s, expected at most %s", duration, clientTimeout)
					}
					pageStart = time.Now()
					return h
				}
				requireValue(0, checkSearch(t, query, convertQuery(h, query), r.records, endPage))
				if endPage(); time.Since(searchStart) <= clientTimeout {
					t.Errorf("all pages take %s, expected more than %s", time.Since(searchStart), clientTimeout)
				}
			})
		})
	}
}

func TestSlowSearchesMatchBruteForceDuringDeliveriesAndRecoveries(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r, isSlow := newRandomHistory(5), new(atomic.Bool)
		nodes := []*History{r.openSlowHistory(t, isSlow), r.openSlowHistory(t, isSlow)}
		defer isSlow.Store(false)
		changeAndSelectNode := func() *History {
			isSlow.Store(false)
			defer isSlow.Store(true)
			if r.random.IntN(4) == 0 {
				links := r.addLinks(1)
				for _, node := range nodes {
					requireValue(0, node.GetLastPart().Store.Commit([]store.Write{{Deliveries: links}}))
				}
			}
			if r.random.IntN(20) == 0 {
				requireValue(nodes[0].GetLastPart().Store.Recover())
			}
			return nodes[r.random.IntN(10)/9]
		}
		for count := 0; count < 60 && !t.Failed(); count++ {
			query := r.drawQuery()
			requireValue(0, checkSearch(t, query, convertQuery(nodes[0], query), r.records, changeAndSelectNode))
		}
	})
}

// openSlowHalts returns a slow node whose member has published each of ids in a link of its own, with a price of the key XYZ.
func openSlowHalts(t *testing.T) (h *History, ids []string) {
	t.Helper()
	r, isSlow := newRandomHistory(6), new(atomic.Bool)
	last := len(r.epochs) - 1
	epoch := r.epochs[last]
	member, _ := epoch.FindMember("node-1")
	for index := range 60 {
		ids = append(ids, fmt.Sprint("halt-", index))
		halt := evidence.Content{ID: ids[index], Topic: "halt"}
		price := evidence.Content{Topic: "price", Headers: map[string]string{evidence.KeyHeader: "XYZ"}}
		batch := epoch.SignBatch(member, r.heads[member], r.time, halt, price)
		r.links[last] = append(r.links[last], epoch.Deliver(r.heads, r.time, batch)...)
	}
	h = r.openSlowHistory(t, isSlow)
	isSlow.Store(true)
	t.Cleanup(func() { isSlow.Store(false) })
	return h, ids
}

func TestRetriesOfALookupOfKnownIDsInASlowArchiveEnd(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const publishTimeout = 10 * time.Second
		h, ids := openSlowHalts(t)
		var err error
		for range ids {
			ctx, cancel := context.WithTimeout(t.Context(), publishTimeout)
			err = h.FindOwnIDs(ctx, ids, func(*evidence.Record) {})
			if cancel(); !errors.Is(err, context.DeadlineExceeded) {
				requireValue(0, err)
				break
			}
		}
		knownbug.ExpectFailure(t, "F812", err)
	})
}

func TestSlowSearchWithoutAMatchEndsWithinTheTimeoutOfClients(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		h, _ := openSlowHalts(t)
		startedAt := time.Now()
		page := requireValue(h.Query(t.Context(), store.Query{Filter: store.Filter{Topics: []string{"halt"}, Key: "XYZ"}, Limit: 1}))
		if len(page.Records) > 0 {
			t.Fatalf("the page has %d records, expected none", len(page.Records))
		}
		var violation error
		if duration := time.Since(startedAt); duration > clientTimeout {
			violation = fmt.Errorf("the page takes %s, expected at most %s", duration, clientTimeout)
		}
		knownbug.ExpectFailure(t, "F813", violation)
	})
}

func TestInterleavedSlowSearchesKeepTheirProgress(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const searchCount, clientTimeout = 8, 2 * time.Minute
		r, isSlow := newRandomHistory(4), new(atomic.Bool)
		h := r.openSlowHistory(t, isSlow)
		isSlow.Store(true)
		defer isSlow.Store(false)
		query := &client.Query{LatestPerKey: true, PageSize: 1000}
		expected, _ := searchmodel.ComputeAnswer(query, r.records)
		searches, results := make([]Search, searchCount), make([][]evidence.Record, searchCount)
		for index := range searches {
			searches[index] = convertQuery(h, query)
			searches[index].MaxLatest -= evidence.Time(index) // Each search has its own identity.
		}
		for isFirst := true; isFirst || searches[0].After != nil; isFirst = false {
			for index := range searches {
				pageStart := time.Now()
				page := requireValue(h.Search(t.Context(), searches[index]))
				if duration := time.Since(pageStart); duration > clientTimeout {
					t.Fatalf("a page of search %d takes %s, expected at most %s", index, duration, clientTimeout)
				}
				searches[index].After, results[index] = page.Next, append(results[index], page.Records...)
			}
		}
		for _, records := range results {
			checkEqual(t, "the result", formatRecords(records), formatRecords(expected))
		}
	})
}

func TestRemainderCacheLimitsItsCountAndSize(t *testing.T) {
	for size, expectedCount := range map[int]int{1: maxRemainderCount, maxRemainderBytes / 6: 6, 2 * maxRemainderBytes: minRemainderCount} {
		var cache remainderCache
		for range 2 * maxRemainderCount {
			cache.addRemainder(remainder{size: size})
		}
		if count := len(cache.remainders); count != expectedCount {
			t.Errorf("the cache has %d remainders of %d bytes, expected %d", count, size, expectedCount)
		}
	}
}
