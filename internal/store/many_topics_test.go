package store

import (
	"fmt"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// The first step of FindLatestPerKey holds the only time slice and the archive's lock, so it must not grow with the history.
func TestLatestPerKeyWithAPrefixLoadsABoundedNumberOfTopics(t *testing.T) {
	t.Parallel()
	const batchCount, batchSize = 20, 500
	store, heads := openStoreWithDefaultTuning(t, vfs.NewMem()), make([]evidence.Head, testGroup.GetMemberCount())
	links := testGroup.Deliver(heads, startTime, testGroup.SignOpening(0, 1, heads[0]))
	for batch := range batchCount {
		contents := make([]evidence.Content, batchSize)
		for index := range contents {
			contents[index].Topic = fmt.Sprint("order.", batch*batchSize+index)
		}
		links = append(links, testGroup.Deliver(heads, startTime, testGroup.SignBatch(0, heads[0], startTime, contents...))...)
	}
	requireNoError(t, store.Commit([]Write{{Deliveries: links}}))
	search := Search{Sources: []Source{{Store: store, Filter: Filter{TopicPrefix: "order."}}}}
	ranges, err := search.listRanges()
	requireNoError(t, err)
	scan := seriesScan{linkScan: linkScan{linkRange: ranges[0], maxLatest: math.MaxInt64}}
	requireNoError(t, scan.runStep(t.Context(), scan.prepareScan))
	var violation error
	if count := len(scan.topicBits); count > batchCount*batchSize/2 {
		violation = fmt.Errorf("one step loads %d of %d topics, expected a bounded number", count, batchCount*batchSize)
	}
	knownbug.ExpectFailure(t, "F471", violation)
}
