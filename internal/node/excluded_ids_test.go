package node

import (
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// A recovery without member 0 gives up bulletins that it has skipped at its start from a checkpoint, and has fetched since.
func TestSkippedIDAboveTheRetainedHeadIsNew(t *testing.T) {
	t.Parallel()
	c := newClosedCluster(t)
	links, sender := slices.Clone(c.links), c.hosts[0]
	heads, now := make([]evidence.Head, len(c.hosts)), links[0].Stamp.Earliest
	heads[0] = links[len(links)-1].GetHead()
	for _, id := range []string{"excluded", "anchor"} {
		links = append(links, c.Deliver(heads, now, c.SignBatch(0, heads[0], now, buildContents(id)...))...)
	}
	c.storeSkippedChain(sender, links[len(links)-1:])
	c.requireNoError(c.storeOlderLinks(sender, links[:len(links)-1]))
	for _, host := range c.hosts {
		if host != sender {
			c.restoreDisk(host, len(c.links))
		}
		c.startNode(host)
	}
	c.waitUntilReady(sender)
	for id, expectedSequence := range map[string]uint64{"third": 3, "excluded": 0} {
		record, err := sender.FindSkippedRecord(t.Context(), id)
		if err != nil || (record != nil) != (expectedSequence > 0) || record != nil && record.Sequence != expectedSequence {
			t.Errorf("id %q has the record %+v and the error %v, expected sequence %d, or none for 0", id, record, err, expectedSequence)
		}
	}
	c.publishBulletins(sender, "excluded")
	c.waitForRecords(c.hosts[1], 4) // The closing ends at sequence 3.
}
