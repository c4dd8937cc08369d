package node

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/epoch"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// storeSealWithoutStatements returns a stopped cluster in which only the first host has a seal, in the format of the second release.
// The successor gives the first two members new keys.
func storeSealWithoutStatements(t *testing.T) (*cluster, testroster.Epoch) {
	t.Helper()
	c := startEpochCluster(t, 1<<20)
	applier := c.hosts[0]
	c.publishBulletins(applier, "halt")
	successor := testroster.Epoch{Group: c.Group, File: applier.settings.RosterFile}.NewSuccessor(nil, []string{"node-0", "node-1"})
	successor.File.Addresses = applier.settings.PeerAddresses
	for _, host := range c.hosts {
		host.stop()
	}
	const countSize = 4
	data := (&epoch.Report{Successor: successor.File}).Append(nil)
	c.requireNoError(os.WriteFile(applier.closer.path, data[:len(data)-countSize], 0o600))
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
	for _, host := range running {
		c.waitUntil("the next epoch", func() bool { return host.service.GetNode().roster.Epoch == 2 })
		host.Node = host.service.GetNode()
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
	ctx, cancel := context.WithTimeout(t.Context(), 5*c.Limits.BlockLifetime)
	defer cancel()
	var violation error
	if !wait.ForCondition(ctx, 10*time.Millisecond, func() bool { return c.hosts[1].service.GetNode().GetHealth().CanPublish }) {
		violation = errors.New("member 1 cannot publish while n-f members run")
	}
	knownbug.ExpectFailure(t, "F199", violation)

	c.startNode(c.hosts[3])
	c.publishBulletins(c.hosts[1], "resume")
	sealed := c.hosts[0]
	c.hosts[0], c.hosts[1] = c.hosts[1], sealed // changeEpoch applies at the first host.
	c.changeEpoch()
	sealed.Node = sealed.service.GetNode()
	c.publishBulletins(sealed, "resume")
}
