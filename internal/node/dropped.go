package node

import (
	"context"
	"math"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// dropPollInterval is how often the answer for a dropped id checks whether it may leave.
const dropPollInterval = 5 * time.Millisecond

// indexDroppedIDs returns the part of firstIndexes that results drop.
func (c *publishCall) indexDroppedIDs(results []PublishResult) (droppedIndexes map[string]int) {
	if len(c.deadlines) == 0 {
		return nil
	}
	droppedIndexes = map[string]int{}
	for id, index := range c.firstIndexes {
		if results[index].IsDropped {
			droppedIndexes[id] = index
		}
	}
	return droppedIndexes
}

// waitForDeadlines reports whether the deadlines at droppedIndexes have passed before ctx ends. A bulletin is dropped up to the lead
// time before its deadline. Until that deadline, a later epoch or process could admit a delayed copy of the request.
func (s *Service) waitForDeadlines(ctx context.Context, call *publishCall, droppedIndexes map[string]int) bool {
	last := evidence.Time(math.MinInt64)
	for _, index := range droppedIndexes {
		last = max(last, call.deadlines.getNotAfter(index))
	}
	return len(droppedIndexes) == 0 || wait.ForCondition(ctx, dropPollInterval, func() bool {
		node := s.GetNode()
		now, hasTime := node.timekeeper.GetInterval()
		return hasTime && now.Earliest >= last || node.estimateEarliest(call) >= last
	})
}

// estimateEarliest returns a lower bound of the true time that needs no time round. It requires that call has been admitted.
func (n *Node) estimateEarliest(call *publishCall) evidence.Time {
	elapsed := n.counter.Read() - call.acceptedAt
	return call.accepted.Add(time.Duration(float64(elapsed) * (1 - n.settings.MaxDriftPPM/1e6)))
}

// confirmDrops replaces the results of the dropped ids that another process with the member's key has delivered.
// It returns a refusal if the node cannot know them, because no quorum has answered it since the admission of call.
func (s *Service) confirmDrops(ctx context.Context, call *publishCall, results []PublishResult) error {
	droppedIndexes := call.indexDroppedIDs(results)
	if len(droppedIndexes) == 0 {
		return nil
	}
	// A link that this process signed after the admission follows all that another one had admitted by then.
	for !hasNewRecord(results) && !s.GetNode().hasSettledThrough(call.admittedBy) {
		node := s.GetNode().waitOutPause(ctx)
		if node == nil {
			return ErrEpochClosing
		}
		if err := node.demandPoll(call.admittedBy); err != nil && !node.driver.isSealed.Load() {
			return err
		}
		if !wait.ForDuration(ctx, dropPollInterval) {
			return ErrOutcomeUnknown
		}
	}
	if s.GetNode().findDuplicates(ctx, call.contents, droppedIndexes, results) != nil {
		return ErrOutcomeUnknown
	}
	call.copyRepeatedResults(results)
	return nil
}

// hasSettledThrough reports whether the history has each bulletin that is or will be delivered, and that another process with the
// member's key had admitted by through. That process's opening entry was certified before, and a later one of this process settles it.
func (n *Node) hasSettledThrough(through evidence.Time) bool {
	return evidence.Time(n.driver.completeThrough.Load()) >= through && n.history.HasOwnClosedChains() &&
		n.store.GetHeads()[n.self].Incarnation <= n.driver.ownedIncarnation.Load()
}

// demandPoll asks the peers for what they had delivered by through, or returns why the node cannot.
func (n *Node) demandPoll(through evidence.Time) error {
	now, hasTime := n.timekeeper.GetInterval()
	switch {
	case n.settings.IsIdle:
		return ErrIdle
	case n.driver.hasStorageFailed.Load():
		return ErrStorageUnavailable
	case !n.driver.state.Load().hasQuorum:
		return ErrNoQuorum
	case !hasTime:
		return ErrTimeUnavailable
	case now.Earliest >= through: // A demand for a future time would postpone all earlier ones.
		n.driver.applyInput(func(engine *broadcast.Engine, _ broadcast.Now) { engine.DemandCompleteness(through) })
	}
	return nil
}
