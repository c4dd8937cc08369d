package timekeeper

import (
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
	// sampleTimeout bounds the wait for each query. It is counted in steps, so a stall of the process uses only one.
	sampleTimeout, sampleTimeoutStep = 50 * time.Millisecond, 10 * time.Millisecond
	// A node sends one query on demand for each demandCost, after a burst of demandBurst.
	demandCost, demandBurst = time.Millisecond, 50 * time.Millisecond
	// The server may drop queries above some rate, and the polls with them. So a timeout suspends the
	// requests for a backoff that doubles within these bounds, until backoffResetCount in a row have been answered.
	minDemandBackoff, maxDemandBackoff, backoffResetCount = 250 * time.Millisecond, 64 * time.Second, 100
	// A server may also ban a client above some rate. DENY, or banPollCount polls in a row that time out after
	// a query on demand, suspend the requests until banHoldTime after the last of those.
	banPollCount, banHoldTime = 3, time.Hour
)

var errNoSample = fmt.Errorf("%w: time_source does not answer, so a freeze of this machine would go unnoticed", clock.ErrUnavailable)

// sampleRequests shares the queries of pollSource among the callers that need a sample from after their call.
type sampleRequests struct {
	// signal asks pollSource for a query between the polls.
	signal chan struct{}
	// queryCount is the number of queries that have begun.
	queryCount atomic.Uint64
	newest     atomic.Pointer[numberedSample]
	// isSourceResponsive is true if the last poll gave a sample within sampleTimeout, and the server allows queries on demand.
	isSourceResponsive atomic.Bool
	// suspendedUntil is the counter value at which the backoff ends.
	suspendedUntil atomic.Int64
	// Only pollSource uses budget, hasQueriedSincePoll and lostPollCount. The last two start anew with each answered poll.
	budget              ratelimit.Bucket
	hasQueriedSincePoll bool
	lostPollCount       int

	mutex       sync.Mutex
	backoff     time.Duration
	answerCount int
}

// numberedSample is the result of the query with the number queryNumber, which starts at 1.
type numberedSample struct {
	clock.Sample
	queryNumber uint64
	// replaced is closed when a newer sample exists.
	replaced chan struct{}
}

// sampleRequest was made at the counter value requestedAt, after queryCount queries had begun.
type sampleRequest struct {
	requestedAt time.Duration
	queryCount  uint64
}

// startQuery returns the number of a query that answers all requests so far.
func (r *sampleRequests) startQuery() uint64 {
	select {
	case <-r.signal:
	default:
	}
	return r.queryCount.Add(1)
}

func (r *sampleRequests) publishSample(sample clock.Sample, queryNumber uint64) {
	if previous := r.newest.Swap(&numberedSample{sample, queryNumber, make(chan struct{})}); previous != nil {
		close(previous.replaced)
	}
}

// recordOutcome updates the backoff after a wait that has ended at the counter value now.
func (r *sampleRequests) recordOutcome(hasSample bool, now time.Duration) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if hasSample {
		if r.answerCount++; r.answerCount == backoffResetCount {
			r.backoff = 0
		}
	} else if now >= time.Duration(r.suspendedUntil.Load()) {
		r.backoff, r.answerCount = min(max(2*r.backoff, minDemandBackoff), maxDemandBackoff), 0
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
		r.hasQueriedSincePoll, r.lostPollCount = false, 0
	}
	if !r.hasQueriedSincePoll || r.lostPollCount < banPollCount {
		return
	}
	r.mutex.Lock()
	r.suspendedUntil.Store(int64(k.config.Counter.Read() + banHoldTime))
	r.mutex.Unlock()
	if r.lostPollCount == banPollCount {
		k.config.Logger.Warn("time source has stopped answering after queries on demand, which are now suspended: "+
			"if its server limits the rate, set time_poll_interval above its default", "duration", banHoldTime)
	}
}

// IsSourceResponsive reports whether QuerySource can be expected to get a sample at the counter value now. It takes no lock.
// It is false with f = 0, where ConfirmVoteTime protects the stamps.
func (k *Keeper) IsSourceResponsive(now time.Duration) bool {
	return k.config.Roster.GetFaultBound() > 0 && k.requests.isSourceResponsive.Load() &&
		now >= time.Duration(k.requests.suspendedUntil.Load())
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

// waitForSample returns a sample whose query began after request. It gives up at its timeout, or once the node refuses time.
func (k *Keeper) waitForSample(request sampleRequest) (clock.Sample, error) {
	remaining := sampleTimeout
	if k.config.Roster.GetFaultBound() == 0 {
		remaining = checkTimeout + k.config.PollInterval
	}
	for {
		newest := k.requests.newest.Load()
		if _, err := k.GetTime(); err != nil {
			return clock.Sample{}, err
		}
		if newest.queryNumber > request.queryCount {
			k.requests.recordOutcome(true, k.config.Counter.Read())
			return newest.Sample, nil
		}
		if remaining <= 0 {
			k.requests.recordOutcome(false, k.config.Counter.Read())
			return clock.Sample{}, errNoSample
		}
		select {
		case <-newest.replaced:
			// If that query began before request, the next has only just begun.
			if k.IsSourceResponsive(k.config.Counter.Read()) {
				remaining = sampleTimeout
			}
		case <-time.After(sampleTimeoutStep):
			remaining -= sampleTimeoutStep
		}
	}
}

// QuerySource takes a sample that begins after the call. For a counter value before the call, getLatest returns a bound
// on the true time that holds after any freeze, if the source is correct. It returns 0 if the source gave no sample in time.
// The bound omits the result of computeExcessWidth.
func (k *Keeper) QuerySource() (getLatest func(counterValue time.Duration) evidence.Time) {
	if request, isRequested := k.requestSample(); isRequested {
		if sample, err := k.waitForSample(request); err == nil {
			excess := k.computeExcessWidth(sample)
			return func(counterValue time.Duration) evidence.Time {
				return k.projectSample(sample, counterValue).Latest.Add(-excess)
			}
		}
	}
	return func(time.Duration) evidence.Time { return 0 }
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
