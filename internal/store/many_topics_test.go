package store

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/index"
	"github.com/hillcrest-clearing/quorate/internal/timeslice"
)

const manyTopicCount = 10_000

// newManyTopicSearch returns a search of one index run, in which sequence N+1 has the topic order.N, and all have one key.
func newManyTopicSearch(t *testing.T, topicPrefix string) *Search {
	t.Helper()
	const batchSize = 500
	store, heads := openStoreWithDefaultTuning(t, vfs.NewMem()), make([]evidence.Head, testGroup.GetMemberCount())
	links := testGroup.Deliver(heads, startTime, testGroup.SignOpening(0, 1, heads[0]))
	for first := 0; first < manyTopicCount; first += batchSize {
		contents := make([]evidence.Content, batchSize)
		for offset := range contents {
			contents[offset] = evidence.Content{Topic: fmt.Sprint("order.", first+offset), Headers: map[string]string{"key": "XYZ"}}
		}
		links = append(links, testGroup.Deliver(heads, startTime, testGroup.SignBatch(0, heads[0], startTime, contents...))...)
	}
	requireNoError(t, store.Commit([]Write{{Deliveries: links}}))
	store.ReleaseBuffers()
	source := Source{Store: store, Filter: Filter{TopicPrefix: topicPrefix}, IsVisible: func(int, uint64) bool { return true }}
	return &Search{Sources: []Source{source}, MaxLatest: math.MaxInt64}
}

// A step of FindLatestPerKey holds the only time slice and the archive's lock, so it must not grow with the history.
func TestLatestPerKeyWithAPrefixLoadsABoundedNumberOfTopics(t *testing.T) {
	t.Parallel()
	ranges, err := newManyTopicSearch(t, "order.").listRanges()
	requireNoError(t, err)
	scan, a := seriesScan{linkScan: linkScan{linkRange: ranges[0], maxLatest: math.MaxInt64}}, ranges[0].store.archive
	if scan.prepareScan(a); scan.topics != (topicSet{}) {
		t.Fatal("the preparation loads topics of a run, expected none")
	}
	visitCount, maxCount, hashes := 0, topicEntryFactor*a.tuning.roundLinkCount, map[index.Term]bool{}
	scan.listing.visit = func(hash index.Term) bool {
		if visitCount, hashes[hash] = visitCount+1, true; visitCount == 1 {
			time.Sleep(timeslice.Duration) // The step's deadline passes.
		}
		return true
	}
	for ; !scan.listing.isComplete(); visitCount = 0 {
		requireNoError(t, scan.runStep(t.Context(), scan.listNextTopics))
		if visitCount > min(maxCount, manyTopicCount/2) {
			t.Fatalf("one step loads %d of %d topics, expected at most %d and at most half", visitCount, manyTopicCount, maxCount)
		}
	}
	if len(hashes) != manyTopicCount {
		t.Errorf("all steps load %d topics, expected %d", len(hashes), manyTopicCount)
	}
}

func TestLatestPerKeyListsABoundedNumberOfSeriesOfOneKey(t *testing.T) {
	t.Parallel()
	a := newManyTopicSearch(t, "").Sources[0].Store.archive
	runs, _ := a.getRuns()
	scan, totalCount := seriesScan{table: &keyTable{last: index.MaxSuffix}, next: index.Position{Term: index.KindSeries}}, 0
	for scan.next.Precedes(scan.getEnd()) {
		listed, next, err := scan.listSeries(index.ListScanners(runs), a.tuning.roundLinkCount)
		requireNoError(t, err)
		if scan.next, totalCount = next, totalCount+len(listed); len(listed) > a.tuning.roundLinkCount {
			t.Fatalf("one step lists %d series, expected at most %d", len(listed), a.tuning.roundLinkCount)
		}
	}
	if minCount := manyTopicCount * 99 / 100; totalCount < minCount || totalCount > manyTopicCount { // Topics can share a series.
		t.Errorf("all steps list %d series, expected %d to %d", totalCount, minCount, manyTopicCount)
	}
}

func TestLatestPerKeyFindsTheLastOfManyTopics(t *testing.T) {
	t.Parallel()
	search := newManyTopicSearch(t, "")
	for prefix, expected := range map[string]uint64{"": 10_000, "order.": 10_000, "order.1": 2000, "order.77": 7800, "order.4321": 4322} {
		search.Sources[0].Filter.TopicPrefix = prefix
		matches, err := search.FindLatestPerKey(t.Context(), 10)
		requireNoError(t, err)
		if len(matches) != 1 || matches[0].Sequence != expected {
			t.Errorf("the matches of prefix %q are %v, expected sequence %d", prefix, matches, expected)
		}
	}
}
