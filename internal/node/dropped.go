package node

import (
	"context"
	"errors"
	"fmt"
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

// waitForDeadline reports whether notAfter has passed before ctx ends.
func (s *Service) waitForDeadline(ctx context.Context, call *publishCall, notAfter evidence.Time) bool {
	return wait.ForCondition(ctx, dropPollInterval, func() bool {
		node := s.GetNode()
		now, hasTime := node.timekeeper.GetInterval()
		return hasTime && now.Earliest >= notAfter || node.estimateEarliest(call) >= notAfter
	})
}

// estimateEarliest returns a lower bound of the true time that needs no time round. It requires that call has been admitted.
func (n *Node) estimateEarliest(call *publishCall) evidence.Time {
	elapsed := n.counter.Read() - call.acceptedAt
	return call.accepted.Add(time.Duration(float64(elapsed) * (1 - n.settings.MaxDriftPPM/1e6)))
}

// confirmDrops replaces the results of the dropped ids that another process with the member's key has delivered.
// It returns an error if the node cannot know them. A bulletin is dropped up to the lead time before its deadline, and until
// that deadline another process or a later epoch can admit a copy of the request. So only a quorum's reply from after it counts.
func (s *Service) confirmDrops(ctx context.Context, call *publishCall, results []PublishResult) error {
	droppedIndexes := call.indexDroppedIDs(results)
	if len(droppedIndexes) == 0 {
		return nil
	}
	lastDeadline := evidence.Time(math.MinInt64)
	for _, index := range droppedIndexes {
		lastDeadline = max(lastDeadline, call.deadlines.getNotAfter(index))
	}
	if !s.waitForDeadline(ctx, call, lastDeadline) {
		return ErrOutcomeUnknown
	}
	refusal := s.waitUntilSettled(ctx, max(lastDeadline, call.admittedBy))
	// A record is final, so the lookup follows a refusal too.
	lookupError := s.GetNode().findDuplicates(ctx, call.contents, droppedIndexes, results)
	call.copyRepeatedResults(results)
	switch {
	case lookupError == nil && (refusal == nil || len(call.indexDroppedIDs(results)) == 0):
		return nil
	case refusal == nil || errors.Is(refusal, ErrOutcomeUnknown) || hasNewRecord(results):
		return ErrOutcomeUnknown
	}
	return fmt.Errorf("this request missed its not_after and is not published, but another one with its id may be: %w", refusal)
}

// waitUntilSettled returns nil once hasSettledThrough holds, or why the node cannot expect that.
func (s *Service) waitUntilSettled(ctx context.Context, through evidence.Time) error {
	for {
		node := s.GetNode().waitOutPause(ctx)
		if node == nil {
			return ErrEpochClosing
		}
		if node.hasSettledThrough(through) && !node.driver.isSealed.Load() {
			return nil
		}
		if err := node.demandPoll(through); err != nil && !node.driver.isSealed.Load() {
			return err
		}
		if !wait.ForDuration(ctx, dropPollInterval) {
			return ErrOutcomeUnknown
		}
	}
}

// hasSettledThrough reports whether the history has each bulletin that is or will be delivered, and that another process with the
// member's key had admitted by through. That process's opening entry was certified before, and a later one of this process settles it.
// A request outlives a closing, so it is not settled in an epoch that has no opening entry yet.
func (n *Node) hasSettledThrough(through evidence.Time) bool {
	owned := n.driver.ownedIncarnation.Load()
	return evidence.Time(n.driver.completeThrough.Load()) >= through && n.history.HasOwnClosedChains() &&
		owned != 0 && n.store.GetHeads()[n.self].Incarnation <= owned
}

// demandPoll asks the peers for what they had delivered by through, or returns why that cannot settle the node's stream.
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
	case n.driver.state.Load().isFenced && evidence.Time(n.driver.completeThrough.Load()) >= through:
		return ErrFenced
	case now.Earliest >= through: // A demand for a future time would postpone all earlier ones.
		n.driver.applyInput(func(engine *broadcast.Engine, _ broadcast.Now) { engine.DemandCompleteness(through) })
	}
	return nil
}
