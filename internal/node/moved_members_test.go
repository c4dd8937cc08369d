package node

import (
	"context"
	"net"
	"slices"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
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

// startRotation starts a group in which the last two members hold their next keys. In the successor
// they have the second member's address. With hasOverrides, the first member dials them through peer_address.
func startRotation(t *testing.T, hasOverrides bool) (*cluster, *evidence.RosterFile) {
	t.Helper()
	c := newCluster(t, 4)
	applier := c.hosts[0]
	for _, host := range c.hosts {
		host.settings.RosterFile.Addresses = slices.Clone(host.settings.PeerAddresses)
	}
	successor := testroster.Epoch{Group: c.Group, File: applier.settings.RosterFile}.NewSuccessor(nil, []string{"node-2", "node-3"})
	addresses := slices.Clone(applier.settings.PeerAddresses)
	if hasOverrides {
		applier.settings.PeerOverrides = []string{"node-2=" + addresses[2], "node-3=" + addresses[3]}
	}
	addresses[2], addresses[3] = addresses[1], addresses[1]
	successor.File.Addresses = addresses
	for member, host := range c.hosts {
		c.installNextKey(host, successor.NodeKeys[member])
		c.startNode(host)
	}
	for _, host := range c.hosts {
		c.waitUntilReady(host)
	}
	return c, successor.File
}

func TestRotationToUnreachableAddressesIsRefused(t *testing.T) {
	t.Parallel()
	for name, hasOverrides := range map[string]bool{"roster addresses": false, "peer_address": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, successor := startRotation(t, hasOverrides)
			err := c.hosts[0].ApplyRoster(t.Context(), successor)
			if err == nil || !strings.Contains(err.Error(), "node-2 at "+successor.Addresses[1]) {
				t.Errorf("error is %v, expected one that names the address of node-2", err)
			}
		})
	}
}

// A node without the collector's file would take its outdated addresses for a move.
func TestRotationWithOutdatedAddressesMovesNoMember(t *testing.T) {
	t.Parallel()
	c, successor := startRotation(t, false)
	expected := c.hosts[0].settings.PeerAddresses
	successor.Predecessor = new(*successor.Predecessor)
	successor.Predecessor.Addresses = successor.Addresses
	c.waitForMesh(1)
	c.applyAndWaitForMesh(successor)
	c.expectRosterAddresses(expected, c.hosts...)
}

// The old address of the last two members accepts connections and never answers, so its probes last as long as the check.
func TestChangeOfMovedMembersWhoseOldAddressNeverAnswers(t *testing.T) {
	t.Parallel()
	for name, keepsKeys := range map[string]bool{"new keys": false, "new legal names": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, successor := prepareRotation(t)
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			c.requireNoError(err)
			defer listener.Close()
			applier, observer, expected := c.hosts[0], c.hosts[1], successor.Addresses
			outdated := applier.settings.RosterFile
			outdated.Addresses = []string{expected[0], expected[1], listener.Addr().String(), listener.Addr().String()}
			applier.settings.PeerAddresses, successor.Addresses = outdated.Addresses, outdated.Addresses
			c.installRosterFile(outdated, applier)
			if terms := successor.Roster.RosterTerms; keepsKeys {
				terms.Members = slices.Clone(c.Members)
				terms.Members[2].LegalName, terms.Members[3].LegalName = "Birch PLC", "Elm PLC"
				successor = c.buildSignedSuccessor(outdated, terms)
			}
			for _, host := range c.hosts {
				c.startNode(host)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 0)
			defer cancel()
			c.waitUntil("the next epoch", func() bool {
				return applier.ApplyRoster(ctx, successor) == nil && observer.service.GetNode().roster.Epoch == 2
			})
			c.waitForMesh(2)
		})
	}
}
