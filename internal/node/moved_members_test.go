package node

import (
	"slices"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testroster"
)

// The first member knows only outdated addresses of the two that rotate, and they have dialed it.
func TestMovedMembersRotateTheirKeys(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	applier := c.hosts[0]
	for _, host := range c.hosts {
		host.settings.RosterFile.Addresses = slices.Clone(host.settings.PeerAddresses)
	}
	outdated := applier.settings.RosterFile.Addresses
	outdated[2], outdated[3] = outdated[1], outdated[1]
	applier.settings.PeerAddresses = outdated
	successor := testroster.Epoch{Group: c.Group, File: applier.settings.RosterFile}.NewSuccessor(nil, []string{"node-2", "node-3"})
	successor.File.Addresses = outdated
	for member, host := range c.hosts {
		c.installNextKey(host, successor.NodeKeys[member])
		c.startNode(host)
	}
	c.waitUntil("the adoption", func() bool { return applier.ApplyRoster(t.Context(), successor.File) == nil })
	c.waitUntil("the next epoch", func() bool { return applier.service.GetNode().roster.Epoch == 2 })
	applier.Node = applier.service.GetNode()
	c.publishBulletins(applier, "resume")
}

// The two that rotate are connected, and the successor gives them another member's address.
func TestRotationToUnreachableAddressesIsRefused(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	applier := c.hosts[0]
	applier.settings.RosterFile.Addresses = slices.Clone(applier.settings.PeerAddresses)
	successor := testroster.Epoch{Group: c.Group, File: applier.settings.RosterFile}.NewSuccessor(nil, []string{"node-2", "node-3"})
	addresses := slices.Clone(applier.settings.PeerAddresses)
	addresses[2], addresses[3] = addresses[1], addresses[1]
	successor.File.Addresses = addresses
	for member, host := range c.hosts {
		c.installNextKey(host, successor.NodeKeys[member])
		c.startNode(host)
	}
	for _, host := range c.hosts {
		c.waitUntilReady(host)
	}
	if err := applier.ApplyRoster(t.Context(), successor.File); err == nil || !strings.Contains(err.Error(), "node-2 at "+addresses[1]) {
		t.Errorf("error is %v, expected one that names the address of node-2", err)
	}
}
