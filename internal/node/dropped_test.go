package node

import (
	"context"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/publish"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func (c *cluster) waitForCallCount(sender *host, id string, expectedCount int) {
	c.t.Helper()
	c.waitUntil("the calls with id "+id, func() bool { return sender.service.publishing.CountCalls(id) == expectedCount })
}

// startExpiredPublish publishes id with a deadline that has passed. The returned function requires an earlier attempt's record.
func (c *cluster) startExpiredPublish(sender *host, id string) (requireDuplicate func()) {
	notAfter, results := c.getTimeAfter(-time.Second), make(chan []publish.Result, 1)
	go func() {
		ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
		defer cancel()
		result, _ := sender.Publish(ctx, buildContents(id), notAfter)
		results <- result
	}()
	return func() {
		c.t.Helper()
		if result := <-results; len(result) != 1 || !result[0].IsDuplicate {
			c.t.Errorf("result for %s is %+v, expected the record of the earlier attempt", id, result)
		}
	}
}

// The subtests share one group, and each leaves it able to publish.
func TestNoEarlierAttemptIsDeliveredAfterADrop(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	sender := c.hosts[1]

	t.Run("request that is still being read", func(t *testing.T) {
		outcomeCtx, endOutcome := sender.BeginPublish(t.Context(), "")
		defer endOutcome()
		expiryCtx, endExpiry := sender.BeginPublish(t.Context(), "")
		defer endExpiry()
		otherCtx, endOther := sender.BeginPublish(t.Context(), "")
		defer endOther()
		c.waitUntil("a settled outcome", func() bool {
			isPending, err := sender.IsPending("asked", true)
			return !isPending && err == nil
		})
		c.startPublish(sender, []string{"expired"}, c.getTimeAfter(-time.Second))("expired")
		for id, ctx := range map[string]context.Context{"asked": outcomeCtx, "expired": expiryCtx} {
			_, err := sender.Publish(ctx, buildContents("other", id))
			requireError(t, err, nodeerror.ErrReportedDropped)
		}
		_, err := sender.Publish(otherCtx, buildContents("other"))
		requireError(t, err, nil)
		c.publishBulletins(sender, "asked", "expired")
	})

	t.Run("request that waits for another id", func(*testing.T) {
		c.setDroppedKind(wire.KindVote)
		requireFirst := c.startPublish(sender, []string{"first"})
		requireBatch := c.startPublish(sender, []string{"first", "halt"})
		c.waitForCallCount(sender, "halt", 1)
		requireDuplicate := c.startExpiredPublish(sender, "halt")
		c.waitForCallCount(sender, "halt", 2)
		c.setDroppedKind(0)
		requireFirst()
		requireBatch()
		requireDuplicate()
	})

	t.Run("copy that reaches a later process", func(t *testing.T) {
		notAfter := c.getTimeAfter(time.Second)
		sender.publisher.ExpireThrough(notAfter) // As a long lead time does.
		c.startPublish(sender, []string{"early"}, notAfter)("early")
		if now := c.getTimeAfter(0); now < notAfter {
			t.Errorf("the drop is reported at %s, expected not before its deadline %s", now, notAfter)
		}
	})
}

// forceTakeover makes second open although the peers report another process.
func (c *cluster) forceTakeover(second *host) {
	c.t.Helper()
	c.waitUntil("that the second process can publish", func() bool {
		second.driver.applyInput(func(engine *broadcast.Engine, now broadcast.Now) {
			engine.SetDuplicateKeyReportCount(0)
			engine.Tick(now)
		})
		return second.GetHealth().CanPublish
	})
}

func TestNodeThatWasCutOffDoesNotDropWhatItsStandbyDelivered(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	first := c.hosts[3]
	// The first process keeps its trusted time and its connections, and misses the broadcast.
	first.ignoresBroadcast.Store(true)
	second := newSecondProcess(t, first)
	c.startNode(second)
	c.forceTakeover(second)
	c.publishBulletins(second, "halt")
	second.stop()
	requireDuplicate := c.startExpiredPublish(first, "halt")
	c.waitUntil("that the request has expired in the queue", func() bool { return first.publisher.GetStats().DroppedCount == 1 })
	first.ignoresBroadcast.Store(false)
	requireDuplicate()
}

// Neither process can open in the next epoch, so the second one's request is still undecided there.
func TestDropAwaitsAnOpeningEntryInTheNextEpoch(t *testing.T) {
	t.Parallel()
	c := startEpochCluster(t, 32<<20)
	first := c.hosts[3]
	second := c.startStandby(first)
	first.droppedKind.Store(uint32(wire.KindSubmit))
	first.ignoresBroadcast.Store(true)
	c.forceTakeover(second)
	second.droppedKind.Store(uint32(wire.KindSubmit))
	waitForEarlier := c.startAdmittedPublish(second, []string{"halt"})
	waitForExpired := c.startAdmittedPublish(first, []string{"halt"}, 1)
	c.changeEpoch()
	first.ignoresBroadcast.Store(false)
	next := first.service.GetNode()
	c.waitUntil("that the first process is live in the next epoch", func() bool {
		return next.GetHealth().Live && next.history.HasOwnClosedChains()
	})
	next.publisher.EndPause() // As its timeout does, if the second process enters the epoch later.
	_, err := next.WaitUntilComplete(t.Context())
	c.requireNoError(err)
	if next.publisher.HasSettledThrough(0) && next.history.GetOwnIncarnation().Number == 0 {
		t.Error("the stream is settled in an epoch without an opening entry")
	}
	second.droppedKind.Store(0)
	if earlier, expired := waitForEarlier(), waitForExpired(); earlier.err == nil && expired.err == nil && expired.results[0].IsDropped {
		t.Errorf("the retry is dropped, but the earlier attempt has sequence %d", earlier.results[0].Sequence)
	}
}
