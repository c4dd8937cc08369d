package node

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/conflict"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// storeSkippedChain gives the stopped node of h a store that has skipped the links below anchors.
func (c *cluster) storeSkippedChain(h *host, anchors []evidence.Delivery) {
	c.t.Helper()
	opened, err := store.Open(store.Options{
		Directory: h.settings.DataDirectory, Roster: c.Roster, Self: h.settings.Self, FS: disktest.Adapt(h.disk),
	})
	c.requireNoError(err)
	c.listStore(h, opened)
	_, err = opened.StartAt(anchors, anchors[0].Stamp.Latest)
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
func newClusterWithGap(t *testing.T, memberCount int) (*cluster, []evidence.Delivery) {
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
	c, _ := newClusterWithGap(t, 4)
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
	c, _ := newClusterWithGap(t, 4)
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
	c, links := newClusterWithGap(t, 4)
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
	c, links := newClusterWithGap(t, 4)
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

// startWithOneWitness starts three of four members. The last one has skipped 28 links and fetched 5 of a discarded branch.
// Member 0 has stored the first witnessHeight links of the group, member 1 has skipped 28, and member 2 is absent.
func startWithOneWitness(t *testing.T, witnessHeight int) (c *cluster, late *host) {
	t.Helper()
	c, links := newClusterWithGap(t, 4)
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

func TestMemberServesNoFetchedBranchThatOnlyOnePeerCanContradict(t *testing.T) {
	t.Parallel()
	c, late := startWithOneWitness(t, 30)
	c.waitUntil("the conflict", func() bool { return isFirstMemberRefused(late.Node) })
	late.stop()
	c.startNode(late)
	c.waitUntil("the end of the comparison", func() bool { return !late.GetHealth().IsComparing })
	requireConflict(t, late.Node)
	if slices.ContainsFunc(c.hosts[:2], func(h *host) bool { return h.GetHealth().HasConflict }) {
		t.Error("a member with the group's branch has a confirmed conflict, expected none")
	}
}

// The test runs the search that a faulty peer's contradiction starts.
func TestContradictionOfACorrectOlderHeadIsNotConfirmed(t *testing.T) {
	t.Parallel()
	c, links := newClusterWithGap(t, 4)
	late := c.hosts[3]
	late.settings.FetchesHistory = false
	c.requireNoError(c.storeOlderLinks(late, links[:5]))
	c.storeLinks(c.hosts[0], links[3:])
	c.startNode(c.hosts[0])
	c.startNode(late)
	epoch := openEpochConflicts(late.Node, late.history.ListParts()[0], nil)
	epoch.older.contradicted.Store(&[]int{0})
	c.waitUntil("the end of the search", func() bool {
		hasChanged, err := late.conflicts.advanceSearches(t.Context(), epoch)
		return !hasChanged && err == nil && epoch.older.searches[0] != nil && epoch.older.compareOlderHead(t.Context(), epoch.part, 0) == 0
	})
	if conflicts := epoch.updateConflicts(); len(conflicts) > 0 {
		t.Errorf("the conflicts are %+v, expected none", conflicts)
	}
}

// No running member has the links at heights 11 to 28.
func TestMemberServesNoFetchedBranchWhileNoPeerHasTheLinksAboveIt(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "F265", checkFirstReadWithOneWitness(t, 10))
}

// The member serves its branch if the search for the links above it outlasts the first comparison.
func TestMemberServesNoFetchedBranchDuringTheSearch(t *testing.T) {
	t.Parallel()
	knownbug.ReportRace(t, "F265", checkFirstReadWithOneWitness(t, 30))
}

// checkFirstReadWithOneWitness returns an error if the last member of startWithOneWitness serves its branch once reads resume.
func checkFirstReadWithOneWitness(t *testing.T, witnessHeight int) error {
	t.Helper()
	c, late := startWithOneWitness(t, witnessHeight)
	c.waitUntil("the contradiction, and the end of the comparison", func() bool {
		return len(late.GetStatus().Conflicts) > 0 && !late.GetHealth().IsComparing
	})
	if _, err := late.history.GetRecord(0, 2); err == nil && !isFirstMemberRefused(late.Node) {
		return errors.New("the member serves sequence 2 of a discarded branch")
	}
	return nil
}

// The group has passed the last member's head, and no other member has the link at that height.
func TestLeftOutMemberServesNoBranchThatNoPeerCanCompare(t *testing.T) {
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
	c.waitUntil("the conflict or the replies of all peers", func() bool {
		hasAllReplies := slices.Equal(late.GetStatus().UncomparedPeers, []int{0, 1, 2})
		return isFirstMemberRefused(late.Node) || hasAllReplies && !late.GetHealth().IsComparing
	})
	var violation error
	if _, err := late.history.GetRecord(0, 2); err == nil && !isFirstMemberRefused(late.Node) {
		violation = errors.New("the member serves sequence 2 of a discarded branch")
	}
	knownbug.ExpectFailure(t, "F108", violation)
}

// Member 0 is absent, so the heads of the peers are no later than the last member's.
func TestNodeIsNotLiveUntilItCanCompareTheHeadsOfAQuorum(t *testing.T) {
	t.Parallel()
	c, links := newClusterWithGap(t, 7)
	late := c.hosts[6]
	for _, host := range c.hosts[1:] {
		c.startNode(host)
	}
	c.waitUntil("the end of the comparison, and replies to the poll", func() bool {
		return !late.GetHealth().IsComparing && int64(late.counter.Read()) < late.driver.currentUntil.Load()
	})
	c.waitUntil("the uncompared peers", func() bool { return slices.Equal(late.GetStatus().UncomparedPeers, []int{1, 2, 3, 4, 5}) })
	if health := late.GetHealth(); health.Live || health.HasConflict {
		t.Fatalf("the health is %+v, expected neither Live nor HasConflict", health)
	}
	c.storeLinks(c.hosts[0], links[3:])
	c.startNode(c.hosts[0])
	c.waitUntil("a live node", func() bool { return late.GetHealth().Live })
}

func TestUnreadableLinkIsNoAgreementInTheFirstComparison(t *testing.T) {
	t.Parallel()
	roster := testroster.NewGroup(4).Roster
	query := &firstQuery{epoch: &epochConflicts{tracker: conflict.NewTracker(roster)}, hasReplied: []bool{false, true, true, false}}
	comparison := firstComparison{finder: &conflictFinder{node: &Node{roster: roster}}, queries: []*firstQuery{query}}
	for _, isReadable := range []bool{false, true} {
		query.epoch.tracker.RecordReply(1, []conflict.Claim{{Height: 1}}, conflict.Chains{
			Heads:         []evidence.Head{{Position: evidence.Position{Height: 2}}},
			ReadDigest:    func(int, uint64) (evidence.Digest, bool) { return evidence.Digest{}, isReadable },
			ReadHeadTimes: func(int) (evidence.Interval, bool) { return evidence.Interval{}, false },
		})
		if comparison.isDecided() != isReadable {
			t.Errorf("isDecided is %t, expected %t", !isReadable, isReadable)
		}
	}
}

// No member has the links between the two backups.
func TestGroupContinuesFromANewestBackupWithSkippedLinks(t *testing.T) {
	t.Parallel()
	c, links := newClusterWithGap(t, 4)
	for _, host := range c.hosts {
		host.disk = c.cloneAsBackup(host)
		c.startNode(host)
	}
	first := c.hosts[0]
	c.waitUntil("that the first member resumes, or waits for a member that cannot read its head", func() bool {
		isUncompared := slices.Contains(first.conflicts.uncompared.Load().Peers, 3)
		return first.GetHealth().CaughtUp || isUncompared && slices.Equal(first.GetStatus().AwaitedPeers, []int{3})
	})
	var violation error
	if height := first.store.GetHeads()[0].Height; height < uint64(len(links)) {
		violation = fmt.Errorf("member 0 stays at height %d, expected at least the %d of the newest backup", height, len(links))
	}
	knownbug.ExpectFailure(t, "F223", violation)
}
