package node

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/epoch"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// storeSealWithoutStatements returns a stopped cluster of the second release, in which only the first host has a seal.
// The successor gives the first two members new keys.
func storeSealWithoutStatements(t *testing.T) (*cluster, testroster.Epoch) {
	t.Helper()
	c := newThreePhaseCluster(t)
	applier := c.hosts[0]
	successor := testroster.Epoch{Group: c.Group, File: applier.settings.RosterFile}.NewSuccessor(nil, []string{"node-0", "node-1"})
	successor.File.Addresses = applier.settings.PeerAddresses
	const countSize = 4
	data := (&epoch.Report{Successor: successor.File}).Append(nil)
	c.requireNoError(os.WriteFile(filepath.Join(applier.settings.DataDirectory, "seal"), data[:len(data)-countSize], 0o600))
	return c, successor
}

func (c *cluster) installNextKey(h *host, key evidence.PrivateKey) {
	c.t.Helper()
	h.settings.NodeKeyFile = filepath.Join(c.t.TempDir(), "node.key")
	c.requireNoError(keyfile.CreateKey(h.settings.NodeKeyFile, key))
}

func TestClosingThatOneMemberBeganBeforeAnUpgradeEnds(t *testing.T) {
	t.Parallel()
	c, successor := storeSealWithoutStatements(t)
	for member, host := range c.hosts[:2] {
		c.installNextKey(host, successor.NodeKeys[member])
	}
	running := c.hosts[:3]
	for _, host := range running {
		c.startNode(host)
	}
	// The signed successor has three phases too.
	c.waitForEpoch(3, running...)
	if actual := c.hosts[0].roster.PreviousDigest; actual != successor.GetDigest() {
		t.Errorf("the roster of epoch 2 is %s, expected the signed successor %s", actual, successor.GetDigest())
	}
	c.publishBulletins(c.hosts[0], "resume")
}

// No present host has its next key, so the others cannot tell the sealed member from a faulty one.
func TestGroupReplacesASuccessorOfAnEarlierReleaseInWhichTooManyHostsLeave(t *testing.T) {
	t.Parallel()
	c, _ := storeSealWithoutStatements(t)
	for _, host := range c.hosts[:3] {
		c.startNode(host)
	}
	c.waitForEpoch(2, c.hosts[:3]...)
	c.startNode(c.hosts[3])
	c.waitForEpoch(2, c.hosts[3])
	for _, host := range c.hosts {
		c.publishBulletins(host, "resume")
	}
}
