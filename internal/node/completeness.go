package node

import (
	"context"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// GetCompleteThrough returns a time by which the store has whatever any honest node had delivered, or why the node
// is not live. The time is at most twice the maximal lag old.
func (n *Node) GetCompleteThrough(ctx context.Context) (evidence.Time, error) {
	now, hasTime := n.timekeeper.GetInterval()
	return n.waitForCompleteness(ctx, now.Latest.Add(-2*broadcast.ComputeMaxLag(n.roster)), hasTime)
}

// WaitUntilComplete is GetCompleteThrough for a time that is not before the call.
func (n *Node) WaitUntilComplete(ctx context.Context) (evidence.Time, error) {
	now, err := n.timekeeper.GetTime()
	if n.roster.GetMemberCount() > 1 && n.GetHealth().Live {
		// With the stale time of a frozen machine, a peer's announcement from before the call would seem to follow it.
		now, err = n.timekeeper.ConfirmTime(ctx)
	}
	return n.waitForCompleteness(ctx, now.Interval.Latest, err == nil)
}

func (n *Node) waitForCompleteness(ctx context.Context, required evidence.Time, hasTime bool) (evidence.Time, error) {
	const pollInterval = 5 * time.Millisecond
	for {
		switch health := n.GetHealth(); {
		case !health.HasQuorum:
			return 0, nodeerror.ErrNoQuorum
		case !health.Live || !hasTime:
			return 0, nodeerror.ErrCatchingUp
		}
		if completeThrough := evidence.Time(n.driver.completeThrough.Load()); completeThrough >= required {
			return completeThrough, nil
		}
		n.driver.applyInput(func(engine *broadcast.Engine, _ broadcast.Now) { engine.DemandCompleteness(required) })
		if !wait.ForDuration(ctx, pollInterval) {
			return 0, ctx.Err()
		}
	}
}
