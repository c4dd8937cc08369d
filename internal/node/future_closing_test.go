package node

import (
	"context"
	"math"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wait"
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
		if signed.Earliest > collector.readTimeLimit() || signed.CountBulletins() != uint64(index+1) {
			t.Errorf("the checkpoint has %d bulletins at %s, expected %d at the present", signed.CountBulletins(), signed.Earliest, index+1)
		}
		c.waitUntil("a narrow checkpoint, from which an empty node can start", func() bool {
			stored := collector.checkpoints.log.Find(checkpoint.Search{Limit: math.MaxInt64})
			return stored != nil && stored.GetWidth() < time.Hour
		})
	}
}

// restoreBelowFloor returns a restored cluster whose last recovery has a floor one day ahead, once member 0 has sealed that epoch.
func restoreBelowFloor(t *testing.T) *cluster {
	t.Helper()
	c, closedAt := newCluster(t, 4), evidence.Time(time.Now().Add(24*time.Hour).UnixNano())
	first := testroster.Epoch{Group: c.Group, File: c.NewRosterFile()}
	recovery := evidence.Recovery{SequenceFloor: evidence.ComputeSequenceLimit(closedAt)}
	adopted := first.Recover(recovery, first.GetStartHeads(), closedAt).File
	adopted.Addresses = c.hosts[0].settings.PeerAddresses
	for _, host := range c.hosts {
		host.settings.RosterFile, host.settings.Roster, host.settings.IgnoreArchivedTime = adopted, adopted.Roster, true
		(&closedCluster{cluster: c}).restoreDisk(host, 0)
		c.markRestored(host, host.disk)
		c.startNode(host)
	}
	c.waitUntil("the seal for a recovery", func() bool {
		if c.hosts[0].GetHealth().CanPublish {
			t.Fatal("the restored group votes in epoch 2 again, expected a recovery")
		}
		return c.hosts[0].driver.isSealed.Load()
	})
	return c
}

func TestRestoredGroupRecoversBelowAFloorInTheFuture(t *testing.T) {
	t.Parallel()
	c := restoreBelowFloor(t)
	floor := time.Duration(c.hosts[0].roster.SequenceFloor) * time.Microsecond
	c.waitUntil("that the status has the end of the wait", func() bool {
		return c.hosts[0].GetStatus().EarliestRecovery == evidence.Time(floor+10*time.Minute)
	})
	hasRecovered := func() bool { return c.hosts[0].service.getAdopted().Roster.Epoch > 2 }
	ctx, cancel := context.WithTimeout(t.Context(), 2*c.Limits.BlockLifetime)
	defer cancel()
	wait.ForCondition(ctx, closerTickInterval, hasRecovered)
	knownbug.ExpectFailure(t, "K71", ctx.Err())
}
