package node

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/publish"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func (c *cluster) setDroppedKind(kind wire.Kind) {
	for _, host := range c.hosts {
		host.droppedKind.Store(uint32(kind))
	}
}

func (c *cluster) getTimeAfter(duration time.Duration) (now evidence.Time) {
	c.t.Helper()
	c.waitUntil("trusted time", func() bool {
		interval, hasTime := c.hosts[0].service.GetNode().timekeeper.GetInterval()
		now = interval.Latest
		return hasTime
	})
	return now.Add(duration)
}

// waitForTime relies on Earliest. After a slow round, Latest is far ahead, and the next round lowers it.
func (c *cluster) waitForTime(h *host, instant evidence.Time) {
	c.t.Helper()
	c.waitUntil("the time "+instant.String(), func() bool {
		interval, hasTime := h.service.GetNode().timekeeper.GetInterval()
		return hasTime && interval.Earliest > instant
	})
}

// startPublish returns once the request is queued. The returned function waits for the results, and requires expectedDropped.
func (c *cluster) startPublish(sender *host, ids []string, notAfters ...evidence.Time) (requireDropped func(expectedDropped ...string)) {
	c.t.Helper()
	var results []publish.Result
	done := make(chan error, 1)
	go func() {
		ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
		defer cancel()
		var err error
		results, err = sender.Publish(ctx, buildContents(ids...), notAfters...)
		done <- err
	}()
	c.waitUntil("a queued request", func() bool {
		isQueued := sender.publisher.IsQueued(ids[0])
		return isQueued || len(done) > 0
	})
	return func(expectedDropped ...string) {
		c.t.Helper()
		c.requireNoError(<-done)
		for index, result := range results {
			isExpected := slices.Contains(expectedDropped, ids[index])
			if result.IsDropped != isExpected || (result.Sequence == 0) != isExpected {
				c.t.Fatalf("result for %s is %+v, expected IsDropped %t", ids[index], result, isExpected)
			}
		}
	}
}

func TestExpiredBulletinIsDroppedAndItsNeighborsKeepTheirOrder(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	sender := c.hosts[1]
	c.setDroppedKind(wire.KindVote)
	soon, late := c.getTimeAfter(time.Second), c.getTimeAfter(time.Hour)
	requireFirst := c.startPublish(sender, []string{"first", "halt", "second"}, publish.NoDeadline, soon, late)
	requireLone := c.startPublish(sender, []string{"lone"}, soon)
	requireLast := c.startPublish(sender, []string{"third"})
	c.waitForTime(sender, soon)
	// The node cannot know that no relay has linked the batch of halt.
	for _, id := range []string{"halt", "third"} {
		if isPending, _ := sender.IsPending(id, true); !isPending {
			t.Errorf("%s is not pending, expected that it is", id)
		}
	}
	c.setDroppedKind(0)
	requireLone("lone")
	requireFirst("halt")
	requireLast()
	c.requireStream(sender, "first", "second", "third")

	// The deadline is not part of the content, and applies only to an id that is not delivered.
	c.startPublish(sender, []string{"second", "halt"}, soon, soon)("halt")
	c.startPublish(sender, []string{"halt"}, late)()
	c.requireStream(sender, "first", "second", "third", "halt")
	_, err := sender.Publish(t.Context(), buildContents("twice", "twice"), late, soon)
	requireError(t, err, nodeerror.ErrIDConflict)
}

func TestUnsentBulletinIsDroppedWithoutAQuorum(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	sender, notAfter := c.hosts[3], c.getTimeAfter(2*time.Second)
	c.setDroppedKind(wire.KindVote)
	// The window has no room for the last bulletin.
	bulletinCount := int(c.Limits.WindowBytes/evidence.MaxBodySize) + 1
	contents := slices.Repeat([]evidence.Content{{Body: make([]byte, evidence.MaxBodySize)}}, bulletinCount)
	answers, notAfters := make(chan publishAnswer, 2), []evidence.Time{publish.NoDeadline, notAfter}
	for index, request := range [][]evidence.Content{contents, buildContents("")} {
		queuedBytes := sender.publisher.GetStats().QueuedBytes
		go func() {
			results, err := sender.Publish(t.Context(), request, slices.Repeat(notAfters[index:index+1], len(request))...)
			answers <- publishAnswer{results, err}
		}()
		c.waitUntil("a queued request", func() bool {
			stats := sender.publisher.GetStats()
			return stats.BatchCount > 0 && stats.QueuedBytes != queuedBytes || len(answers) > 0
		})
	}
	for _, peer := range c.hosts[:3] {
		peer.stop()
	}
	if answer := <-answers; answer.err != nil || len(answer.results) != 1 || !answer.results[0].IsDropped {
		t.Errorf("answer is %+v, expected the drop of the last request", answer)
	}
}

func TestDeadlineHoldsAcrossAClosing(t *testing.T) {
	t.Parallel()
	c := startEpochCluster(t, 32<<20)
	sender := c.hosts[3]
	c.setDroppedKind(wire.KindVote)
	notAfter := c.getTimeAfter(2 * time.Second)
	requireDropped := c.startPublish(sender, []string{"first", "halt", "second"}, publish.NoDeadline, notAfter, c.getTimeAfter(time.Hour))
	c.changeEpoch()
	if isPending, _ := sender.service.GetNode().IsPending("second", true); !isPending {
		t.Error("second is not pending in the next epoch, expected that it is")
	}
	c.waitForTime(sender, notAfter)
	c.setDroppedKind(0)
	requireDropped("halt")
	if sequences := sender.history.ListLastSequences(); sequences[sender.self] != 2 {
		t.Errorf("last sequences are %v, expected 2 for the sender", sequences)
	}
}
