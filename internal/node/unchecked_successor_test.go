package node

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/epoch"
	"github.com/hillcrest-clearing/quorate/internal/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// Three of four firms get a new key on a new host. The staying member is faulty, skips the checks of ApplyRoster, and stops.
func TestNewHostsContinueAfterAnUncheckedSuccessor(t *testing.T) {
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
	for _, host := range c.hosts {
		c.waitUntil("the adoption", func() bool { return host.service.GetNode().getAdoptedEpoch() == 2 })
	}
	applier.stop()
	canPublish := func() bool { return next.hosts[1].service.GetNode().GetHealth().CanPublish }
	ctx, cancel := context.WithTimeout(t.Context(), 4*c.Limits.BlockLifetime)
	defer cancel()
	var violation error
	if wait.ForCondition(ctx, 50*time.Millisecond, canPublish); !canPublish() {
		violation = errors.New("the three new hosts cannot publish, although the three old ones run")
	}
	knownbug.ExpectFailure(t, "F53", violation)
}
