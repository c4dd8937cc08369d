package node

import (
	"fmt"
	"net"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/addressbook"
	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/transport"
)

// waitForMesh waits until every host is a member of epoch, and is connected to all others.
func (c *cluster) waitForMesh(epoch uint64) {
	c.t.Helper()
	for member, host := range c.hosts {
		c.waitUntil(fmt.Sprintf("that member %d reaches all members of epoch %d", member, epoch), func() bool {
			node := host.service.GetNode()
			return node.roster.Epoch == epoch && !slices.ContainsFunc(node.GetPeers(), func(peer transport.PeerStatus) bool {
				return !peer.Reachable
			})
		})
	}
}

// applyAndWaitForMesh applies successor at the first host.
func (c *cluster) applyAndWaitForMesh(successor *evidence.RosterFile) {
	c.t.Helper()
	c.waitUntil("the adoption", func() bool { return c.hosts[0].ApplyRoster(c.t.Context(), successor) == nil })
	c.waitForMesh(successor.Roster.Epoch)
}

func (c *cluster) expectRosterAddresses(expected []string, hosts ...*host) {
	c.t.Helper()
	for _, host := range hosts {
		if file := host.service.GetNode().GetRosterFile(); !slices.Equal(file.Addresses, expected) {
			c.t.Errorf("member %d has %v in epoch %d, expected %v", host.settings.Self, file.Addresses, file.Roster.Epoch, expected)
		}
	}
}

// openSilentAddress returns an address that accepts connections and never answers.
func (c *cluster) openSilentAddress() string {
	c.t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	c.requireNoError(err)
	c.t.Cleanup(func() { listener.Close() })
	return listener.Addr().String()
}

// moveHost restarts h with an empty disk at a new address, which no other host's settings have.
func (c *cluster) moveHost(h *host) {
	c.t.Helper()
	port, err := localcluster.FindBasePort(1)
	c.requireNoError(err)
	settings := *h.settings
	settings.DataDirectory, settings.PeerListen = c.t.TempDir(), fmt.Sprintf("127.0.0.1:%d", port)
	settings.PeerAddresses = slices.Clone(settings.PeerAddresses)
	settings.PeerAddresses[settings.Self] = settings.PeerListen
	h.settings, h.disk = &settings, vfs.NewMem()
	c.startNode(h)
}

func TestMembersThatMoveTogetherFindEachOther(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	for range 2 {
		c.hosts[2].stop()
		c.hosts[3].stop()
		c.moveHost(c.hosts[2])
		c.moveHost(c.hosts[3])
		c.waitForMesh(1)
	}
}

// Only the first member can dial the last one, whose roster has a false address for every member.
func TestNodeOnANewDiskOvercomesFalseAddresses(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	silent, deceived := c.openSilentAddress(), c.hosts[3].settings
	deceived.PeerAddresses = slices.Repeat([]string{silent}, 4)
	deceived.RosterFile.Addresses = deceived.PeerAddresses
	for _, host := range c.hosts[1:3] {
		host.settings.PeerOverrides = []string{"node-3=" + silent}
	}
	for _, host := range c.hosts {
		c.startNode(host)
	}
	c.waitForMesh(1)
}

func TestWrongAddressesInEveryInstalledSuccessorDisconnectNoMember(t *testing.T) {
	t.Parallel()
	c, successor := prepareRotation(t)
	installed := *successor
	installed.Addresses = slices.Repeat([]string{c.openSilentAddress()}, 4)
	c.installRosterFile(&installed, c.hosts...)
	for _, host := range c.hosts {
		c.startNode(host)
	}
	c.applyAndWaitForMesh(successor)
}

func TestWaitingNodeWithoutAWorkingAddressJoins(t *testing.T) {
	t.Parallel()
	c, successor := prepareRotation(t)
	previous, outdated := *successor.Predecessor, *successor
	previous.Addresses = append(slices.Repeat([]string{c.openSilentAddress()}, 3), successor.Addresses[3])
	outdated.Predecessor, outdated.Addresses = &previous, previous.Addresses
	c.configureIdleHost(c.hosts[3], &outdated)
	for _, host := range c.hosts {
		c.startNode(host)
	}
	c.applyAndWaitForMesh(successor)
}

// A successor with the outdated addresses replaces the applier's roster_file before the applier has read the new ones.
func TestSetAddressWithoutARestartReachesTheRostersOfBothEpochs(t *testing.T) {
	t.Parallel()
	c, successor := prepareRotation(t)
	applier, outdated, corrected := c.hosts[0], copyWithWrongAddresses(successor), *successor.Predecessor
	applier.settings.RosterFile.Addresses, applier.settings.PeerAddresses = outdated.Addresses, outdated.Addresses
	c.installRosterFile(outdated, applier)
	for _, host := range c.hosts {
		c.startNode(host)
	}
	for _, member := range c.Members[2:] {
		c.requireNoError(addressbook.LogMove(applier.settings.Settings.RosterFile, &corrected, member.Name))
	}
	c.expectRosterAddresses(successor.Addresses, c.hosts...)
	c.applyAndWaitForMesh(outdated)
	c.expectRosterAddresses(successor.Addresses, c.hosts...)
}

func TestMistypedAddressAtTheApplierReachesNoOtherRoster(t *testing.T) {
	t.Parallel()
	c, successor := prepareRotation(t)
	applier, mistyped := c.hosts[0], copyWithWrongAddresses(successor.Predecessor)
	for _, host := range c.hosts {
		c.startNode(host)
	}
	c.waitForMesh(1)
	c.installRosterFile(mistyped, applier)
	c.requireNoError(addressbook.LogMove(applier.settings.Settings.RosterFile, mistyped, "node-3"))
	c.applyAndWaitForMesh(successor)
	c.expectRosterAddresses(successor.Addresses, c.hosts[1:]...)
}

// The second member has the present address of the last one, which is down. The applier and the successor have an earlier one.
func TestOutdatedSuccessorKeepsTheAddressOfAMemberThatIsDown(t *testing.T) {
	t.Parallel()
	c, successor := prepareRotation(t)
	applier, observer, outdated := c.hosts[0], c.hosts[1], copyWithWrongAddresses(successor)
	applier.settings.RosterFile.Addresses, applier.settings.PeerAddresses = outdated.Addresses, outdated.Addresses
	for _, host := range c.hosts[:3] {
		c.startNode(host)
	}
	c.waitUntil("the adoption", func() bool { return applier.ApplyRoster(t.Context(), outdated) == nil })
	c.waitUntil("the next epoch", func() bool { return observer.service.GetNode().roster.Epoch == 2 })
	var violation error
	if address := observer.service.GetNode().GetRosterFile().Addresses[3]; address != successor.Addresses[3] {
		violation = fmt.Errorf("the second member has the address %s for node-3, expected %s", address, successor.Addresses[3])
	}
	knownbug.ExpectFailure(t, "K110", violation)
}
