package node

import (
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/epoch"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// Three of four firms get a new key on a new host. The staying member is faulty, skips the checks of ApplyRoster, and stops.
func TestGroupContinuesAfterAnUncheckedSuccessor(t *testing.T) {
	t.Parallel()
	c, next := startEpochCluster(t, 1<<20), newCluster(t, 4)
	applier := c.hosts[0]
	c.publishBulletins(applier, "halt")
	first := testroster.Epoch{Group: c.Group, File: applier.settings.RosterFile}
	successor := first.NewSuccessor(nil, []string{"node-1", "node-2", "node-3"})
	successor.File.Addresses = slices.Concat(applier.settings.PeerAddresses[:1], next.hosts[0].settings.PeerAddresses[1:])
	for _, added := range next.hosts[1:] {
		settings := added.settings
		settings.RosterFile, settings.Roster, settings.PeerAddresses = successor.File, successor.Roster, successor.File.Addresses
		settings.NodeKey, settings.TimeSource, settings.IsIdle = successor.NodeKeys[settings.Self], applier.settings.TimeSource, true
		next.startNode(added)
	}
	applier.closer.applyInput(func(closer *epoch.Closer, now epoch.Now) {
		c.requireNoError(closer.ProposeSuccessor(now, successor.File))
	})
	// This copy is known to be handled before the applier stops.
	for _, host := range c.hosts[1:] {
		c.requireNoError(host.closer.handleMessage(applier.self, (&epoch.Report{Successor: successor.File}).Append(nil)))
	}
	applier.stop()
	for _, host := range c.hosts[1:] {
		if host.driver.isSealed.Load() {
			t.Fatalf("member %d is sealed, expected it to ignore the successor", host.self)
		}
		c.publishBulletins(host, "resume")
	}
}
