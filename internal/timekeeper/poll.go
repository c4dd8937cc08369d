package timekeeper

import (
	"context"
	"errors"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/timesource"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// A query's timeout is the poll interval, within these bounds.
const minQueryTimeout, maxQueryTimeout = 200 * time.Millisecond, time.Second

func (k *Keeper) pollSource(ctx context.Context) {
	schedule := pollSchedule{interval: k.config.PollInterval}
	for {
		startedAt := k.config.Counter.Read()
		queryContext, cancel := context.WithTimeout(ctx, min(max(k.config.PollInterval, minQueryTimeout), maxQueryTimeout))
		sample, err := k.config.Source.ReadSample(queryContext)
		if cancel(); ctx.Err() != nil {
			return
		}
		delay := schedule.recordPoll(err, startedAt)
		k.updateNode(func(now time.Duration) {
			k.sourceError = err
			k.node.SetPollPeriod(schedule.getPeriod(startedAt))
			switch {
			case err == nil:
				k.node.HandleSample(sample, now)
			case errors.Is(err, timesource.ErrDenied):
				k.node.HandleSourceDenial(now)
			default:
				k.node.HandleSourceFailure(now)
			}
		})
		if !wait.ForDuration(ctx, startedAt+delay-k.config.Counter.Read()) {
			return
		}
	}
}
