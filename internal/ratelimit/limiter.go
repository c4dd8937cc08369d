package ratelimit

import (
	"context"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wait"
)

var processStart = time.Now()

// Limiter is a Bucket on the host's monotonic clock, for code that does I/O.
// The zero value is full. It is safe for concurrent use.
type Limiter struct {
	mutex  sync.Mutex
	bucket Bucket
}

// TryCharge is Bucket.TryCharge at the current time.
func (l *Limiter) TryCharge(cost, burst time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.bucket.TryCharge(time.Since(processStart), cost, burst)
}

// ChargeAndWait adds cost to the debt, and waits until that much of it is within burst.
// It returns false if ctx has ended or ends first.
func (l *Limiter) ChargeAndWait(ctx context.Context, cost, burst time.Duration) bool {
	l.mutex.Lock()
	now := time.Since(processStart)
	l.bucket.Charge(now, cost)
	delay := l.bucket.GetDelay(now, burst)
	l.mutex.Unlock()
	return delay == 0 && ctx.Err() == nil || wait.ForDuration(ctx, delay)
}
