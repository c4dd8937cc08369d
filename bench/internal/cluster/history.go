package cluster

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/load"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

// publish is the outcome of one request of the load.
type publish struct {
	sender int
	// scheduled is relative to the start of the load.
	scheduled  time.Duration
	checksum   uint32
	isAccepted bool
}

// history is what the clients of one run sent and received.
type history struct {
	// publishes is indexed by id-1.
	publishes []publish
	// receipts holds the deliveries of each live node, in order.
	receipts      map[int][]receipt
	loadStart     time.Duration
	hasTotalOrder bool
}

// computeResult returns the latencies, and the first violation of each node.
func (h *history) computeResult() (result Result) {
	samples := make([]load.Sample, len(h.publishes))
	for index, published := range h.publishes {
		samples[index] = load.Sample{Sender: published.sender, Scheduled: published.scheduled}
	}
	orders := map[int][]uint64{}
	for _, node := range slices.Sorted(maps.Keys(h.receipts)) {
		instants, err := h.checkReceipts(h.receipts[node], orders)
		if err != nil {
			result.Violations = append(result.Violations, fmt.Sprintf("node %d %v", node, err))
		}
		for index, instant := range instants {
			if sample := &samples[index]; instant == timeline.Forever || !h.publishes[index].isAccepted {
				sample.Latency = timeline.Forever
			} else {
				sample.Latency = max(sample.Latency, instant-h.loadStart-sample.Scheduled)
			}
		}
	}
	summary := load.Summarize(samples)
	result.Latency, result.WorstSenderP99, result.FailedCount = summary.Latency, summary.WorstSenderLatency.P99, summary.FailedCount
	return result
}

// checkReceipts returns the instant of each bulletin's delivery at one node, indexed by id-1.
// It is timeline.Forever for those that do not precede the node's first violation.
//
// orders holds the longest sequence of ids that any node has delivered, for each sender. With
// a total order, all senders share key 0.
func (h *history) checkReceipts(receipts []receipt, orders map[int][]uint64) ([]time.Duration, error) {
	instants, positions := slices.Repeat([]time.Duration{timeline.Forever}, len(h.publishes)), map[int]int{}
	for _, received := range receipts {
		index := received.id - 1
		switch {
		case index >= uint64(len(h.publishes)):
			return instants, fmt.Errorf("delivered id %d, expected 1 to %d", received.id, len(h.publishes))
		case instants[index] != timeline.Forever:
			return instants, fmt.Errorf("delivered id %d twice", received.id)
		case received.checksum != h.publishes[index].checksum:
			return instants, fmt.Errorf("delivered id %d with checksum %08x, expected %08x",
				received.id, received.checksum, h.publishes[index].checksum)
		}
		key := h.publishes[index].sender
		if h.hasTotalOrder {
			key = 0
		}
		if positions[key] == len(orders[key]) {
			orders[key] = append(orders[key], received.id)
		}
		if expectedID := orders[key][positions[key]]; received.id != expectedID {
			return instants, fmt.Errorf("delivered id %d where another node delivered id %d", received.id, expectedID)
		}
		instants[index] = received.at
		positions[key]++
	}
	for index, published := range h.publishes {
		if published.isAccepted && instants[index] == timeline.Forever {
			return instants, fmt.Errorf("did not deliver the accepted id %d within %s after the load", index+1, deliveryTimeout)
		}
	}
	return instants, nil
}
