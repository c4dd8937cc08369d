package store

import (
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// openSparseArchive returns a store with one period file, in which each of quietCount links of sender 1 is in another segment.
// It calls observe before each later operation on the archive's directory.
func openSparseArchive(t *testing.T, quietCount int, observe func(errorfs.Op)) *Store {
	t.Helper()
	var isObserved atomic.Bool
	store := openStoreWithDefaultTuning(t, errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isObserved.Load() && strings.HasPrefix(operation.Path, testRetention.Directory) {
			observe(operation)
		}
		return nil
	})))
	heads, load := make([]evidence.Head, testGroup.GetMemberCount()), newWorkload(0)
	links := testGroup.Deliver(heads, startTime, testGroup.SignOpening(0, 1, heads[0]), testGroup.SignOpening(1, 1, heads[1]))
	for range quietCount {
		for range 4 {
			large := evidence.Content{Body: make([]byte, evidence.MaxBodySize)}
			links = append(links, testGroup.Deliver(heads, startTime, testGroup.SignBatch(0, heads[0], startTime, large))...)
		}
		links = append(links, testGroup.Deliver(heads, startTime, testGroup.SignBatch(1, heads[1], startTime, evidence.Content{}))...)
	}
	load.commitWrites(t, store, []Write{{Deliveries: links}})
	load.archiveEverything(t, store)
	isObserved.Store(true)
	t.Cleanup(func() { isObserved.Store(false) })
	return store
}

// Each listing is a request to a bucket.
func TestSegmentsOfOneFileShareItsListing(t *testing.T) {
	var listingCount atomic.Int64
	store := openSparseArchive(t, 20, func(operation errorfs.Op) {
		if operation.Kind == errorfs.OpList {
			listingCount.Add(1)
		}
	})
	page, err := store.Query(t.Context(), Query{Filter: Filter{Sender: new(1)}, Limit: 100})
	requireNoError(t, err)
	// A concurrent test can evict the file's segments from the cache of the process, so this one is not parallel.
	if len(page.Records) != 20 || listingCount.Load() > 2 {
		t.Errorf("%d records take %d listings, expected 20 records and at most 2", len(page.Records), listingCount.Load())
	}
}

func TestPagesOfASlowArchiveEndInTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const quietCount, readTime = 20, 4 * time.Second
		store := openSparseArchive(t, quietCount, func(operation errorfs.Op) {
			if operation.Kind == errorfs.OpOpen {
				time.Sleep(readTime)
			}
		})
		query, sequence := Query{Filter: Filter{Sender: new(1)}, Limit: 100}, uint64(0)
		for isFirst := true; isFirst || query.PageToken != ""; isFirst = false {
			startedAt := time.Now()
			page, err := store.Query(t.Context(), query)
			requireNoError(t, err)
			if duration := time.Since(startedAt); duration > MaxPageDuration+2*readTime {
				t.Fatalf("a page takes %s, expected at most %s", duration, MaxPageDuration+2*readTime)
			}
			for _, record := range page.Records {
				if sequence++; record.Sequence != sequence {
					t.Fatalf("sequence is %d, expected %d", record.Sequence, sequence)
				}
			}
			query.PageToken = page.NextPageToken
		}
		if sequence != quietCount {
			t.Errorf("the pages have %d records, expected %d", sequence, quietCount)
		}
	})
}
