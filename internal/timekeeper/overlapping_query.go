package timekeeper

import (
	"context"
	"errors"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/timesource"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// OverlappingSourceCount is the length of Config.OverlappingSources for a source that is not on the host.
// A caller then waits for a quarter of a round trip until its query begins, in place of a whole one.
const OverlappingSourceCount = 3

// overlappingRoundTripCount is the timeout of an overlapping query in round trips. A key exchange of NTS takes three more.
const overlappingRoundTripCount = 6

// startOverlappingQuery follows each sampleTimeoutStep that a caller has waited. It starts a query if none has begun since request.
func (k *Keeper) startOverlappingQuery(request sampleRequest) {
	r := &k.requests
	startedAt, now := r.queryStartedAt.Load(), k.config.Counter.Read()
	isDue := r.queryCount.Load() == request.queryCount && int64(now) >= startedAt+r.pollDuration.Load()/(OverlappingSourceCount+1)
	if isDue && int64(now) < r.overlapEndsAt.Load() && k.IsSourceResponsive(now) && r.queryStartedAt.CompareAndSwap(startedAt, int64(now)) {
		wait.SendSignal(r.overlapSignal)
	}
}

// runOverlappingQueries only shortens waits: pollSource still takes every request, and alone judges the source.
// So a failure gives no result, and only pauses these queries, in case the server limits the rate.
func (k *Keeper) runOverlappingQueries(ctx context.Context, source timesource.Source) {
	r := &k.requests
	for backoff := time.Duration(0); ; {
		if _, ok := wait.ForValue(ctx, r.overlapSignal); !ok {
			return
		}
		r.hasQueriedSincePoll.Store(true)
		queryNumber := r.queryCount.Add(1)
		timeout := max(minQueryTimeout, overlappingRoundTripCount*time.Duration(r.pollDuration.Load()))
		queryContext, cancel := context.WithTimeout(ctx, timeout)
		sample, err := source.ReadSample(queryContext)
		cancel()
		switch {
		case err == nil:
			k.publishSample(sample, nil, queryNumber)
			backoff -= backoff / 8
		case errors.Is(err, timesource.ErrRateLimited), errors.Is(err, timesource.ErrDenied):
			wait.ForDuration(ctx, banHoldTime)
		default:
			backoff = min(max(2*backoff, minDemandBackoff), maxDemandBackoff)
			wait.ForDuration(ctx, backoff)
		}
	}
}
