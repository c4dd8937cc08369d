package transport

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// fastMessageCount messages of the largest size fit in the fast budget, and one in the slow budget.
const fastMessageCount = 3

// receiveBudget bounds the memory of incomplete messages that exceed limits.peerAllowance.
// Such a message waits for its share in FIFO order, and must then arrive within a timeout.
//
// A peer whose message took longer than slowFrameThreshold uses a separate budget, with a longer
// timeout, for slowPeerPeriod. So a slow network makes progress, and slow senders delay only each other.
type receiveBudget struct {
	limits     limits
	fast, slow *semaphore.Weighted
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
}

func newReceiveBudget(limits limits) *receiveBudget {
	return &receiveBudget{
		limits: limits,
		fast:   semaphore.NewWeighted(fastMessageCount * int64(limits.maxMessageSize)),
		slow:   semaphore.NewWeighted(int64(limits.maxMessageSize)),
	}
}

// reservation is the right to hold one buffer.
type reservation struct {
	budget     *semaphore.Weighted
	bufferSize int64
	// stopTimers is called when the transfer ends.
	stopTimers func()
}

// reserveBytes waits for bufferSize bytes of budget. It calls abort if the transfer then takes too long.
func (b *receiveBudget) reserveBytes(
	ctx context.Context, history *transferHistory, bufferSize int, abort func(error),
) (reservation, error) {
	budget, timeout := b.fast, b.limits.fastFrameTimeout
	if last := history.lastSlowTransfer.Load(); last != nil && time.Since(*last) < b.limits.slowPeerPeriod {
		budget, timeout = b.slow, b.limits.slowFrameTimeout
	}
	if err := budget.Acquire(ctx, int64(bufferSize)); err != nil {
		return reservation{}, err
	}
	slowTimer := time.AfterFunc(b.limits.slowFrameThreshold, func() { history.lastSlowTransfer.Store(new(time.Now())) })
	abortTimer := time.AfterFunc(timeout, func() { abort(fmt.Errorf("a large message did not arrive within %s", timeout)) })
	return reservation{budget: budget, bufferSize: int64(bufferSize), stopTimers: func() {
		slowTimer.Stop()
		abortTimer.Stop()
	}}, nil
}

func (r reservation) releaseBytes() { r.budget.Release(r.bufferSize) }
