package node

import (
	"context"
	"net"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// configureIdleHost leaves h only its next key, so that it waits for successor.
func (c *cluster) configureIdleHost(h *host, successor *evidence.RosterFile) {
	c.t.Helper()
	keys, err := keyfile.ReadKeys(h.settings.NodeKeyFile)
	c.requireNoError(err)
	h.settings.RosterFile, h.settings.Roster, h.settings.PeerAddresses = successor, successor.Roster, successor.Addresses
	h.settings.NodeKey, h.settings.IsIdle = keys[0], true
}

// startWithOutdatedOverrides starts a group whose first member has, for the last two, a roster address and a peer_address
// that accept connections and never answer. It returns an expired context, with which ApplyRoster has its shortest timeout.
func (c *cluster) startWithOutdatedOverrides() context.Context {
	c.t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.requireNoError(err)
	c.t.Cleanup(func() { listener.Close() })
	settings, outdated := c.hosts[0].settings, listener.Addr().String()
	settings.PeerOverrides = []string{"node-2=" + outdated, "node-3=" + outdated}
	settings.PeerAddresses = []string{settings.PeerAddresses[0], settings.PeerAddresses[1], outdated, outdated}
	settings.RosterFile.Addresses = settings.PeerAddresses
	for _, host := range c.hosts {
		c.startNode(host)
	}
	ctx, cancel := context.WithTimeout(c.t.Context(), 0)
	c.t.Cleanup(cancel)
	return ctx
}

func TestMoveOfMembersWhosePeerAddressNeverAnswers(t *testing.T) {
	t.Parallel()
	c, successor := prepareRotation(t)
	ctx := c.startWithOutdatedOverrides()
	c.waitUntil("the adoption", func() bool { return c.hosts[0].ApplyRoster(ctx, successor) == nil })
}

func TestNewHostOfAMemberWhosePeerAddressNeverAnswers(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	next := testroster.Epoch{Group: c.Group, File: c.hosts[0].settings.RosterFile}.NewSuccessor(nil, []string{"node-3"})
	successor := next.File
	successor.Addresses = slices.Clone(c.hosts[0].settings.PeerAddresses)
	successor.Addresses[2] = successor.Addresses[1] // That member counts as absent, so the successor needs the new host.
	c.installNextKey(c.hosts[3], next.NodeKeys[3])
	c.configureIdleHost(c.hosts[3], successor)
	ctx := c.startWithOutdatedOverrides()
	// A pause of this process for minProbeTimeout causes one refusal. If the first candidate uses up the timeout, every call is refused.
	c.waitUntil("the adoption", func() bool { return c.hosts[0].ApplyRoster(ctx, successor) == nil })
}

func TestIdleNodeFetchesTheClosingFromCorrectedAddresses(t *testing.T) {
	t.Parallel()
	c, successor := prepareRotation(t)
	idle, previous, outdated := c.hosts[3], *successor.Predecessor, *successor
	previous.Addresses = slices.Repeat(successor.Addresses[3:], 4)
	outdated.Predecessor, outdated.Addresses = &previous, previous.Addresses
	c.configureIdleHost(idle, &outdated)
	for _, host := range c.hosts {
		c.startNode(host)
	}
	corrected := outdated
	corrected.Addresses = successor.Addresses
	c.installRosterFile(&corrected, idle)
	c.waitUntil("the adoption", func() bool { return c.hosts[0].ApplyRoster(t.Context(), successor) == nil })
	c.waitUntil("that the idle node joins epoch 2", func() bool { return !idle.service.GetNode().settings.IsIdle })
}
