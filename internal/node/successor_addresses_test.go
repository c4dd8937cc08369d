package node

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// prepareRotation returns a stopped group in which the last two members hold their next keys, and a successor that moves no member.
func prepareRotation(t *testing.T) (*cluster, *evidence.RosterFile) {
	t.Helper()
	c := newCluster(t, 4)
	successor := testroster.Epoch{Group: c.Group, File: c.hosts[0].settings.RosterFile}.NewSuccessor(nil, []string{"node-2", "node-3"})
	successor.File.Addresses = slices.Clone(c.hosts[0].settings.PeerAddresses)
	for member, host := range c.hosts {
		host.settings.RosterFile.Addresses = successor.File.Addresses
		host.settings.Settings.RosterFile = filepath.Join(t.TempDir(), "roster.json")
		c.installNextKey(host, successor.NodeKeys[member])
	}
	return c, successor.File
}

// copyWithWrongAddresses gives the last two members the second one's address.
func copyWithWrongAddresses(file *evidence.RosterFile) *evidence.RosterFile {
	copied := *file
	copied.Addresses = []string{file.Addresses[0], file.Addresses[1], file.Addresses[1], file.Addresses[1]}
	return &copied
}

func (c *cluster) installRosterFile(file *evidence.RosterFile, hosts ...*host) {
	c.t.Helper()
	text, err := file.Encode()
	c.requireNoError(err)
	for _, host := range hosts {
		c.requireNoError(os.WriteFile(host.settings.Settings.RosterFile, text, 0o600))
	}
}

// waitForRosterRefusal applies file at the first member until the error contains expected.
func (c *cluster) waitForRosterRefusal(file *evidence.RosterFile, expected string) {
	c.t.Helper()
	c.waitUntil("a refusal with "+expected, func() bool {
		err := c.hosts[0].ApplyRoster(c.t.Context(), file)
		if err == nil {
			c.t.Fatalf("the successor is adopted, expected a refusal with %q", expected)
		}
		return strings.Contains(err.Error(), expected)
	})
}

// buildSignedSuccessor returns a successor of current that moves no member.
func (c *cluster) buildSignedSuccessor(current *evidence.RosterFile, terms evidence.RosterTerms) *evidence.RosterFile {
	c.t.Helper()
	successor, err := current.NewSuccessor(terms, current.Addresses)
	c.requireNoError(err)
	for _, key := range c.IdentityKeys {
		_, err := successor.Sign(key)
		c.requireNoError(err)
	}
	return successor
}

func TestMoveWithoutANewKeyToUnreachableAddressesIsRefused(t *testing.T) {
	t.Parallel()
	for name, suffix := range map[string]string{"new legal names": " PLC", "unchanged members": ""} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, rotation := startRotation(t, false)
			terms := rotation.Roster.RosterTerms
			terms.Members = slices.Clone(c.Members)
			terms.Members[2].LegalName += suffix
			terms.Members[3].LegalName += suffix
			successor := c.buildSignedSuccessor(rotation.Predecessor, terms)
			c.waitForRosterRefusal(copyWithWrongAddresses(successor), "node-2 at "+successor.Addresses[1])
			c.waitUntil("the adoption", func() bool { return c.hosts[0].ApplyRoster(t.Context(), successor) == nil })
		})
	}
}

func TestCorrectedSuccessorConnectsHostsThatHaveWrongAddresses(t *testing.T) {
	t.Parallel()
	c, successor := prepareRotation(t)
	c.installRosterFile(copyWithWrongAddresses(successor), c.hosts[2:]...)
	for _, host := range c.hosts {
		c.startNode(host)
	}
	c.applyAndWaitForMesh(successor)
}

func TestWrongInstalledAddressesOfUnchangedMembersDisconnectNoMember(t *testing.T) {
	t.Parallel()
	for name, misconfiguredMember := range map[string]int{"applier": 0, "other member": 1} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, rotation := prepareRotation(t)
			terms := rotation.Roster.RosterTerms
			terms.Members = c.Members
			terms.Limits.MaxStampWidth += time.Second
			successor, misconfigured := c.buildSignedSuccessor(rotation.Predecessor, terms), c.hosts[misconfiguredMember]
			c.installRosterFile(copyWithWrongAddresses(successor), misconfigured)
			c.hosts[3].droppedKind.Store(uint32(kindPeerReply))
			for _, host := range c.hosts {
				c.startNode(host)
			}
			for _, host := range c.hosts {
				c.waitUntilReady(host)
			}
			c.applyAndWaitForMesh(successor)
		})
	}
}

// The applier has an outdated address of the last two members, which dial it.
func TestWrongInstalledAndAppliedAddressesDisconnectNoMember(t *testing.T) {
	t.Parallel()
	c, rotation := prepareRotation(t)
	applier, terms := c.hosts[0], rotation.Roster.RosterTerms
	terms.Members = slices.Clone(c.Members)
	terms.Members[2].LegalName += " PLC"
	terms.Members[3].LegalName += " PLC"
	outdated := copyWithWrongAddresses(rotation.Predecessor)
	applier.settings.RosterFile, applier.settings.PeerAddresses = outdated, outdated.Addresses
	successor := c.buildSignedSuccessor(outdated, terms)
	installed := *successor
	installed.Addresses = slices.Clone(successor.Addresses)
	installed.Addresses[1] = successor.Addresses[0]
	c.installRosterFile(&installed, c.hosts[2:]...)
	for _, host := range c.hosts {
		c.startNode(host)
	}
	c.applyAndWaitForMesh(successor)
}

func TestOutdatedApplierDisconnectsNoMember(t *testing.T) {
	t.Parallel()
	c, successor := prepareRotation(t)
	applier, observer, outdated := c.hosts[0], c.hosts[1], copyWithWrongAddresses(successor)
	applier.settings.RosterFile.Addresses, applier.settings.PeerAddresses = outdated.Addresses, outdated.Addresses
	c.installRosterFile(applier.settings.RosterFile, applier)
	for _, host := range c.hosts {
		c.startNode(host)
	}
	c.applyAndWaitForMesh(outdated)
	for member := 2; member < 4; member++ {
		if actual := observer.service.GetNode().addresses.ListCandidates(member); !slices.Contains(actual, successor.Addresses[member]) {
			t.Errorf("the second member dials %v, expected %s among them", actual, successor.Addresses[member])
		}
	}
}
