package timekeeper

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/timesource"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// A freeze of many machines shows only in a sample that is taken after it. With f > 0 the stamp
// rule and the freeze check tolerate f members without one, so these limits protect the votes and the server.
const (
	// sampleTimeout is the least timeout of a query on demand. A wait is counted in steps, so a stall of the process uses only one.
	sampleTimeout, sampleTimeoutStep = 50 * time.Millisecond, 10 * time.Millisecond
	// A node sends one query on demand for each demandCost, after a burst of demandBurst.
	demandCost, demandBurst = time.Millisecond, 50 * time.Millisecond
	// A lost query is repeated. But the server may drop queries above some rate, and the polls with them. So each query that
	// no later one answers adds lossCost to a debt, each answer subtracts 1, and a debt above maxLossDebt suspends the requests.
	lossCost, maxLossDebt = 4, 8
	// That backoff doubles within these bounds, until backoffResetCount queries have been answered after one.
	minDemandBackoff, maxDemandBackoff, backoffResetCount = 250 * time.Millisecond, 64 * time.Second, 100
	// A server may also ban a client above some rate. DENY after a query on demand suspends the requests until a restart.
	// banPollCount polls in a row that time out after one may be an outage, and do so until banHoldTime after the last of those.
	banPollCount, banHoldTime = 3, time.Hour
	// If that recurs within banRecurrenceTime after they have resumed, it was no outage, and they stay suspended.
	banRecurrenceTime = time.Minute
)

var errNoSample = fmt.Errorf("%w: time_source does not answer, so a freeze of this machine would go unnoticed", clock.ErrUnavailable)

// sampleRequests shares the queries of pollSource among the callers that need a sample from after their call.
type sampleRequests struct {
	// signal asks pollSource for a query between the polls.
	signal chan struct{}
	// overlapSignal has no buffer, and asks an idle runOverlappingQueries for a query.
	overlapSignal chan struct{}
	// queryCount is the number of queries that have begun, the last at about the counter value queryStartedAt.
	queryCount     atomic.Uint64
	queryStartedAt atomic.Int64
	// newest is the result with the greatest number. It is written under mutex.
	newest atomic.Pointer[numberedSample]
	// isSourceResponsive is true if the last poll gave a sample or was the first to time out, and the server does not limit the rate.
	isSourceResponsive atomic.Bool
	// hasStopped is true once pollSource has returned.
	hasStopped atomic.Bool
	// pollDuration is the greater of the last two polls that gave a sample. A freeze can shorten one.
	pollDuration atomic.Int64
	// suspendedUntil is the counter value at which the backoff ends.
	suspendedUntil atomic.Int64
	// hasQueriedSincePoll and lostPollCount start anew with each answered poll.
	hasQueriedSincePoll atomic.Bool

	mutex sync.Mutex
	// cancelQueries is keyed by the number of a query in flight.
	cancelQueries map[uint64]context.CancelFunc

	// Only pollSource uses the fields below.
	pollClient    sourceClient
	budget        ratelimit.Bucket
	lostPollCount int
	backoff       time.Duration
	// banHold is the suspension for the last ban, or 0. It lasts until the counter value banHoldEndsAt.
	banHold, banHoldEndsAt time.Duration
	lossDebt, answerCount  int
	// wasResponsive is the result of IsSourceResponsive at the start of the last query, whose own failure can suspend the requests.
	wasResponsive bool
}

// numberedSample is the result of the query with the number queryNumber, which starts at 1.
type numberedSample struct {
	clock.Sample
	queryNumber uint64
	// isLost is true if the query gave no sample.
	isLost bool
	// isFromPeers is true for the result of a freeze check, which is as wide as the freeze that it reveals. It has no queryNumber.
	isFromPeers bool
	// outageAt is the counter value at the first loss of the last series that began at a responsive source, or 0.
	outageAt time.Duration
	// aheadSince is the counter value from which all samples have been after the trusted time, or 0.
	aheadSince time.Duration
	// replaced is closed when a newer result exists.
	replaced chan struct{}
}

// sampleRequest was made at the counter value requestedAt, after queryCount queries had begun.
type sampleRequest struct {
	requestedAt time.Duration
	queryCount  uint64
}

