package timekeeper

import (
	"context"
	"errors"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/timesource"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

const (
	// A query's timeout is the poll interval, within these bounds.
	minQueryTimeout, maxQueryTimeout = 200 * time.Millisecond, time.Second
	// maxBackoffFactor bounds the period, in poll intervals, while the source asks for slower polling.
	maxBackoffFactor = 32
)

func (k *Keeper) pollSource(ctx context.Context) {
	for period := k.config.PollInterval; ; {
		startedAt := time.Now()
		err := k.readSource(ctx)
		if errors.Is(err, timesource.ErrBackoff) {
			period = min(2*period, maxBackoffFactor*k.config.PollInterval)
		} else if err == nil {
			period = k.config.PollInterval
		}
		if !wait.ForDuration(ctx, period-time.Since(startedAt)) {
			return
		}
	}
}

func (k *Keeper) readSource(ctx context.Context) error {
	queryContext, cancel := context.WithTimeout(ctx, min(max(k.config.PollInterval, minQueryTimeout), maxQueryTimeout))
	defer cancel()
	sample, err := k.config.Source.ReadSample(queryContext)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	k.updateNode(func(now time.Duration) {
		if err == nil {
			k.node.HandleSample(sample, now)
		} else {
			k.node.HandleSourceFailure(now)
		}
		k.sourceError = err
	})
	return err
}
