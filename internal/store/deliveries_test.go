package store

import (
	"math"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// TestCatchUpFromAnotherStore commits each result of ReadDeliveries to a second store, which checks its invariants.
func TestCatchUpFromAnotherStore(t *testing.T) {
	t.Parallel()
	const skippedSender = 2
	source, load := openTestStore(t, vfs.NewMem()), newWorkload(17)
	load.commitRandom(t, source, 40)
	for _, maxBytes := range []int{0, 3000, 20_000} {
		target := openTestStore(t, vfs.NewMem())
		for {
			var heights []uint64
			for _, head := range target.GetHeads() {
				heights = append(heights, head.Height)
			}
			heights[skippedSender] = math.MaxUint64
			deliveries, err := source.ReadDeliveries(heights, maxBytes)
			requireNoError(t, err)
			if len(deliveries) == 0 {
				break
			}
			isOneRun := slices.IndexFunc(deliveries, func(delivery evidence.Delivery) bool {
				return delivery.Certificate != nil
			}) == len(deliveries)-1
			if size := len(evidence.AppendDeliveries(nil, deliveries)); size > maxBytes && !isOneRun {
				t.Fatalf("%d deliveries have %d bytes, limit is %d", len(deliveries), size, maxBytes)
			}
			requireNoError(t, target.Commit([]Write{{Deliveries: deliveries}}))
		}
		expected := source.GetHeads()
		if expected[skippedSender] = (evidence.Head{}); !slices.Equal(target.GetHeads(), expected) {
			t.Fatalf("heads are %+v with maxBytes %d, expected %+v", target.GetHeads(), maxBytes, expected)
		}
	}
}

func TestExportScanCoversTimeRange(t *testing.T) {
	t.Parallel()
	store, load := openTestStore(t, vfs.NewMem()), newWorkload(18)
	load.commitRandom(t, store, 150)
	for _, filter := range listTestFilters() {
		if filter.Range == nil {
			continue
		}
		expectedRanges, heights := map[int]SequenceRange{}, map[int][2]uint64{}
		for _, delivery := range load.model.deliveries {
			if batch := delivery.GetBatch(); batch != nil && filter.Range.Overlaps(delivery.Stamp.ComputeInterval(batch.MinAccepted)) {
				first, firstHeight := batch.FirstSequence, delivery.Ready.Height
				if earlier, exists := expectedRanges[batch.Sender]; exists {
					first, firstHeight = earlier.First, heights[batch.Sender][0]
				}
				expectedRanges[batch.Sender] = SequenceRange{Sender: batch.Sender, First: first, Last: batch.GetLastSequence()}
				heights[batch.Sender] = [2]uint64{firstHeight, delivery.Ready.Height}
			}
		}
		ranges, err := store.FindSequenceRanges(t.Context(), *filter.Range, nil)
		requireNoError(t, err)
		if len(ranges) != len(expectedRanges) || slices.ContainsFunc(ranges, func(found SequenceRange) bool {
			return found != expectedRanges[found.Sender]
		}) {
			t.Fatalf("ranges of %v are %v, expected %v", filter.Range, ranges, expectedRanges)
		}
		var actual, expected []evidence.Delivery
		for _, delivery := range load.model.deliveries {
			if bounds, isOpen := heights[delivery.Ready.Sender]; isOpen && delivery.Ready.Height >= bounds[0] {
				if expected = append(expected, delivery); delivery.Ready.Height >= bounds[1] && delivery.Certificate != nil {
					delete(heights, delivery.Ready.Sender)
				}
			}
		}
		requireNoError(t, store.ScanDeliveries(t.Context(), ranges, func(delivery evidence.Delivery) error {
			actual = append(actual, delivery)
			return nil
		}))
		requireNoError(t, compareDeliveries(actual, moveSuccessorsUp(expected)))
	}
}

// moveSuccessorsUp moves the successor of each link without a certificate to just after that link.
func moveSuccessorsUp(links []evidence.Delivery) []evidence.Delivery {
	for index := range links {
		if link := links[index]; link.Certificate == nil {
			offset := slices.IndexFunc(links[index:], func(other evidence.Delivery) bool { return other.Extends(link.GetHead()) })
			successor := links[index+offset]
			links = slices.Insert(slices.Delete(links, index+offset, index+offset+1), index+1, successor)
		}
	}
	return links
}

// TestExtremeValuesSurviveTheArchive stores the largest bulletin, under votes with rejections and extreme times.
func TestExtremeValuesSurviveTheArchive(t *testing.T) {
	store, load := openTestStore(t, vfs.NewMem()), newWorkload(19)
	load.commitRandom(t, store, 5)
	head := load.model.computeHeads()[0]
	batch := testGroup.SignBatch(0, head, load.now, evidence.Content{
		Body: make([]byte, evidence.MaxBodySize), Headers: map[string]string{"a": "b"},
	})
	if testGroup.IsTwoPhase() {
		batch.NotAfter = math.MaxInt64
		testGroup.SignEntry(batch, testGroup.NodeKeys[0])
	}
	liar := evidence.Vote{Voter: 3, Interval: evidence.Interval{Earliest: math.MinInt64, Latest: math.MaxInt64}}
	liar.Reject(0)
	addLiar := func(certificate *evidence.Certificate) *evidence.Certificate {
		return testGroup.NewCertificate(certificate.BlockHeader, append(certificate.Votes, liar))
	}
	link := testGroup.SignLink(head, batch, addLiar(testGroup.Certify(load.now, batch)))
	load.commitWrites(t, store, []Write{
		{Deliveries: []evidence.Delivery{{Link: link, Certificate: addLiar(testGroup.Confirm(load.now, link.Ready))}}},
	})
	requireIntact(t, store, load.model)
}
