package node

import (
	"errors"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

const lateMember = 3

// newThreePhaseCluster is newCluster with the roster of an earlier release.
func newThreePhaseCluster(t *testing.T) *cluster {
	t.Helper()
	c := newCluster(t, 4)
	limits := c.Limits
	limits.StampWindow = 0
	c.Group = testroster.NewGroupWithLimits(len(c.hosts), limits)
	for _, host := range c.hosts {
		host.settings.RosterFile, host.settings.Roster = c.NewRosterFile(), c.Roster
		host.settings.RosterFile.Addresses = host.settings.PeerAddresses
	}
	return c
}

// waitForEpoch waits until each of hosts can publish in epoch.
func (c *cluster) waitForEpoch(epoch uint64, hosts ...*host) {
	c.t.Helper()
	for _, host := range hosts {
		c.waitUntil("the next epoch", func() bool { return host.service.GetNode().roster.Epoch == epoch })
		host.Node = host.service.GetNode()
		c.waitUntilReady(host)
	}
}

func TestNewGroupWithTheRosterOfAnEarlierReleaseUpgrades(t *testing.T) {
	t.Parallel()
	c := newThreePhaseCluster(t)
	for _, host := range c.hosts {
		c.startNode(host)
	}
	c.waitForEpoch(2, c.hosts...)
	if results := c.publishBulletins(c.hosts[0], "halt"); results[0].Sequence != 1 || !c.hosts[0].roster.IsTwoPhase() {
		t.Errorf("result is %+v under the limits %+v, expected sequence 1 and two phases", results[0], c.hosts[0].roster.Limits)
	}
}

// Three members run. One of them has only the ready lock of a bulletin, which its absent sender has delivered under the first release.
func TestUpgradeDeliversAReadyLockWithoutItsSender(t *testing.T) {
	t.Parallel()
	c, now := newThreePhaseCluster(t), evidence.Time(time.Now().Add(-time.Minute).UnixNano())
	heads := make([]evidence.Head, 4)
	opening := c.Deliver(heads, now, c.SignOpening(lateMember, 1, heads[lateMember]))
	locked := c.Deliver(heads, now, c.SignBatch(lateMember, heads[lateMember], now, buildContents("halt")...))
	c.hosts = c.hosts[:lateMember]
	for member, host := range c.hosts {
		write := store.Write{Deliveries: opening}
		if member == 1 {
			write.Locks = durable.Locks{Links: []*evidence.Link{locked[0].Link}}
		}
		opened, err := store.Open(store.Options{
			Directory: host.settings.DataDirectory, FS: disktest.Adapt(host.disk), Roster: c.Roster, Self: member,
		})
		c.requireNoError(err)
		c.listStore(host, opened)
		c.requireNoError(errors.Join(opened.Commit([]store.Write{write}), opened.Close()))
		c.startNode(host)
	}
	for _, host := range c.hosts {
		c.waitUntil("completeness", func() bool {
			_, err := host.service.GetNode().WaitUntilComplete(t.Context())
			return err == nil
		})
		proof, err := host.history.BuildProof(lateMember, 1)
		c.requireNoError(err)
		encoded, err := json.Marshal(proof)
		c.requireNoError(err)
		_, err = c.VerifyProof(encoded)
		c.requireNoError(err)
	}
}
