package node

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/epoch"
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

// startWithWrite starts h on a store that has write.
func (c *cluster) startWithWrite(h *host, write store.Write) {
	c.t.Helper()
	settings := h.settings
	options := store.Options{Directory: settings.DataDirectory, FS: disktest.Adapt(h.disk), Roster: c.Roster, Self: settings.Self}
	opened, err := store.Open(options)
	c.requireNoError(err)
	c.listStore(h, opened)
	c.requireNoError(errors.Join(opened.Commit([]store.Write{write}), opened.Close()))
	c.startNode(h)
}

// requireLateBulletin requires that every host has a valid proof of the bulletin of lateMember once it is complete.
func (c *cluster) requireLateBulletin(sequence uint64, expectedID string) {
	c.t.Helper()
	for _, host := range c.hosts {
		c.waitUntil("completeness", func() bool {
			_, err := host.service.GetNode().WaitUntilComplete(c.t.Context())
			return err == nil
		})
		proof, err := host.history.BuildProof(lateMember, sequence)
		c.requireNoError(err)
		encoded, err := json.Marshal(proof)
		c.requireNoError(err)
		_, err = c.VerifyProof(encoded)
		if c.requireNoError(err); proof.Bulletin.ID != expectedID {
			c.t.Errorf("member %d has the id %q, expected %q", host.self, proof.Bulletin.ID, expectedID)
		}
	}
}

// Three members run. Only one has delivered the absent sender's first bulletin, without a confirmation as under the first
// release, and has the ready lock of its second.
func TestUpgradeDeliversAReadyLockWithoutItsSender(t *testing.T) {
	t.Parallel()
	c, now := newThreePhaseCluster(t), evidence.Time(time.Now().Add(-time.Minute).UnixNano())
	heads := make([]evidence.Head, 4)
	opening := c.Deliver(heads, now, c.SignOpening(lateMember, 1, heads[lateMember]))
	first := c.Deliver(heads, now, c.SignBatch(lateMember, heads[lateMember], now, buildContents("halt")...))
	locked := c.Deliver(heads, now, c.SignBatch(lateMember, heads[lateMember], now, buildContents("resume")...))
	c.hosts = c.hosts[:lateMember]
	c.startWithWrite(c.hosts[0], store.Write{Deliveries: opening})
	c.startWithWrite(c.hosts[1], store.Write{
		Deliveries: slices.Concat(opening, first), Locks: durable.Locks{Links: []*evidence.Link{locked[0].Link}},
	})
	c.startWithWrite(c.hosts[2], store.Write{Deliveries: opening})
	c.requireLateBulletin(2, "resume")
}

// Three sealed members run, each with another lock of the absent sender.
func TestClosingDeliversTheLockOfTheHighestRound(t *testing.T) {
	t.Parallel()
	c, now := newCluster(t, 4), evidence.Time(time.Now().Add(-time.Minute).UnixNano())
	heads := make([]evidence.Head, 4)
	opening := c.Deliver(heads, now, c.SignOpening(lateMember, 1, heads[lateMember]))
	successor := testroster.Epoch{Group: c.Group, File: c.hosts[0].settings.RosterFile}.NewSuccessor(nil, nil).File
	successor.Addresses, c.hosts = c.hosts[0].settings.PeerAddresses, c.hosts[:lateMember]
	for member, id := range []string{"first", "second", "third"} {
		round, host := now.Add(time.Duration(1+member)*time.Second), c.hosts[member]
		link, err := c.BuildLink(heads[lateMember], c.SignBatch(lateMember, heads[lateMember], now, buildContents(id)...), round)
		c.requireNoError(err)
		seal := (&epoch.Report{Successor: successor}).Append(nil)
		c.requireNoError(os.WriteFile(filepath.Join(host.settings.DataDirectory, "seal"), seal, 0o600))
		locks := durable.Locks{Certified: []evidence.Delivery{{Link: link, Certificate: c.Certify(round, link.Ready)}}}
		c.startWithWrite(host, store.Write{Deliveries: opening, Locks: locks})
	}
	c.requireLateBulletin(1, "third")
}
