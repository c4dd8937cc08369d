// Package wait has the waits that a context can cancel, and the signals that end them.
package wait

import (
	"context"
	"math/rand/v2"
	"time"
)

// ForDuration returns true after duration, or false if ctx has ended or ends first.
func ForDuration(ctx context.Context, duration time.Duration) bool {
	_, ok := ForValue(ctx, time.After(duration))
	return ok
}

// periodOrigin is random, so the nodes of one host do their periodic work at different times, even if they start together.
var periodOrigin = time.Now().Add(-rand.N(time.Minute))

// ComputePeriodDelay returns the time in (0, period] until the next multiple of period in this process.
// Periodic tasks whose periods divide each other then share a wake-up, which costs more than most of them.
func ComputePeriodDelay(period time.Duration) time.Duration {
	// The elapsed time is negative in a synctest bubble.
	return period - (time.Since(periodOrigin)%period+period)%period
}

// ForPeriod is ForDuration for the result of ComputePeriodDelay.
func ForPeriod(ctx context.Context, period time.Duration) bool {
	return ForDuration(ctx, ComputePeriodDelay(period))
}

// ForCondition calls isDone every pollInterval until it returns true. It returns false if ctx ends first.
func ForCondition(ctx context.Context, pollInterval time.Duration, isDone func() bool) bool {
	for !isDone() {
		if !ForDuration(ctx, pollInterval) {
			return false
		}
	}
	return true
}

// ForValue receives from channel. It returns false if ctx has ended or ends first.
func ForValue[T any](ctx context.Context, channel <-chan T) (value T, ok bool) {
	select {
	case value = <-channel:
		return value, ctx.Err() == nil
	case <-ctx.Done():
		return value, false
	}
}

// SendSignal makes signal, which has capacity 1, readable without blocking.
func SendSignal(signal chan<- struct{}) {
	select {
	case signal <- struct{}{}:
	default:
	}
}
