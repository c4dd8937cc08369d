package publish

import (
	"context"
	"errors"
	"fmt"
	"math"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// dropPollInterval is how often the answer for a dropped id checks whether it may leave.
const dropPollInterval = 5 * time.Millisecond

// indexDroppedIDs returns the part of firstIndexes that results drop.
func (c *publishCall) indexDroppedIDs(results []Result) (droppedIndexes map[string]int) {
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
func (s *Process) waitForDeadline(ctx context.Context, call *publishCall, notAfter evidence.Time) bool {
	return wait.ForCondition(ctx, dropPollInterval, func() bool {
		current := s.current.Load()
		now, hasTime := current.config.Member.GetInterval()
		return hasTime && now.Earliest >= notAfter || current.estimateEarliest(call) >= notAfter
	})
}

// estimateEarliest returns a lower bound of the true time that needs no time round. It requires that call has been admitted.
func (p *Publisher) estimateEarliest(call *publishCall) evidence.Time {
	elapsed := p.config.Counter.Read() - call.acceptedAt
	return call.accepted.Add(time.Duration(float64(elapsed) * (1 - p.config.MaxDriftPPM/1e6)))
}

// confirmDrops replaces the results of the dropped ids that another process with the member's key has delivered.
// It returns an error if the node cannot know them. A bulletin is dropped up to the lead time before its deadline, and until
// that deadline another process or a later epoch can admit a copy of the request. So only a quorum's reply from after it counts.
func (s *Process) confirmDrops(ctx context.Context, call *publishCall, results []Result) error {
	droppedIndexes := call.indexDroppedIDs(results)
	if len(droppedIndexes) == 0 {
		return nil
	}
	lastDeadline := evidence.Time(math.MinInt64)
	for _, index := range droppedIndexes {
		lastDeadline = max(lastDeadline, call.deadlines.getNotAfter(index))
	}
	if !s.waitForDeadline(ctx, call, lastDeadline) {
		return nodeerror.ErrOutcomeUnknown
	}
	refusal := s.waitUntilSettled(ctx, max(lastDeadline, call.admittedBy))
	// A fenced node can still confirm a record, so the lookup follows a refusal too.
	lookupError := s.current.Load().findDuplicates(ctx, call.contents, droppedIndexes, results)
	call.copyRepeatedResults(results)
	switch {
	case lookupError == nil && (refusal == nil || len(call.indexDroppedIDs(results)) == 0):
		return nil
	case refusal == nil || errors.Is(refusal, nodeerror.ErrOutcomeUnknown) || hasNewRecord(results):
		return nodeerror.ErrOutcomeUnknown
	}
	return fmt.Errorf("this request missed its not_after and is not published, but another one with its id may be: %w", refusal)
}

// waitUntilSettled returns nil once HasSettledThrough holds, or why the node cannot expect that.
func (s *Process) waitUntilSettled(ctx context.Context, through evidence.Time) error {
	for {
		current := s.current.Load().waitOutPause(ctx)
		if current == nil {
			return nodeerror.ErrEpochClosing
		}
		if current.HasSettledThrough(through) && !current.getState().IsSealed {
			return nil
		}
		if err := current.demandPoll(through); err != nil && !current.getState().IsSealed {
			return err
		}
		if !wait.ForDuration(ctx, dropPollInterval) {
			return nodeerror.ErrOutcomeUnknown
		}
	}
}

// HasSettledThrough reports whether the history has each bulletin that is or will be delivered, and that another process with the
// member's key had admitted by through. That process's opening entry was delivered before, and a later one of this process settles it.
// A request outlives a closing, so it is not settled in an epoch that has no opening entry yet.
func (p *Publisher) HasSettledThrough(through evidence.Time) bool {
	owned := p.getState().OwnedIncarnation
	return p.getState().CompleteThrough >= through && p.config.History.HasOwnClosedChains() &&
		owned != 0 && p.config.Store.GetHeads()[p.config.Self].Incarnation <= owned
}

// demandPoll asks the peers for what they had delivered by through, or returns why that cannot settle the node's stream.
func (p *Publisher) demandPoll(through evidence.Time) error {
	now, hasTime := p.config.Member.GetInterval()
	switch {
	case p.config.IsIdle:
		return nodeerror.ErrIdle
	case p.getState().HasStorageFailed:
		return nodeerror.ErrStorageUnavailable
	case !p.getState().HasQuorum:
		return nodeerror.ErrNoQuorum
	case !hasTime:
		return nodeerror.ErrTimeUnavailable
	case p.getState().IsFenced && p.getState().CompleteThrough >= through:
		return nodeerror.ErrFenced
	case now.Earliest >= through: // A demand for a future time would postpone all earlier ones.
		p.config.Member.ApplyInput(func(engine *broadcast.Engine, _ broadcast.Now) { engine.DemandCompleteness(through) })
	}
	return nil
}
