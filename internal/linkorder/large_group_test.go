package linkorder

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// An outage of 1,000 members at 3,000 bulletins/s, with 7 blocks a second.
const (
	largeMemberCount, largeFaultBound = 1000, 333
	bulletinsPerBlock, bulletinSize   = 450, 600
	blocksPerSecond                   = 7
	// maxReplySize and certificateSize are encoded sizes.
	maxReplySize, certificateSize = 1 << 20, 55 << 10
)

// largeHistory has links in the order of their stamps. A stamp is the index of the link's block.
type largeHistory struct {
	links []evidence.Delivery
	ends  [largeMemberCount]uint64
	// isUnconfirmed is true for a link that only a descendant's certificate confirms.
	isUnconfirmed map[*evidence.Link]bool
}

// buildLargeHistory loses the confirmations of one block, as at a change of relay, for the senders
// whose next link follows within runSeconds.
func buildLargeHistory(outageSeconds, runSeconds int) *largeHistory {
	const lostBlock = 2 * blocksPerSecond
	h, lastLinks := &largeHistory{isUnconfirmed: map[*evidence.Link]bool{}}, map[int]*evidence.Link{}
	zipf, payload := rand.NewZipf(rand.New(rand.NewPCG(0, 0)), 1.001, 1, largeMemberCount-1), make([]byte, bulletinsPerBlock*bulletinSize)
	for block := range outageSeconds * blocksPerSecond {
		var counts [largeMemberCount]int
		for range bulletinsPerBlock {
			counts[zipf.Uint64()]++
		}
		for sender, count := range counts {
			if count == 0 {
				continue
			}
			if last := lastLinks[sender]; last != nil && last.Stamp.Latest == lostBlock && block <= lostBlock+runSeconds*blocksPerSecond {
				h.isUnconfirmed[last] = true
			}
			h.ends[sender]++
			header := evidence.Header{Sender: sender, Digest: evidence.Digest{byte(block), byte(block >> 8)}}
			lastLinks[sender] = &evidence.Link{
				Ready:   &evidence.Ready{Header: header, Height: h.ends[sender]},
				Subject: &evidence.Batch{Payload: payload[:count*bulletinSize]}, Stamp: evidence.Stamp{Latest: evidence.Time(block)},
			}
			h.links = append(h.links, evidence.Delivery{Link: lastLinks[sender]})
		}
	}
	return h
}

// buildReply returns the links above heights that fit maxReplySize, and the rest of their runs. Each reply has its own certificates.
func (h *largeHistory) buildReply(heights []uint64) (reply []evidence.Delivery) {
	size, certificates, isInRun := 0, map[evidence.Time]*evidence.Certificate{}, map[int]bool{}
	getCertificate := func(block evidence.Time) *evidence.Certificate {
		if certificates[block] == nil {
			certificates[block] = &evidence.Certificate{Votes: make([]evidence.Vote, largeMemberCount-largeFaultBound)}
			size += certificateSize
		}
		return certificates[block]
	}
	for _, stored := range h.links {
		sender := stored.Ready.Sender
		if stored.Ready.Height <= heights[sender] || size >= maxReplySize && !isInRun[sender] {
			continue
		}
		link := *stored.Link
		link.Echo = getCertificate(link.Stamp.Latest)
		delivery := evidence.Delivery{Link: &link}
		if isInRun[sender] = h.isUnconfirmed[stored.Link]; !isInRun[sender] {
			delivery.Certificate = getCertificate(link.Stamp.Latest + 1)
		}
		reply, size = append(reply, delivery), size+entriesSize+len(link.GetBatch().Payload)
	}
	return reply
}

// countFetches asks one honest peer after another until a Queue has delivered h, or up to maxCount times.
func (h *largeHistory) countFetches(t *testing.T, maxCount int) (fetchCount int) {
	t.Helper()
	queue, added, heights := NewQueue(largeMemberCount), [largeMemberCount]uint64{}, make([]uint64, largeMemberCount)
	var peakSize int64
	for ; (added != h.ends || !queue.IsEmpty()) && fetchCount < maxCount; fetchCount++ {
		for sender, height := range added {
			heights[sender] = queue.GetFetchHeight(sender, height)
		}
		reply := h.buildReply(heights)
		queue.RecordReply(reply, fetchCount%largeMemberCount, largeFaultBound+1)
		for _, link := range reply {
			if sender := link.Ready.Sender; link.Ready.Height == added[sender]+1 && !queue.IsFull(sender) {
				queue.AddLink(link)
				added[sender]++
			}
		}
		peakSize = max(peakSize, queue.GetSize())
		queue.TakeLinks(func(sender int) bool { return added[sender] < h.ends[sender] }, NoHorizon)
	}
	t.Logf("%d fetches, with up to %d MiB in the queue", fetchCount, peakSize>>20)
	return fetchCount
}

// The next links of all senders retain over 12 MiB of certificates. A queue that is then at its limit takes one run for each fetch.
func TestLargeGroupNeedsFewFetchesForEachSecondOfAnOutage(t *testing.T) {
	t.Parallel()
	// A second of the history has 3 MB.
	const outageSeconds, maxFetchCount = 20, 100
	for _, runSeconds := range []int{0, 3} {
		if count := buildLargeHistory(outageSeconds, runSeconds).countFetches(t, maxFetchCount+1); count > maxFetchCount {
			t.Errorf("runSeconds %d: the catch-up is incomplete after %d fetches", runSeconds, maxFetchCount)
		}
	}
}

// A member awaits one fetch at a time, and completed about 5 a second in a group of 1,000 on separate machines.
func TestLargeGroupMemberCatchesUpUnderLoad(t *testing.T) {
	t.Parallel()
	const outageSeconds, timeoutSeconds, fetchesPerSecond = 20, 30, 5
	const maxFetchCount = timeoutSeconds * fetchesPerSecond
	var violation error
	if buildLargeHistory(outageSeconds+timeoutSeconds, 0).countFetches(t, maxFetchCount+1) > maxFetchCount {
		violation = fmt.Errorf("after an outage of %d s, the member is still behind after %d s", outageSeconds, timeoutSeconds)
	}
	knownbug.ExpectFailure(t, "K308", violation)
}
