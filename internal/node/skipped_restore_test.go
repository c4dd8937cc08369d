package node

import (
	"context"
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// storeSkippedChain gives the stopped node of h a store that has skipped the links below anchors.
func (c *cluster) storeSkippedChain(h *host, anchors []evidence.Delivery) {
	c.t.Helper()
	c.startStoreAt(h, (*store.Store).StartAt, anchors)
}

// startStoreAt calls start, which is StartAt or StartAbove, with a new store of h and links.
func (c *cluster) startStoreAt(
	h *host, start func(*store.Store, []evidence.Delivery, evidence.Time) (store.State, error), links []evidence.Delivery,
) {
	c.t.Helper()
	opened, err := store.Open(store.Options{
		Directory: h.settings.DataDirectory, Roster: c.Roster, Self: h.settings.Self, FS: disktest.Adapt(h.disk),
	})
	c.requireNoError(err)
	c.listStore(h, opened)
	_, err = start(opened, links, links[0].Stamp.Latest)
	c.requireNoError(errors.Join(err, opened.Close()))
}

// storeOlderLinks lets the store of the stopped node of h fetch links as its skipped ones, and returns the error of that fetch.
func (c *cluster) storeOlderLinks(h *host, links []evidence.Delivery) error {
	c.t.Helper()
	opened, err := store.Open(store.Options{
		Directory: h.settings.DataDirectory, Roster: c.Roster, Self: h.settings.Self, FS: disktest.Adapt(h.disk),
	})
	c.requireNoError(err)
	_, err = opened.FetchOlderLinks(c.t.Context(), func(context.Context, []uint64) ([]evidence.Delivery, error) { return links, nil })
	c.requireNoError(opened.Close())
	return err
}

// newClusterWithGap returns a stopped cluster with the 30 links of member 0. The last member has those from
// height 29 on, and the others those up to height 3.
func newClusterWithGap(t *testing.T) (*cluster, []evidence.Delivery) {
	t.Helper()
	return newSizedClusterWithGap(t, 4)
}

func newSizedClusterWithGap(t *testing.T, memberCount int) (*cluster, []evidence.Delivery) {
	t.Helper()
	c := newCluster(t, memberCount)
	links, _ := c.buildLongChain(30)
	for _, host := range c.hosts {
		host.disk = vfs.NewCrashableMem()
	}
	for _, host := range c.hosts[:memberCount-1] {
		c.storeLinks(host, links[:3])
	}
	c.storeSkippedChain(c.hosts[memberCount-1], links[28:])
	return c, links
}

func TestLeftOutMemberWithSkippedLinksFindsTheConflict(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithGap(t)
	for _, host := range c.hosts[:3] {
		c.startNode(host)
	}
	c.publishBulletins(c.hosts[0], "halt")
	late := c.hosts[3]
	c.startNode(late)
	c.waitUntil("the conflict or a live node", func() bool { return isFirstMemberRefused(late.Node) || late.GetHealth().Live })
	requireConflict(t, late.Node)
}

func TestLeftOutMemberThatHasFetchedTheNewBranchFindsTheConflict(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithGap(t)
	for _, host := range c.hosts[:3] {
		c.startNode(host)
	}
	c.publishBulletins(c.hosts[0], "halt")
	branch, err := c.hosts[0].store.ReadDeliveries(make([]uint64, 4), 1<<20)
	c.requireNoError(err)
	late := c.hosts[3]
	c.requireNoError(c.storeOlderLinks(late, branch))
	c.startNode(late)
	c.waitUntil("the conflict or a live node", func() bool { return isFirstMemberRefused(late.Node) || late.GetHealth().Live })
	requireConflict(t, late.Node)
}

// The last member's heads are the group's. It has skipped 28 links, and a left-out member supplies first all and then 5 of them.
func TestMemberThatHasFetchedADiscardedBranchFindsTheConflict(t *testing.T) {
	t.Parallel()
	c, links := newClusterWithGap(t)
	late := c.hosts[3]
	late.settings.FetchesHistory = true
	discarded, _ := c.buildLongChain(len(links))
	if err := c.storeOlderLinks(late, discarded); err == nil {
		t.Error("the store has accepted a branch that does not lead to its first link, expected an error")
	}
	c.requireNoError(c.storeOlderLinks(late, discarded[:5]))
	for _, host := range c.hosts[:3] {
		c.storeLinks(host, links[3:])
	}
	for _, host := range c.hosts {
		c.startNode(host)
	}
	c.waitUntil("the conflict", func() bool { return isFirstMemberRefused(late.Node) })
	late.stop()
	c.startNode(late)
	c.waitUntil("the end of the comparison", func() bool { return !late.GetHealth().IsComparing })
	requireConflict(t, late.Node)
	if slices.ContainsFunc(c.hosts[:3], func(h *host) bool { return h.GetHealth().HasConflict }) {
		t.Error("a member with the group's branch has a confirmed conflict, expected none")
	}
}

// The last member has fetched 5 links of a discarded branch, and fetches no more.
func TestPartlyFetchedBranchIsComparedWithoutAFetch(t *testing.T) {
	t.Parallel()
	c, links := newClusterWithGap(t)
	late := c.hosts[3]
	late.settings.FetchesHistory = false
	discarded, _ := c.buildLongChain(len(links))
	c.requireNoError(c.storeOlderLinks(late, discarded[:5]))
	for _, host := range c.hosts[:3] {
		c.storeLinks(host, links[3:])
	}
	for _, host := range c.hosts {
		c.startNode(host)
	}
	c.waitUntil("the conflict", func() bool { return isFirstMemberRefused(late.Node) })
	requireConflict(t, late.Node)
}

// No member has the links between the two backups.
func TestGroupContinuesFromANewestBackupWithSkippedLinks(t *testing.T) {
	t.Parallel()
	c, _ := newClusterWithGap(t)
	for _, host := range c.hosts {
		host.disk, host.settings.FetchesHistory = c.cloneAsBackup(host), true
		c.startNode(host)
	}
	c.requireLosses(c.hosts, 29, evidence.SequenceRange{First: 3, Last: 27})
}
