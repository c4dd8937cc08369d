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

// mayBeSuperseded reports whether another process with the member's key may have sent bulletins of which this one knows nothing.
func (n *Node) mayBeSuperseded() bool {
	state := n.driver.state.Load()
	// A standby takes over only once the peers have lost this process, and the lag poll starts after the opening.
	hasRecentContact := n.GetHealth().Live || n.counter.Read() < state.openedAt+broadcast.ComputeMaxLag(n.roster)
	return !hasRecentContact || n.network.HasDuplicateKey() ||
		state.incarnation == 0 && n.store.GetHeads()[n.self].Incarnation > state.lastIncarnation
}

// confirmDrops waits until the node has settled all that its key has signed, and replaces the results of the
// dropped ids that are delivered after all. It reports whether the remaining ones are certain.
func (n *Node) confirmDrops(ctx context.Context, call *publishCall, results []PublishResult) bool {
	droppedIndexes, isSettled := call.indexDroppedIDs(results), false
	if len(droppedIndexes) == 0 {
		return true
	}
	wait.ForCondition(ctx, dropPollInterval, func() bool {
		_, err := n.WaitUntilComplete(ctx)
		isSettled = err == nil && n.driver.state.Load().incarnation != 0
		return isSettled || n.driver.isSealed.Load()
	})
	return isSettled && n.findDuplicates(ctx, call.contents, droppedIndexes, results) == nil
}
