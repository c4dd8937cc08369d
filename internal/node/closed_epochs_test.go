package node

import (
	"context"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/epoch"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// closedCluster is a cluster whose settings are of epoch 2, and whose disks are empty.
type closedCluster struct {
	*cluster
	first *evidence.RosterFile
	// links is the chain of member 0 that the closing names: an opening entry, and three batches of one bulletin.
	links []evidence.Delivery
}

// newClosedCluster appends one more batch to the chain for each of laterIDs.
func newClosedCluster(t *testing.T, laterIDs ...string) *closedCluster {
	t.Helper()
	c, now := &closedCluster{cluster: newCluster(t, 4)}, evidence.Time(time.Now().Add(-time.Minute).UnixNano())
	c.first = c.NewRosterFile()
	first := testroster.Epoch{Group: c.Group, File: c.first}
	heads := first.GetStartHeads()
	c.links = c.Deliver(heads, now, c.SignOpening(0, 1, heads[0]))
	for _, id := range append([]string{"first", "second", "third"}, laterIDs...) {
		c.links = append(c.links, c.Deliver(heads, now, c.SignBatch(0, heads[0], now, buildContents(id)...))...)
	}
	adopted := first.Adopt(first.NewSuccessor(nil, nil), heads, now).File
	adopted.Addresses, c.first.Addresses = c.hosts[0].settings.PeerAddresses, c.hosts[0].settings.PeerAddresses
	for _, host := range c.hosts {
		host.settings.RosterFile, host.settings.Roster = adopted, adopted.Roster
	}
	return c
}

// restoreDisk gives h a new data directory, whose store of epoch 1 has the first linkCount links.
func (c *closedCluster) restoreDisk(h *host, linkCount int) {
	c.t.Helper()
	h.disk, h.settings.DataDirectory = vfs.NewMem(), c.t.TempDir()
	opened, err := store.Open(store.Options{
		Directory: h.settings.DataDirectory, FS: disktest.Adapt(h.disk), Roster: c.Roster, Self: h.settings.Self,
	})
	c.requireNoError(err)
	c.requireNoError(c.listStore(h, opened).RecordSeal(1))
	c.requireNoError(errors.Join(opened.Commit([]store.Write{{Deliveries: c.links[:linkCount]}}), opened.Close()))
}

// An engine of a closed epoch would deliver whatever the holders of its retired keys certify.
func TestWipedNodeRunsNoEngineInAClosedEpoch(t *testing.T) {
	t.Parallel()
	c := newClosedCluster(t)
	for _, host := range c.hosts[:3] {
		c.restoreDisk(host, len(c.links))
		c.startNode(host)
	}
	wiped := c.hosts[3]
	wiped.settings.RosterFile, wiped.settings.Roster = c.first, c.Roster
	c.startNode(wiped)
	c.waitUntil("epoch 2", func() bool { return wiped.service.GetNode().GetHealth().CanPublish })
	if wiped.driver.generation > 0 {
		t.Error("the node has run an engine in epoch 1")
	}
}

// The checks of ApplyRoster have passed, and the added nodes fail before the closing.
func TestGroupOutlivesTheLossOfItsSuccessorsNodes(t *testing.T) {
	t.Parallel()
	c := startEpochCluster(t, 1<<20)
	successor := testroster.Epoch{Group: c.Group, File: c.hosts[0].settings.RosterFile}.NewSuccessor(nil, []string{"elm", "fir"}).File
	successor.Addresses = slices.Concat(c.hosts[0].settings.PeerAddresses, c.hosts[0].settings.PeerAddresses[:2])
	c.hosts[0].closer.applyInput(func(closer *epoch.Closer, now epoch.Now) { c.requireNoError(closer.ProposeSuccessor(now, successor)) })
	c.waitUntil("epoch 2", func() bool { return c.hosts[0].service.GetNode().roster.Epoch == 2 })
	ctx, cancel := context.WithTimeout(t.Context(), 2*c.Limits.BlockLifetime)
	defer cancel()
	_, err := c.hosts[0].service.GetNode().Publish(ctx, buildContents("halt"))
	knownbug.ExpectFailure(t, "K21", err)
}
