package timekeeper

import (
	"context"
	"errors"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/timesource"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// OverlappingSourceCount is the length of Config.OverlappingSources. A caller then waits for a
// quarter of a round trip until its query begins, in place of a whole one, and for no lost query's timeout.
const OverlappingSourceCount = 3

// sourceClient runs one query at a time.
type sourceClient struct {
	source timesource.Source
	// isEstablished is false before the first query and after a failure. The next query
	// may then include a key exchange of NTS, which later queries would always overtake.
	isEstablished bool
}

// readSample runs the query with queryNumber. A sample from a later query replaces its result, and ends its wait. isReplaced tells that.
func (r *sampleRequests) readSample(
	ctx context.Context, client *sourceClient, queryNumber uint64,
) (_ clock.Sample, isReplaced bool, _ error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if client.isEstablished {
		r.mutex.Lock()
		r.cancelQueries[queryNumber] = cancel
		r.mutex.Unlock()
	}
	sample, err := client.source.ReadSample(ctx)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	delete(r.cancelQueries, queryNumber)
	client.isEstablished = err == nil || errors.Is(err, context.Canceled)
	if newest := r.newest.Load(); ctx.Err() != nil && errors.Is(err, ctx.Err()) && newest.queryNumber > queryNumber && !newest.isLost {
		return newest.Sample, true, nil
	}
	return sample, false, err
}

// startOverlappingQuery follows each sampleTimeoutStep that a caller has waited.
// It starts a query if none has begun since request, or the last one is overdue.
func (k *Keeper) startOverlappingQuery(request sampleRequest) {
	r := &k.requests
	startedAt, now, roundTrip := r.queryStartedAt.Load(), k.config.Counter.Read(), time.Duration(r.pollDuration.Load())
	spacing := max(roundTrip/(OverlappingSourceCount+1), sampleTimeoutStep/2)
	if r.queryCount.Load() > request.queryCount {
		spacing += roundTrip
	}
	if now >= time.Duration(startedAt)+spacing && k.IsSourceResponsive(now) && r.queryStartedAt.CompareAndSwap(startedAt, int64(now)) {
		wait.SendSignal(r.overlapSignal)
	}
}

// runOverlappingQueries only shortens waits: pollSource still takes every request.
// So a failure gives no result, and only pauses these queries, in case the server limits the rate.
func (k *Keeper) runOverlappingQueries(ctx context.Context, source timesource.Source) {
	r, client := &k.requests, &sourceClient{source: source}
	for backoff := time.Duration(0); ; {
		if _, ok := wait.ForValue(ctx, r.overlapSignal); !ok {
			return
		}
		r.hasQueriedSincePoll.Store(true)
		queryNumber := r.queryCount.Add(1)
		queryContext, cancel := context.WithTimeout(ctx, max(minQueryTimeout, r.getSampleTimeout()))
		sample, isReplaced, err := r.readSample(queryContext, client, queryNumber)
		cancel()
		switch {
		case isReplaced:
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
