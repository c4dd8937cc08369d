package node

import (
	"math"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestCollectedCheckpointIsValidAfterAClosingInTheFuture(t *testing.T) {
	t.Parallel()
	c, closedAt := newCluster(t, 4), evidence.Time(time.Now().Add(24*time.Hour).UnixNano())
	first := testroster.Epoch{Group: c.Group, File: c.NewRosterFile()}
	adopted := first.Adopt(first.NewSuccessor(nil, nil), first.GetStartHeads(), closedAt).File
	adopted.Addresses = c.hosts[0].settings.PeerAddresses
	for _, host := range c.hosts {
		host.settings.RosterFile, host.settings.Roster, host.settings.IgnoreArchivedTime = adopted, adopted.Roster, true
		(&closedCluster{cluster: c}).restoreDisk(host, 0)
		c.startNode(host)
	}
	collector := c.hosts[0]
	for index, id := range []string{"halt", "resume"} {
		c.publishBulletins(collector, id)
		var signed *evidence.Checkpoint
		c.waitUntil("a checkpoint", func() bool {
			signed, _ = collector.CollectCheckpoint(t.Context()) // It fails while the node is not live.
			return signed != nil
		})
		c.requireNoError(adopted.CheckCheckpointBounds(adopted.Roster, signed))
		if collector.isPostdated(signed) || signed.CountBulletins() != uint64(index+1) {
			t.Errorf("the checkpoint has %d bulletins at %s, expected %d at the present", signed.CountBulletins(), signed.Earliest, index+1)
		}
		c.waitUntil("a narrow checkpoint, from which an empty node can start", func() bool {
			stored := collector.checkpoints.log.Find(checkpoint.Search{Limit: math.MaxInt64})
			return stored != nil && stored.GetWidth() < time.Hour
		})
	}
}
