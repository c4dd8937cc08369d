package cluster

import (
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/load"
)

// newHistory returns three bulletins of two senders, which node 0 delivers in id order at instant 150.
func newHistory(receiptsOfNode1 ...receipt) *history {
	return &history{
		publishes: []publish{
			{sender: 0, scheduled: 10, checksum: 1, isAccepted: true},
			{sender: 0, scheduled: 20, checksum: 2, isAccepted: true},
			{sender: 1, scheduled: 30, checksum: 3, isAccepted: true},
		},
		receipts:  map[int][]receipt{0: {{1, 1, 150}, {2, 2, 150}, {3, 3, 150}}, 1: receiptsOfNode1},
		loadStart: 100,
	}
}

func TestLatencyEndsAtSlowestNode(t *testing.T) {
	result := newHistory(receipt{3, 3, 140}, receipt{1, 1, 140}, receipt{2, 2, 190}).computeResult()
	if result.Latency.P50 != 40 || result.Latency.Max != 70 || result.FailedCount != 0 || result.Violations != nil {
		t.Fatalf("result is %#v, expected p50 40 ns, max 70 ns and no failure", result)
	}
}

func TestRefusalIsInfiniteAndNoViolation(t *testing.T) {
	recorded := newHistory(receipt{1, 1, 150}, receipt{2, 2, 150}, receipt{3, 3, 150})
	recorded.publishes = append(recorded.publishes, publish{sender: 1, scheduled: 40})
	if result := recorded.computeResult(); result.Latency.P99 != load.Infinite || result.FailedCount != 1 || result.Violations != nil {
		t.Fatalf("result is %#v, expected one failed bulletin and no violation", result)
	}
}

func TestViolationsAreReported(t *testing.T) {
	totalOrder := newHistory(receipt{3, 3, 150})
	totalOrder.hasTotalOrder = true
	for expected, recorded := range map[string]*history{
		"delivered id 0, expected 1 to 3":        newHistory(receipt{0, 0, 150}),
		"delivered id 1 twice":                   newHistory(receipt{1, 1, 150}, receipt{1, 1, 150}),
		"checksum 00000009, expected 00000001":   newHistory(receipt{1, 9, 150}),
		"id 2 where another node delivered id 1": newHistory(receipt{2, 2, 150}),
		"id 3 where another node delivered id 1": totalOrder,
		"did not deliver the accepted id 3":      newHistory(receipt{1, 1, 150}, receipt{2, 2, 150}),
	} {
		result := recorded.computeResult()
		if len(result.Violations) != 1 || !strings.Contains(result.Violations[0], expected) || result.Latency.Max != load.Infinite {
			t.Errorf("result is %#v, expected an infinite latency and the violation %q", result, expected)
		}
	}
}
