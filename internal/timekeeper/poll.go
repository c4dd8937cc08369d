package timekeeper

import (
	"context"
	"errors"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/timesource"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// A query's timeout is the poll interval, within these bounds, so that a lost packet costs one poll.
const minQueryTimeout, maxQueryTimeout = 200 * time.Millisecond, time.Second

func (k *Keeper) pollSource(ctx context.Context) {
	shortTimeout := min(max(k.config.PollInterval, minQueryTimeout), maxQueryTimeout)
	// After a slow or failed query, the next waits as long as its answer could still give a counted reading.
	longTimeout := max(shortTimeout, min(k.config.Roster.Limits.MaxReadingWidth, k.config.MaxRoundAge))
	var nextAt time.Duration
	k.updateNode(func(time.Duration) { nextAt = k.polls.nextAt })
	for timeout := longTimeout; wait.ForDuration(ctx, nextAt-k.config.Counter.Read()); {
		startedAt := k.config.Counter.Read()
		queryContext, cancel := context.WithTimeout(ctx, timeout)
		sample, err := k.config.Source.ReadSample(queryContext)
		if cancel(); ctx.Err() != nil {
			return
		}
		elapsed := k.config.Counter.Read() - startedAt
		// A timeout that fires late shows that this process did not run, and the answer may have been waiting for it.
		isStalled := errors.Is(err, context.DeadlineExceeded) && elapsed > timeout+timeout/4
		if timeout = shortTimeout; err != nil || elapsed > shortTimeout/2 {
			timeout = longTimeout
		}
		if !isStalled {
			nextAt = k.recordPoll(sample, err, startedAt)
		}
	}
}

// recordPoll takes the result of the poll that began at startedAt, and returns the counter value at which the next is due.
func (k *Keeper) recordPoll(sample clock.Sample, err error, startedAt time.Duration) (nextAt time.Duration) {
	k.updateNode(func(now time.Duration) {
		delay := k.polls.recordPoll(err, startedAt)
		k.sourceError = err
		k.node.SetPollPeriod(k.polls.getPeriod(startedAt))
		switch {
		case err == nil:
			k.node.HandleSample(sample, now)
		case errors.Is(err, timesource.ErrDenied):
			k.node.HandleSourceDenial(now)
		default:
			k.node.HandleSourceFailure(now)
		}
		if !errors.Is(err, timesource.ErrDenied) && !errors.Is(err, timesource.ErrRateLimited) {
			delay = min(delay, k.node.GetMaxPollDelay(now))
		}
		nextAt = startedAt + delay
		k.polls.nextAt = nextAt
	})
	return nextAt
}
