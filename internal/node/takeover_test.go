package node

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// takeOverUnnoticed lets a second process of first deliver id and end, while first misses the broadcast.
// The second process has waited out its start before, so that first is usually still live afterwards.
func (c *cluster) takeOverUnnoticed(first *host, id string) {
	c.t.Helper()
	second := newSecondProcess(c.t, first)
	second.droppedKind.Store(uint32(wire.KindQuery))
	c.startNode(second)
	c.waitUntil("a query of the second process", func() bool { return second.sentCounts[wire.KindQuery].Load() > 0 })
	first.ignoresBroadcast.Store(true)
	second.droppedKind.Store(0)
	c.waitUntil("that the second process can publish", func() bool {
		second.driver.applyInput(func(engine *broadcast.Engine, now broadcast.Now) {
			engine.SetDuplicateKeyReportCount(0)
			engine.Tick(now)
		})
		return second.GetHealth().CanPublish
	})
	c.publishBulletins(second, id)
	second.stop()
	c.waitUntil("the end of the reports", func() bool { return !first.network.HasDuplicateKey() })
}

func TestLiveNodeDoesNotDropWhatItsStandbyHasJustDelivered(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	first := c.hosts[3]
	c.takeOverUnnoticed(first, "halt")
	requireDuplicate := c.startExpiredPublish(first, "halt")
	c.waitUntil("that the request has expired in the queue", func() bool { return first.publisher.droppedCount.Load() == 1 })
	first.ignoresBroadcast.Store(false)
	requireDuplicate()
}

func TestDropWithoutAQuorumNeedsAnEarlierConfirmationOrNoID(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	sender := c.hosts[3]
	c.setDroppedKind(wire.KindVote)
	requireConfirmed := c.startPublish(sender, []string{"confirmed"}, c.getTimeAfter(8*time.Second))
	now, _ := sender.timekeeper.GetInterval()
	sender.publisher.mutex.Lock()
	if queued := sender.publisher.reservedIDs["confirmed"]; queued != nil {
		now.Latest = queued.admittedBy
	}
	sender.publisher.mutex.Unlock()
	c.waitUntil("a poll after the admission", func() bool { return sender.hasSettledThrough(now.Latest) })

	sender.ignoresBroadcast.Store(true)
	results, err := sender.Publish(t.Context(), buildContents(""), 1)
	if err != nil || !results[0].IsDropped {
		t.Errorf("result without an id is %+v and %v, expected a drop", results, err)
	}
	refusal := make(chan error, 1)
	go func() {
		_, err := sender.Publish(t.Context(), buildContents("unconfirmed"), 1)
		refusal <- err
	}()
	c.waitUntil("that the request has expired in the queue", func() bool { return sender.publisher.droppedCount.Load() >= 2 })
	for _, peer := range c.hosts[:3] {
		peer.stop()
	}
	requireError(t, <-refusal, ErrNoQuorum)
	requireConfirmed("confirmed")
}

func (c *cluster) startStandby(first *host) *host {
	c.t.Helper()
	second := newSecondProcess(c.t, first)
	second.droppedKind.Store(uint32(wire.KindQuery))
	c.startNode(second)
	c.waitUntil("that the peers report both processes", second.network.HasDuplicateKey)
	second.droppedKind.Store(0)
	c.waitUntil("a fenced standby", func() bool { return second.GetHealth().Live && second.driver.state.Load().isFenced })
	return second
}

func TestStandbyStaysFencedInTheNextEpoch(t *testing.T) {
	t.Parallel()
	c := startEpochCluster(t, 32<<20)
	first := c.hosts[3]
	second := c.startStandby(first)
	// The first process cannot open in the next epoch, so only the inherited fence keeps the second from doing so.
	first.droppedKind.Store(uint32(wire.KindSubmit))
	c.changeEpoch()
	c.waitUntil("that the standby is live in the next epoch", func() bool {
		next := second.service.GetNode()
		return next.roster.Epoch == 2 && next.GetHealth().Live && next.network.HasDuplicateKey()
	})
	_, err := second.service.GetNode().IsPending("halt")
	requireError(t, err, ErrFenced)
	first.droppedKind.Store(0)
	c.publishBulletins(first, "halt")
	first.stop()
	c.publishBulletins(second, "resume")
}

func TestPublishingProcessIsNotFencedAfterADiskError(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	first := c.hosts[3]
	second := c.startStandby(first)
	first.isDiskBroken.Store(true)
	c.waitUntil("the disk error", func() bool { return !first.GetHealth().HasStorage })
	first.isDiskBroken.Store(false)
	c.waitUntil("the recovery", func() bool { return first.GetHealth().Live })
	if first.driver.state.Load().isFenced || second.GetHealth().CanPublish {
		t.Fatal("the first process is fenced or the second can publish, expected neither")
	}
	c.publishBulletins(first, "halt")
}
