package transport

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
)

// fastMessageCount messages of the largest size fit in the fast budget, and one in the slow budget.
const fastMessageCount = 3

// receiveBudget bounds the memory of incomplete messages that exceed limits.peerAllowance.
// Such a message waits for its share in FIFO order, and must then arrive within a timeout.
// After limits.budgetTimeout it takes a scratch file instead, if the disk has room. The rules below matter if it has none.
//
// A peer whose message took longer than slowFrameThreshold uses a separate budget, with a longer
// timeout, for slowPeerPeriod. So a slow network makes progress, and slow senders delay only each other.
//
// A peer is busy while its transfers together exceed slowFrameThreshold per slowPeerPeriod. The busy peers first wait
// for a budget of one message less, so those that stay just below the threshold cannot fill the queue of the fast budget.
type receiveBudget struct {
	limits           limits
	fast, slow, busy *semaphore.Weighted
	// complete is for the messages that have arrived in a scratch file.
	complete *semaphore.Weighted
	// startedAt is the origin of the counter of transferHistory.transferTime.
	startedAt time.Time
}

// UsesSharedBuffer reports whether a message of messageSize bytes is held in memory that all peers share.
func UsesSharedBuffer(roster *evidence.Roster, messageSize int) bool {
	return computeLimits(roster).usesSharedBuffer(messageSize)
}

func (l limits) usesSharedBuffer(messageSize int) bool {
	return computeBufferSize(messageSize) > l.peerAllowance
}

// transferHistory is the receiveBudget's record of one peer.
type transferHistory struct {
	lastSlowTransfer atomic.Pointer[time.Time]

	mutex        sync.Mutex
	transferTime ratelimit.Bucket
}

// chargeTransfer records a transfer that took duration, which may be 0, and reports whether the peer is busy.
func (b *receiveBudget) chargeTransfer(history *transferHistory, duration time.Duration) (isBusy bool) {
	history.mutex.Lock()
	defer history.mutex.Unlock()
	now, period, threshold := time.Since(b.startedAt), b.limits.slowPeerPeriod, b.limits.slowFrameThreshold
	// The bound ends the state one period after the last transfer.
	history.transferTime.Charge(now, min(duration*(period/threshold), history.transferTime.GetAvailable(now, 2*period)))
	return history.transferTime.GetDelay(now, period) > 0
}

func newReceiveBudget(limits limits) *receiveBudget {
	return &receiveBudget{
		limits:   limits,
		fast:     semaphore.NewWeighted(fastMessageCount * int64(limits.maxMessageSize)),
		slow:     semaphore.NewWeighted(int64(limits.maxMessageSize)),
		complete: semaphore.NewWeighted(int64(limits.maxMessageSize)),
		busy:     semaphore.NewWeighted((fastMessageCount - 1) * int64(limits.maxMessageSize)), startedAt: time.Now(),
	}
}

// reservation is the right to hold one buffer.
type reservation struct {
	budgets    []*semaphore.Weighted
	bufferSize int64
	// stopTimers is called when the transfer ends.
	stopTimers func()
}

// reserveBytes waits for bufferSize bytes of budget. It calls abort if the transfer then takes too long.
func (b *receiveBudget) reserveBytes(
	ctx context.Context, history *transferHistory, bufferSize int, abort func(error),
) (reservation, error) {
	budgets, timeout := []*semaphore.Weighted{b.fast}, b.limits.fastFrameTimeout
	if last := history.lastSlowTransfer.Load(); last != nil && time.Since(*last) < b.limits.slowPeerPeriod {
		budgets[0], timeout = b.slow, b.limits.slowFrameTimeout
	} else if b.chargeTransfer(history, 0) {
		budgets = []*semaphore.Weighted{b.busy, b.fast}
	}
	reserved := reservation{bufferSize: int64(bufferSize)}
	for index, budget := range budgets {
		if err := budget.Acquire(ctx, reserved.bufferSize); err != nil {
			reserved.releaseBytes()
			return reservation{}, err
		}
		reserved.budgets = budgets[:index+1]
	}
	reservedAt := time.Now()
	slowTimer := time.AfterFunc(b.limits.slowFrameThreshold, func() { history.lastSlowTransfer.Store(new(time.Now())) })
	abortTimer := time.AfterFunc(timeout, func() { abort(fmt.Errorf("a large message did not arrive within %s", timeout)) })
	reserved.stopTimers = func() {
		slowTimer.Stop()
		abortTimer.Stop()
		b.chargeTransfer(history, time.Since(reservedAt))
	}
	return reserved, nil
}

func (r reservation) releaseBytes() {
	for _, budget := range r.budgets {
		budget.Release(r.bufferSize)
	}
}