// startQuery returns the number of a query that begins at the counter value now, and answers all requests so far.
func (r *sampleRequests) startQuery(now time.Duration) uint64 {
	r.queryStartedAt.Store(int64(now))
	select {
	case <-r.signal:
	default:
	}
	return r.queryCount.Add(1)
}

// publishSample gives the waiting callers the result of a query, unless they have that of a later one.
func (k *Keeper) publishSample(sample clock.Sample, err error, queryNumber uint64) {
	k.requests.mutex.Lock()
	defer k.requests.mutex.Unlock()
	previous, now := k.requests.newest.Load(), k.config.Counter.Read()
	if previous.queryNumber > queryNumber {
		return
	}
	result := &numberedSample{Sample: sample, queryNumber: queryNumber, isLost: err != nil, replaced: make(chan struct{})}
	if own, hasTime := k.GetInterval(); result.isLost || !hasTime {
		result.aheadSince = previous.aheadSince
	} else if k.projectSample(sample, now).Earliest > own.Latest {
		result.aheadSince = cmp.Or(previous.aheadSince, now)
	}
	// A kiss-of-death is no outage: the next poll of a shared server would be too late for every vote.
	isLimit := errors.Is(err, timesource.ErrRateLimited) || errors.Is(err, timesource.ErrDenied)
	if result.outageAt = previous.outageAt; result.isLost && !previous.isLost && !isLimit && k.requests.wasResponsive {
		result.outageAt = now
	}
	k.requests.newest.Store(result)
	close(previous.replaced)
	for earlierNumber, cancel := range k.requests.cancelQueries {
		if earlierNumber < queryNumber && !result.isLost {
			cancel()
		}
	}
}

// recordOutcome updates the backoff after a query on demand that has ended with err at the counter value now.
func (r *sampleRequests) recordOutcome(err error, now time.Duration) {
	if err == nil {
		r.lossDebt = max(0, r.lossDebt-1)
		if r.answerCount++; r.answerCount == backoffResetCount {
			r.backoff = 0
		}
		return
	}
	if r.lossDebt += lossCost; r.lossDebt > maxLossDebt || !errors.Is(err, context.DeadlineExceeded) {
		// The burst that a rate limit allows after the backoff does not pay this debt.
		r.backoff, r.lossDebt, r.answerCount = min(max(2*r.backoff, minDemandBackoff), maxDemandBackoff), 2*maxLossDebt, 0
		r.suspendedUntil.Store(int64(now + r.backoff))
	}
}

// detectBan takes the result of a poll, or a kiss-of-death, and suspends the requests if they may have caused a ban.
func (k *Keeper) detectBan(err error) {
	r := &k.requests
	switch {
	case errors.Is(err, timesource.ErrDenied):
		r.lostPollCount = max(r.lostPollCount+1, banPollCount)
	case errors.Is(err, context.DeadlineExceeded):
		r.lostPollCount++
	default:
		r.hasQueriedSincePoll.Store(false)
		r.lostPollCount = 0
	}
	if !r.hasQueriedSincePoll.Load() || r.lostPollCount < banPollCount {
		return
	}
	now := k.config.Counter.Read()
	if isDenied := errors.Is(err, timesource.ErrDenied); r.lostPollCount == banPollCount || isDenied && r.banHold == banHoldTime {
		isCertain := isDenied || r.banHold != 0 && now < r.banHoldEndsAt+banRecurrenceTime
		if r.banHold = banHoldTime; isCertain {
			r.banHold = evidence.MaxCounter
		}
		k.config.Logger.Warn("time source has stopped answering after queries on demand, which are now suspended: "+
			"if its server limits the rate, set time_poll_interval above its default",
			"duration", banHoldTime, "until_restart", isCertain)
	}
	r.banHoldEndsAt = now + r.banHold
	r.suspendedUntil.Store(int64(r.banHoldEndsAt))
}

// IsSourceResponsive reports whether QuerySource can be expected to get a sample that counts at the counter value now.
// It takes no lock.
func (k *Keeper) IsSourceResponsive(now time.Duration) bool {
	return k.requests.isSourceResponsive.Load() && now >= time.Duration(k.requests.suspendedUntil.Load()) &&
		!k.isOutvoted(k.requests.newest.Load())
}

