package node

import (
	"fmt"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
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
func TestMemberThatTheRestoreLeftOutServesNoBranchWhileItIsCutOff(t *testing.T) {
	t.Parallel()
	c := restoreOldBackups(t, true)
	late := c.hosts[3]
	c.startNode(late)
	c.waitUntil("the end of the comparison", func() bool { return !late.GetHealth().IsComparing })
	var violation error
	if record, err := late.history.GetRecord(0, 2); err == nil && !isFirstMemberRefused(late.Node) {
		violation = fmt.Errorf("the member serves id %q as sequence 2, which the unreachable group may have reused", record.ID)
	}
	knownbug.ExpectFailure(t, "F108", violation)
}
