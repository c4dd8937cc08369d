package node

import (
	"context"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/publish"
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
	c.waitUntil("that the request has expired in the queue", func() bool { return first.publisher.GetStats().DroppedCount == 1 })
	first.ignoresBroadcast.Store(false)
	requireDuplicate()
}

type publishAnswer struct {
	results []publish.Result
	err     error
}

// startAdmittedPublish returns once sender has admitted the request. The returned function waits for the answer.
func (c *cluster) startAdmittedPublish(sender *host, ids []string, notAfters ...evidence.Time) (waitForAnswer func() publishAnswer) {
	c.t.Helper()
	answers, droppedCount := make(chan publishAnswer, 1), sender.publisher.GetStats().DroppedCount
	go func() {
		ctx, cancel := context.WithTimeout(c.t.Context(), testTimeout)
		defer cancel()
		results, err := sender.Publish(ctx, buildContents(ids...), notAfters...)
		answers <- publishAnswer{results, err}
	}()
	c.waitUntil("an admitted request", func() bool {
		isQueued := sender.publisher.IsQueued(ids[0])
		return isQueued || sender.publisher.GetStats().DroppedCount > droppedCount
	})
	return func() publishAnswer { return <-answers }
}

// dropEarly makes sender drop the bulletins with deadlines up to the result at once, as a long lead time does.
func (c *cluster) dropEarly(sender *host) (notAfter evidence.Time) {
	notAfter = c.getTimeAfter(15 * time.Second)
	sender.publisher.ExpireThrough(notAfter)
	return notAfter
}

func (c *cluster) waitForPoll(sender *host) {
	c.t.Helper()
	now := c.getTimeAfter(0)
	c.waitUntil("a poll after "+now.String(), func() bool { return sender.publisher.HasSettledThrough(now) })
}

func TestNodeDoesNotDropWhatItsStandbyDeliversBeforeTheDeadline(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	first := c.hosts[3]
	waitForAnswer := c.startAdmittedPublish(first, []string{"halt"}, c.dropEarly(first))
	c.waitForPoll(first)
	c.takeOverUnnoticed(first, "halt")
	first.ignoresBroadcast.Store(false)
	if answer := waitForAnswer(); answer.err != nil || !answer.results[0].IsDuplicate {
		t.Errorf("answer is %+v, expected the record that the second process has delivered", answer)
	}
}

func TestDropWithoutAQuorumAtTheDeadlineNeedsNoID(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	sender := c.hosts[3]
	notAfter := c.dropEarly(sender)
	waitForSingle := c.startAdmittedPublish(sender, []string{"halt"}, notAfter)
	waitForBatch := c.startAdmittedPublish(sender, []string{"plain", "other halt"}, publish.NoDeadline, notAfter)
	c.waitUntil("the delivery of plain", func() bool { return sender.store.GetHeads()[sender.self].LastSequence == 1 })
	c.waitForPoll(sender)

	sender.ignoresBroadcast.Store(true)
	results, err := sender.Publish(t.Context(), buildContents(""), 1)
	if err != nil || !results[0].IsDropped {
		t.Errorf("result without an id is %+v and %v, expected a drop", results, err)
	}
	waitForExpired := c.startAdmittedPublish(sender, []string{"expired"}, 1)
	for _, peer := range c.hosts[:3] {
		peer.stop()
	}
	requireError(t, waitForExpired().err, nodeerror.ErrNoQuorum)
	requireError(t, waitForSingle().err, nodeerror.ErrNoQuorum)
	// A refusal would deny the delivery of plain.
	requireError(t, waitForBatch().err, nodeerror.ErrOutcomeUnknown)
}

// No second process runs, but the node cannot know that.
func TestDropOfAnIDIsReportedOnceAQuorumIsBack(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	sender := c.hosts[3]
	notAfter := c.dropEarly(sender)
	waitForAnswer := c.startAdmittedPublish(sender, []string{"halt"}, notAfter)
	for _, peer := range c.hosts[:3] {
		peer.stop()
	}
	requireError(t, waitForAnswer().err, nodeerror.ErrNoQuorum)
	for _, peer := range c.hosts[:3] {
		c.startNode(peer)
	}
	c.publishBulletins(sender, "resume")
	c.startPublish(sender, []string{"halt"}, notAfter)("halt")
	c.requireStream(sender, "resume")
}

