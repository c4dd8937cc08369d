package linkorder

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

const senderCount = 5

// buildHistory returns links in the order of their stamps. Each sender is four times as busy as the next.
func buildHistory(random *rand.Rand) (links []evidence.Delivery, heights [senderCount]uint64) {
	payload := make([]byte, 64<<10)
	for index := range 3 * MaxSize / len(payload) {
		sender := 0
		for sender < senderCount-1 && random.IntN(4) == 0 {
			sender++
		}
		heights[sender]++
		header := evidence.Header{Sender: sender, Digest: evidence.Digest{byte(index), byte(index >> 8)}}
		links = append(links, evidence.Delivery{Certificate: &evidence.Certificate{}, Link: &evidence.Link{
			Ready:   &evidence.Ready{Header: header, Height: heights[sender]},
			Subject: &evidence.Batch{Payload: payload}, Stamp: evidence.Stamp{Latest: evidence.Time(index)},
		}})
	}
	return links, heights
}

// supplyLinks returns the first maxCount links above heights, and the rest of their runs.
func supplyLinks(history []evidence.Delivery, heights []uint64) (reply []evidence.Delivery) {
	const maxCount = 16
	var isInRun [senderCount]bool
	for _, link := range history {
		if sender := link.Ready.Sender; link.Ready.Height > heights[sender] && (len(reply) < maxCount || isInRun[sender]) {
			reply, isInRun[sender] = append(reply, link), link.Certificate == nil
		}
	}
	return reply
}

// stripCertificates keeps only that of each sender's last link.
func stripCertificates(links []evidence.Delivery) []evidence.Delivery {
	var hasLater [senderCount]bool
	for index, link := range slices.Backward(links) {
		if hasLater[link.Ready.Sender] {
			links[index].Certificate = nil
		}
		hasLater[link.Ready.Sender] = true
	}
	return links
}

// fetchHistory returns the order in which a Queue delivers the replies of supply.
func fetchHistory(t *testing.T, ends [senderCount]uint64, supply func([]uint64) []evidence.Delivery) (delivered []evidence.Delivery) {
	t.Helper()
	queue, added := NewQueue(senderCount), [senderCount]uint64{}
	for fetchCount := 0; added != ends || !queue.IsEmpty(); fetchCount++ {
		var heights []uint64
		for sender, height := range added {
			heights = append(heights, queue.GetFetchHeight(sender, height))
		}
		reply := supply(heights)
		queue.RecordRandomReply(reply)
		for _, link := range reply {
			if sender := link.Ready.Sender; link.Ready.Height == added[sender]+1 && !queue.IsFull(sender) {
				queue.AddLink(link)
				added[sender]++
			}
		}
		write, _ := queue.TakeLinks(func(sender int) bool { return added[sender] < ends[sender] }, NoHorizon)
		var isInRun [senderCount]bool
		for _, link := range write {
			isInRun[link.Ready.Sender] = link.Certificate == nil
		}
		if delivered = append(delivered, write...); slices.Contains(isInRun[:], true) || fetchCount == 10_000 {
			t.Fatalf("fetch %d leaves %d links delivered, and the split runs %v", fetchCount, len(delivered), isInRun)
		}
	}
	return delivered
}

func TestFaultySuppliersCannotChangeTheOrder(t *testing.T) {
	for seed := range uint64(50) {
		random := rand.New(rand.NewPCG(seed, 0))
		history, ends := buildHistory(random)
		delivered := fetchHistory(t, ends, func(heights []uint64) []evidence.Delivery {
			if random.IntN(3) > 0 {
				return supplyLinks(history, heights)
			}
			heights[random.IntN(2)], heights[random.IntN(senderCount)] = SkipSender, SkipSender
			return stripCertificates(supplyLinks(history, heights))
		})
		if !slices.EqualFunc(delivered, history, func(a, b evidence.Delivery) bool { return a.Link == b.Link }) {
			t.Fatalf("seed %d: the delivered links are not in the order of their stamps", seed)
		}
	}
}

func TestSupplierWithAnotherOrderGivesTheOrderOfTheStamps(t *testing.T) {
	history, ends := buildHistory(rand.New(rand.NewPCG(0, 0)))
	stored := slices.SortedStableFunc(slices.Values(history), func(a, b evidence.Delivery) int { return a.Ready.Sender - b.Ready.Sender })
	delivered := fetchHistory(t, ends, func(heights []uint64) []evidence.Delivery { return supplyLinks(stored, heights) })
	if !slices.Equal(delivered, history) {
		t.Error("the delivered links are not in the order of their stamps")
	}
}

func TestCertificatesThatNoSupplierHasDoNotBlockTheFetch(t *testing.T) {
	history, ends := buildHistory(rand.New(rand.NewPCG(0, 0)))
	for index, link := range history {
		if link.Ready.Height%8 != 0 && link.Ready.Height < ends[link.Ready.Sender] {
			history[index].Certificate = nil
		}
	}
	delivered := fetchHistory(t, ends, func(heights []uint64) []evidence.Delivery { return supplyLinks(history, heights) })
	if len(delivered) != len(history) {
		t.Errorf("%d links are delivered, expected %d", len(delivered), len(history))
	}
}

func TestShortSplitRunCausesNoStallInAFullQueue(t *testing.T) {
	const splitSender, awaitedSender, laterSender = 0, 1, 2
	queue, heights := NewQueue(senderCount), [senderCount]uint64{}
	addLink := func(sender int, stamp evidence.Time, payloadSize int, certificate *evidence.Certificate) {
		heights[sender]++
		queue.AddLink(evidence.Delivery{Certificate: certificate, Link: &evidence.Link{
			Ready:   &evidence.Ready{Header: evidence.Header{Sender: sender}, Height: heights[sender]},
			Subject: &evidence.Batch{Payload: make([]byte, payloadSize)}, Stamp: evidence.Stamp{Latest: stamp},
		}})
	}
	isAwaited := func(sender int) bool { return sender == awaitedSender }
	addLink(splitSender, 1, 0, nil)
	addLink(awaitedSender, 2, 0, &evidence.Certificate{})
	addLink(splitSender, 3, 0, &evidence.Certificate{})
	addLink(laterSender, 9, MaxSize, &evidence.Certificate{})
	queue.TakeLinks(isAwaited, NoHorizon)
	if height := queue.GetFetchHeight(awaitedSender, 1); height != 1 || queue.IsFull(awaitedSender) {
		t.Fatalf("awaitedSender has fetch height %d and IsFull %t, expected 1 and false", height, queue.IsFull(awaitedSender))
	}
	if addLink(awaitedSender, 4, 0, &evidence.Certificate{}); !queue.IsFull(awaitedSender) {
		t.Error("IsFull is false after the next run of awaitedSender")
	}
	if taken, _ := queue.TakeLinks(isAwaited, NoHorizon); len(taken) != 4 {
		t.Errorf("TakeLinks returns %d links, expected 4", len(taken))
	}
}
