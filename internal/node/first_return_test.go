package node

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The late member's comparisons are dropped at first, which prolongs the time before the replies of f+1 peers.
func TestMemberThatTheRestoreLeftOutNeverServesItsBranch(t *testing.T) {
	t.Parallel()
	c := startForkedGroup(t, "settle")
	late := c.hosts[3]
	late.droppedKind.Store(uint32(KindBackfill))
	c.startNode(late)
	isRefused := func() bool {
		if !late.GetHealth().IsComparing && !isFirstMemberRefused(late.Node) {
			t.Fatal("the member serves its own sequence 2 of member 0")
		}
		return isFirstMemberRefused(late.Node)
	}
	c.waitUntil("a quorum", func() bool { return isRefused() || late.GetHealth().HasQuorum })
	supplier := newSupplier(late.Node)
	supplier.enqueueFetch(1, storeFetch{Fetch: &wire.Fetch{Heights: make([]uint64, 4)}, store: late.store})
	if fetch, _ := supplier.takeFetch(1); fetch != nil {
		t.Error("the member supplies links before it has compared them")
	}
	late.droppedKind.Store(0)
	c.waitUntil("the conflict", isRefused)
	c.waitUntil("the end of the comparison", func() bool { return !late.GetHealth().IsComparing })
}

// The peers are silent in the first case, and stopped in the second.
func TestFirstComparisonEndsWithoutReplies(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.publishBulletins(c.hosts[0], "open")
	c.requireStream(c.hosts[0], "open")
	last := c.hosts[3]
	last.droppedKind.Store(uint32(KindBackfill))
	for _, stopped := range [][]*host{{last}, c.hosts} {
		for _, host := range stopped {
			host.stop()
		}
		c.startNode(last)
		c.waitUntil("the end of the comparison", func() bool { return !last.GetHealth().IsComparing })
	}
}

// The member sees the same as one that restarts while it is cut off from a group without a fork, which must serve its disk.
func TestLeftOutMemberServesItsDiskWhileItIsCutOff(t *testing.T) {
	t.Parallel()
	c := restoreOldBackups(t, false)
	late := c.hosts[3]
	c.startNode(late)
	c.waitUntil("the end of the comparison", func() bool { return !late.GetHealth().IsComparing })
	c.requireUncontradictedRecord(late)
}

// startWithOneWitness starts three of four members. The last one has skipped 28 links and fetched 5 of a discarded branch.
// Member 0 has stored the first witnessHeight links of the group, member 1 has skipped 28, and member 2 is absent.
func startWithOneWitness(t *testing.T, witnessHeight int) (c *cluster, late *host) {
	t.Helper()
	c, links := newClusterWithGap(t)
	late, skipping := c.hosts[3], c.hosts[1]
	discarded, _ := c.buildLongChain(len(links))
	c.requireNoError(c.storeOlderLinks(late, discarded[:5]))
	c.storeLinks(c.hosts[0], links[3:witnessHeight])
	skipping.disk, skipping.settings.FetchesHistory = vfs.NewCrashableMem(), false
	c.storeSkippedChain(skipping, links[28:])
	for _, host := range []*host{c.hosts[0], skipping, late} {
		c.startNode(host)
	}
	return c, late
}

// The links that member 0 has above the fetched ones prove the branch.
func TestMemberServesNoFetchedBranchThatOnlyOnePeerCanContradict(t *testing.T) {
	t.Parallel()
	c, late := startWithOneWitness(t, 30)
	c.waitUntil("the conflict", func() bool { return isFirstMemberRefused(late.Node) })
}

// Member 0's certified link at the height of the last fetched one proves a fork, and nothing shows which branch the group has kept.
func TestMemberServesNoFetchedBranchWhileNoPeerHasTheLinksAboveIt(t *testing.T) {
	t.Parallel()
	c, late := startWithOneWitness(t, 10)
	c.waitUntil("the conflict", func() bool { return isFirstMemberRefused(late.Node) })
}

// The group has passed the last member's head, and no other member has the link at that height.
func TestLeftOutMemberThatNoPeerCanCompareIsNotLive(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	links, _ := c.buildLongChain(30)
	discarded, _ := c.buildLongChain(5)
	for _, host := range c.hosts {
		host.disk = vfs.NewCrashableMem()
	}
	late := c.hosts[3]
	c.storeLinks(late, discarded)
	for _, host := range c.hosts[:3] {
		c.storeSkippedChain(host, links[28:])
	}
	for _, host := range c.hosts {
		c.startNode(host)
	}
	c.waitUntil("the end of the comparison", func() bool { return late.GetHealth().HasQuorum && !late.GetHealth().IsComparing })
	c.requireUncontradictedRecord(late)
}

// Member 0 is absent, so the heads of the peers are no later than the last member's.
func TestNodeIsNotLiveUntilItCanCompareTheHeadsOfAQuorum(t *testing.T) {
	t.Parallel()
	c, links := newSizedClusterWithGap(t, 7)
	late := c.hosts[6]
	for _, host := range c.hosts[1:] {
		c.startNode(host)
	}
	c.waitUntil("the end of the comparison, and replies to the poll", func() bool {
		return !late.GetHealth().IsComparing && int64(late.counter.Read()) < late.driver.currentUntil.Load()
	})
	c.waitUntil("the uncompared peers", late.conflicts.mayBeForked.Load)
	if health := late.GetHealth(); health.Live || health.HasConflict {
		t.Fatalf("the health is %+v, expected neither Live nor HasConflict", health)
	}
	c.storeLinks(c.hosts[0], links[3:])
	c.startNode(c.hosts[0])
	c.waitUntil("a live node", func() bool { return late.GetHealth().Live })
}

// requireUncontradictedRecord requires that h serves its sequence 2 of member 0, and is not live.
func (c *cluster) requireUncontradictedRecord(h *host) {
	c.t.Helper()
	if _, err := h.history.GetRecord(0, 2); err != nil || isFirstMemberRefused(h.Node) || h.GetHealth().Live {
		c.t.Errorf("the read has the error %v and the health is %+v, expected a record and no Live", err, h.GetHealth())
	}
}
