package timekeeper

import (
	"context"
	"errors"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/timesource"
)

// A query's timeout is the poll interval, within these bounds, so that a lost packet costs one poll.
const minQueryTimeout, maxQueryTimeout = 200 * time.Millisecond, time.Second

func (k *Keeper) pollSource(ctx context.Context) {
	shortTimeout := min(max(k.config.PollInterval, minQueryTimeout), maxQueryTimeout)
	// After a slow or failed query, the next waits as long as its answer could still give a counted reading.
	longTimeout := max(shortTimeout, min(k.config.Roster.Limits.MaxReadingWidth, k.config.MaxRoundAge))
	defer k.requests.isSourceResponsive.Store(false)
	defer k.requests.hasStopped.Store(true)
	for timeout, lastElapsed := longTimeout, time.Duration(0); ; {
		isDue := k.waitForPoll(ctx)
		if ctx.Err() != nil {
			return
		}
		startedAt := k.config.Counter.Read()
		queryNumber := k.requests.startQuery(startedAt)
		k.requests.wasResponsive = k.IsSourceResponsive(startedAt)
		if !isDue && k.config.Roster.GetFaultBound() > 0 {
			k.runOptionalQuery(ctx, startedAt, queryNumber)
			continue
		}
		sample, elapsed, isStalled, err := k.querySource(ctx, timeout, queryNumber)
		if ctx.Err() != nil {
			return
		}
		if timeout = shortTimeout; err != nil || elapsed > shortTimeout/2 {
			timeout = longTimeout
		}
		// The answer may have been waiting for this process, so neither a timeout nor a long round trip is the source's fault.
		isTooWide := err == nil && sample.Project(sample.EarliestAt, 0).GetWidth() > k.config.Roster.Limits.MaxReadingWidth &&
			sample.GetClaimedWidth() <= k.config.Roster.Limits.MaxReadingWidth
		if (isDue || err != nil) && (!isStalled || !isTooWide && !errors.Is(err, context.DeadlineExceeded)) {
			k.recordPoll(sample, err, startedAt, isDue)
		}
		if !isStalled {
			k.detectBan(err)
			isFirstLoss := k.requests.lostPollCount == 1 && k.IsSourceResponsive(startedAt+elapsed)
			if k.requests.isSourceResponsive.Store((err == nil || isFirstLoss) && !k.isRateLimited()); err == nil {
				k.requests.pollDuration.Store(int64(max(elapsed, lastElapsed)))
				lastElapsed = elapsed
			}
		}
		if err == nil && k.config.Roster.GetFaultBound() == 0 {
			k.RecordPeerTime(k.config.Self, sample.Earliest)
		}
		k.publishSample(sample, err, queryNumber)
	}
}

// runOptionalQuery answers the requests of a member with f > 0. Only a kiss-of-death affects the polls.
func (k *Keeper) runOptionalQuery(ctx context.Context, startedAt time.Duration, queryNumber uint64) {
	k.requests.budget.Charge(startedAt, demandCost)
	k.requests.hasQueriedSincePoll.Store(true)
	sample, _, isStalled, err := k.querySource(ctx, k.requests.getSampleTimeout(), queryNumber)
	if errors.Is(err, timesource.ErrRateLimited) || errors.Is(err, timesource.ErrDenied) {
		k.recordPoll(sample, err, startedAt, false)
		k.detectBan(err)
		k.requests.isSourceResponsive.Store(false)
	} else if err == nil || !isStalled {
		k.requests.recordOutcome(err, k.config.Counter.Read())
	}
	k.publishSample(sample, err, queryNumber)
}

// waitForPoll returns true once a regular or an early poll is due, and false if a request demands a query or ctx ends first.
func (k *Keeper) waitForPoll(ctx context.Context) bool {
	for {
		k.mutex.Lock()
		now := k.config.Counter.Read()
		delay := k.polls.nextAt - now
		isDue := delay <= 0 || k.polls.earlyPollCount > 0 && now >= k.polls.earlyPollAt && k.node.NeedsEarlyPoll(now)
		k.mutex.Unlock()
		if isDue {
			return true
		}
		select {
		case <-time.After(min(delay, time.Second)):
		case <-k.requests.signal:
			if k.allowsOnDemandQuery() {
				time.Sleep(k.requests.budget.GetDelay(k.config.Counter.Read(), demandBurst))
				return false
			}
		case <-ctx.Done():
			return false
		}
	}
}

// allowsOnDemandQuery reports whether the source gives samples, and is not known to limit the rate.
func (k *Keeper) allowsOnDemandQuery() bool {
	k.mutex.Lock()
	hasFailed := k.sourceError != nil
	k.mutex.Unlock()
	return !hasFailed && !k.isRateLimited()
}

// isRateLimited reports whether the poll period exceeds the default, which tells that the server limits the rate.
func (k *Keeper) isRateLimited() bool {
	defaultInterval, _ := config.ComputeDefaultTiming(k.config.Roster.GetMemberCount())
	k.mutex.Lock()
	defer k.mutex.Unlock()
	return k.polls.getPeriod(k.config.Counter.Read()) > defaultInterval
}

// querySource reads one sample, whose query took elapsed.
// isStalled is true if this process did not run at the middle or the end of timeout.
func (k *Keeper) querySource(
	ctx context.Context, timeout time.Duration, queryNumber uint64,
) (sample clock.Sample, elapsed time.Duration, isStalled bool, err error) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	startedAt, timerFired := k.config.Counter.Read(), make(chan time.Duration, 1)
	defer time.AfterFunc(timeout/2, func() { timerFired <- k.config.Counter.Read() }).Stop()
	sample, isReplaced, err := k.requests.readSample(ctx, &k.requests.pollClient, queryNumber)
	endedAt := k.config.Counter.Read()
	if elapsed = endedAt - startedAt; isReplaced {
		elapsed = sample.EarliestAt - sample.LatestAt
	}
	firedAt := endedAt
	select {
	case firedAt = <-timerFired:
	default:
	}
	return sample, elapsed, max(firedAt-timeout/2, endedAt-timeout)-startedAt > timeout/4, err
}

// recordPoll takes the result of the poll that began at startedAt, and schedules the next.
// A query that was not due takes the place of the next regular poll.
func (k *Keeper) recordPoll(sample clock.Sample, err error, startedAt time.Duration, isDue bool) {
	k.updateNode(func(now time.Duration) {
		if !isDue {
			k.polls.nextAt = startedAt
		}
		if startedAt < k.polls.nextAt && !k.polls.recordEarlyPoll(err, startedAt) {
			return
		}
		delay := k.polls.recordPoll(err, startedAt)
		k.sourceError = err
		k.node.SetPollPeriod(k.polls.getPeriod(startedAt))
		switch {
		case err == nil:
			k.node.HandleSample(sample, now)
			delay = k.node.AlignPollDelay(delay, startedAt)
		case errors.Is(err, timesource.ErrDenied):
			k.node.HandleSourceDenial(now)
		default:
			k.node.HandleSourceFailure(now)
		}
		k.polls.nextAt = startedAt + delay
	})
}