// requestSample asks for a query, unless the source is not expected to answer it. With f = 0 the source is
// correct, and only its rate limit is a reason not to wait. A single member has no peer, and then waits for the next poll.
func (k *Keeper) requestSample() (request sampleRequest, isRequested bool) {
	request = sampleRequest{requestedAt: k.config.Counter.Read(), queryCount: k.requests.queryCount.Load()}
	if roster := k.config.Roster; roster.GetFaultBound() > 0 {
		isRequested = k.IsSourceResponsive(request.requestedAt)
	} else {
		isRequested = roster.GetMemberCount() == 1 || !k.isRateLimited()
	}
	if isRequested {
		wait.SendSignal(k.requests.signal)
	}
	return request, isRequested
}

// waitForSample is waitForAnswer for a freeze check. With f > 0 that can ask the peers again,
// so it waits for no source that is slower than they have just been.
func (k *Keeper) waitForSample(request sampleRequest) (clock.Sample, error) {
	timeout := k.getMaxSampleWait()
	if k.config.Roster.GetFaultBound() > 0 {
		timeout = min(max(sampleTimeout, k.config.Counter.Read()-request.requestedAt), checkTimeout/5)
		if time.Duration(k.requests.pollDuration.Load()) > timeout {
			timeout = 0
		}
	}
	answer, err := k.waitForAnswer(request, timeout)
	if err != nil {
		return clock.Sample{}, err
	}
	return answer.Sample, nil
}

// waitForAnswer returns a sample whose query began after request, and repeats lost queries. It gives up
// after timeout, or once the node refuses time. With f > 0 it also does once the source is not responsive.
func (k *Keeper) waitForAnswer(request sampleRequest, timeout time.Duration) (*numberedSample, error) {
	hasFaultBound := k.config.Roster.GetFaultBound() > 0
	steps := time.NewTicker(sampleTimeoutStep)
	defer steps.Stop()
	for remaining := timeout; ; {
		newest := k.requests.newest.Load()
		if _, err := k.GetTime(); err != nil {
			return nil, err
		}
		isAfterRequest := newest.queryNumber > request.queryCount
		switch {
		case isAfterRequest && !newest.isLost:
			return newest, nil
		case remaining <= 0 || hasFaultBound && !k.IsSourceResponsive(k.config.Counter.Read()):
			return nil, errNoSample
		case isAfterRequest:
			request.queryCount = newest.queryNumber
			wait.SendSignal(k.requests.signal)
		}
		select {
		case <-newest.replaced:
			// If that query began before request, the next has only just begun.
			if newest.queryNumber < request.queryCount && !k.requests.newest.Load().isLost {
				remaining = timeout
			}
		case <-steps.C:
			if remaining -= sampleTimeoutStep; hasFaultBound {
				k.startOverlappingQuery(request)
			}
		}
	}
}

// getSampleTimeout returns the timeout of a query on demand. A key exchange of NTS takes four round trips.
func (r *sampleRequests) getSampleTimeout() time.Duration {
	const roundTripCount = 6
	return max(sampleTimeout, roundTripCount*time.Duration(r.pollDuration.Load()))
}

// getMaxSampleWait returns the timeout of waitForAnswer for a caller that has no other way to reveal a freeze.
func (k *Keeper) getMaxSampleWait() time.Duration { return checkTimeout + k.config.PollInterval }

// QuerySource takes a sample that begins after the call. For a counter value before the call, getLatest returns a bound
// on the true time that holds after any freeze, if the source is correct. It returns 0 if the source gives no sample, or is outvoted.
// After an outage, an earlier sample or the peers' may serve: see waitForOutageEnd. The bound omits the result of computeExcessWidth.
func (k *Keeper) QuerySource() (getLatest func(counterValue time.Duration) evidence.Time) {
	return k.queryLatestBound(true)
}

// queryLatestBound is QuerySource. In an outage, it starts a freeze check only if mayQueryPeers is true.
func (k *Keeper) queryLatestBound(mayQueryPeers bool) (getLatest func(counterValue time.Duration) evidence.Time) {
	var sample *numberedSample
	if request, isRequested := k.requestSample(); isRequested {
		sample, _ = k.waitForAnswer(request, k.getMaxSampleWait()) // It is nil after an error.
	}
	if sample == nil {
		sample = k.waitForOutageEnd(mayQueryPeers)
	}
	if sample == nil || k.isOutvoted(sample) {
		return func(time.Duration) evidence.Time { return 0 }
	}
	var excess time.Duration
	if !sample.isFromPeers {
		excess = k.computeExcessWidth(sample.Sample)
	}
	return func(counterValue time.Duration) evidence.Time {
		return k.projectSample(sample.Sample, counterValue).Latest.Add(-excess)
	}
}