// While the second process owns the stream, it reports the ids that it has not received as dropped.
func TestRequestWithAnIDDoesNotOutliveATakeover(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	first := c.hosts[3]
	first.droppedKind.Store(uint32(wire.KindSubmit))
	first.ignoresBroadcast.Store(true)
	waitForLost := c.startAdmittedPublish(first, []string{"lost"})
	waitForRepeated := c.startAdmittedPublish(first, []string{"halt"})
	c.takeOverUnnoticed(first, "halt")
	first.droppedKind.Store(0)
	first.ignoresBroadcast.Store(false)
	if answer := waitForLost(); answer.err == nil {
		t.Errorf("results are %+v, expected an error", answer.results)
	}
	if answer := waitForRepeated(); answer.err == nil && !answer.results[0].IsDuplicate {
		t.Errorf("results are %+v, expected the record of the second process or an error", answer.results)
	}
	c.waitUntilReady(first)
	c.publishBulletins(first, "resume")
	c.requireStream(first, "halt", "resume")
}

// publishArrived publishes id as the request that began with ctx.
func publishArrived(ctx context.Context, sender *host, id string) error {
	ctx, cancel := context.WithTimeout(ctx, testTimeout)
	defer cancel()
	_, err := sender.Publish(ctx, buildContents(id))
	return err
}

// A request waits before its admission for its body, for an earlier attempt, or for the next epoch.
func TestRequestThatArrivedBeforeATakeoverIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	first := c.hosts[3]
	ctx, endPublish := first.BeginPublish(t.Context(), "")
	defer endPublish()
	c.takeOverUnnoticed(first, "halt")
	first.ignoresBroadcast.Store(false)
	c.publishBulletins(first, "resume")
	requireError(t, publishArrived(ctx, first, "lost"), nodeerror.ErrSuperseded)
	c.publishBulletins(first, "lost")
	c.requireStream(first, "halt", "resume", "lost")
}

func TestRequestDoesNotOutliveATakeoverInAClosedEpoch(t *testing.T) {
	t.Parallel()
	c := startEpochCluster(t, 32<<20)
	first := c.hosts[3]
	first.droppedKind.Store(uint32(wire.KindSubmit))
	first.ignoresBroadcast.Store(true)
	ctx, endPublish := first.BeginPublish(t.Context(), "")
	defer endPublish()
	waitForLost := c.startAdmittedPublish(first, []string{"lost"})
	c.takeOverUnnoticed(first, "standby")
	c.changeEpoch()
	first.droppedKind.Store(0)
	first.ignoresBroadcast.Store(false)
	if answer := waitForLost(); answer.err == nil {
		t.Errorf("results are %+v, expected an error", answer.results)
	}
	c.publishBulletins(first, "resume")
	requireError(t, publishArrived(ctx, first, "other lost"), nodeerror.ErrSuperseded)
}

// The process that signed the last opening entry on the disk may still run elsewhere, and report the id as dropped.
func TestRequestThatArrivedBeforeTheFirstOpeningIsRefused(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	sender := c.hosts[3]
	c.publishBulletins(sender, "halt")
	sender.stop()
	sender.droppedKind.Store(uint32(wire.KindQuery))
	c.startNode(sender)
	ctx, endPublish := sender.BeginPublish(t.Context(), "")
	defer endPublish()
	sender.droppedKind.Store(0)
	c.publishBulletins(sender, "resume")
	requireError(t, publishArrived(ctx, sender, "lost"), nodeerror.ErrSuperseded)
	c.publishBulletins(sender, "lost")
	c.requireStream(sender, "halt", "resume", "lost")
}

func TestRequestOutlivesTheOpeningOfAMembersFirstProcess(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	sender := c.hosts[3]
	c.startNode(sender)
	ctx, endPublish := sender.BeginPublish(t.Context(), "")
	defer endPublish()
	for _, peer := range c.hosts[:3] {
		c.startNode(peer)
	}
	c.publishBulletins(sender, "first")
	c.requireNoError(publishArrived(ctx, sender, "halt"))
}

func TestRequestOutlivesTheOpeningsOfItsOwnProcess(t *testing.T) {
	t.Parallel()
	c := startEpochCluster(t, 32<<20)
	sender := c.hosts[3]
	c.publishBulletins(sender, "before the restart")
	sender.stop()
	c.startNode(sender)
	c.waitUntilReady(sender)
	ctx, endPublish := sender.BeginPublish(t.Context(), "")
	defer endPublish()
	for _, id := range []string{"first", "second", "third"} {
		c.publishBulletins(sender, id)
	}
	c.changeEpoch()
	c.publishBulletins(sender, "next epoch")
	c.requireNoError(publishArrived(ctx, sender, "halt"))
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
	_, err := second.service.GetNode().IsPending("halt", true)
	requireError(t, err, nodeerror.ErrFenced)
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
