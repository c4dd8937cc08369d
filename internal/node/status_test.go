package node

import (
	"testing"
)

func TestNodeWithStalledDiskIsNotLive(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	stalled, sender := c.hosts[1], c.hosts[2]
	isLive := func() bool { return stalled.GetHealth().Live }
	c.waitUntil("the node is live", isLive)

	stalled.isDiskStalled.Store(true)
	defer stalled.isDiskStalled.Store(false)
	c.publishBulletins(sender, "a")
	c.waitUntil("the node is not live", func() bool { return !isLive() })

	stalled.isDiskStalled.Store(false)
	c.waitUntil("the node is live again", isLive)
	if sequence := stalled.GetStatus().Senders[sender.self].DeliveredSequence; sequence != 1 {
		t.Errorf("the node is live at sequence %d, expected 1", sequence)
	}
}
