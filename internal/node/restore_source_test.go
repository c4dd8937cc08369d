package node

import (
	"math"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// waitForRecords waits until h has the bulletins of member 0 with sequences.
func (c *cluster) waitForRecords(h *host, sequences ...uint64) {
	c.t.Helper()
	for _, sequence := range sequences {
		c.waitUntil("a record of one side of the gap", func() bool {
			_, err := h.history.GetRecord(0, sequence)
			return err == nil
		})
	}
}

// startAroundGap starts the empty members 0 and 1 with restore_from, member 2 with the earlier side, and member 3 with the later one.
func (c *cluster) startAroundGap(earlier, later []evidence.Delivery, catchUpLimit uint64) {
	c.t.Helper()
	c.storeLinks(c.hosts[2], earlier)
	c.storeSkippedChain(c.hosts[3], later)
	for _, host := range c.hosts {
		host.settings.CatchUpLimit, host.settings.FetchesHistory, host.settings.RestoreFrom = catchUpLimit, true, c.Members[3].Name
		c.startNode(host)
	}
}

// No peer offers a checkpoint, and the history is below catch_up_limit.
func TestEmptyNodeGetsBothSidesOfAGap(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	links, _ := c.buildLongChain(30)
	c.startAroundGap(links[:3], links[10:], math.MaxUint32)
	for _, host := range c.hosts[:2] {
		c.waitForRecords(host, 29, 10, 1, 2)
	}
}

// A start at the closing would skip sequence 4.
func TestEmptyNodeGetsBothSidesOfAGapInAClosedEpoch(t *testing.T) {
	t.Parallel()
	c := newClosedCluster(t, "fourth", "fifth", "sixth", "seventh")
	c.startAroundGap(c.links[:2], c.links[4:], 1)
	for _, host := range c.hosts[:2] {
		c.waitForRecords(host, 7, 4, 1)
	}
}