// NeedsSample reports whether a vote must wait for QuerySource at the counter value now. It takes no lock.
func (k *Keeper) NeedsSample(now time.Duration) bool {
	return k.IsSourceResponsive(now) || k.mayHideFreeze(k.requests.newest.Load())
}

// mayHideFreeze reports whether trusted time may rest on samples from before the last outage of
// the source. That may have begun with a freeze, as in a migration. With f = 0 each publish passes a freeze check.
func (k *Keeper) mayHideFreeze(newest *numberedSample) bool {
	return newest.outageAt != 0 && k.config.Roster.GetFaultBound() > 0 && !k.hasRoundOfSamplesAfter(newest.outageAt)
}

// waitForOutageEnd returns a sample from after the last outage, or, if mayQueryPeers is true, one that a freeze check has taken from the
// sources of f+1 peers. It returns nil once mayHideFreeze is false, or the node refuses time.
func (k *Keeper) waitForOutageEnd(mayQueryPeers bool) *numberedSample {
	var confirmed chan *numberedSample
	for newest := k.requests.newest.Load(); k.mayHideFreeze(newest) && !k.requests.hasStopped.Load(); newest = k.requests.newest.Load() {
		if !newest.isLost {
			return newest
		} else if _, err := k.GetTime(); err != nil {
			break
		}
		if confirmed == nil && mayQueryPeers {
			confirmed = make(chan *numberedSample, 1)
			go k.sendConfirmedSample(confirmed)
		}
		select {
		case sample := <-confirmed:
			return sample
		case <-time.After(sampleTimeoutStep):
		}
	}
	return nil
}

// sendConfirmedSample sends the result of a freeze check, if that succeeds. A peer in an outage replies only after its own wait.
func (k *Keeper) sendConfirmedSample(confirmed chan<- *numberedSample) {
	startedAt := k.config.Counter.Read()
	if answer, err := k.ConfirmTime(context.Background()); err == nil {
		estimate := clock.NewEstimate(answer.Interval, startedAt, k.config.Counter.Read())
		confirmed <- &numberedSample{Sample: clock.Sample{Estimate: estimate}, isFromPeers: true}
	}
}

// hasRoundOfSamplesAfter reports whether all samples of the newest round are from after counterValue.
func (k *Keeper) hasRoundOfSamplesAfter(counterValue time.Duration) bool {
	return k.snapshot.Load().NonceAt > counterValue+2*k.config.PollInterval
}

// isOutvoted reports whether the source is still after the trusted time, although all samples
// of the newest round are from after its lead began. A freeze would have moved those too.
func (k *Keeper) isOutvoted(sample *numberedSample) bool {
	return sample.aheadSince != 0 && k.hasRoundOfSamplesAfter(sample.aheadSince)
}

// computeExcessWidth returns by how much sample is wider than twice the (f+1)-th narrowest source of the newest round.
// Those sources set the width of trusted time, and a vote that covered the excess would delay every stamp by half of it.
// The width of trusted time is no measure, since a short freeze narrows it to the overlap of the earlier and the later samples.
func (k *Keeper) computeExcessWidth(sample clock.Sample) time.Duration {
	roster, round := k.config.Roster, k.snapshot.Load().Round
	excess := sample.GetClaimedWidth() - roster.Limits.StampWindow/2
	if excess <= 0 || round == nil || roster.GetFaultBound() == 0 {
		return 0
	}
	var widths []time.Duration
	for index := range round.Readings {
		if reading := &round.Readings[index]; roster.IsCounted(reading) {
			widths = append(widths, reading.Anchor.Interval.GetWidth())
		}
	}
	slices.Sort(widths)
	return max(0, excess-2*widths[roster.GetFaultBound()])
}

func (k *Keeper) projectSample(sample clock.Sample, counterValue time.Duration) evidence.Interval {
	return sample.Project(counterValue, clock.NewDrift(k.config.MaxDriftPPM))
}
