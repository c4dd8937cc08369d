// Package ratelimit has the token bucket behind every rate limit, and its division among several users.
//
// Every amount is a duration: a cost is the time in which the rate repays it, and a burst is the
// greatest debt that is allowed. Bucket and FairShare take the counter value as an argument, so
// deterministic state machines can use them.
package ratelimit

import (
	"math"
	"math/bits"
	"time"
)

// maxCost is 36 years. Adding it to a counter value does not overflow.
const maxCost = math.MaxInt64 / 8

// ComputeCost returns the time in which a rate of perSecond > 0 repays amount >= 0.
func ComputeCost(amount, perSecond int64) time.Duration {
	high, low := bits.Mul64(uint64(amount), uint64(time.Second))
	if high >= uint64(perSecond) {
		return maxCost
	}
	cost, _ := bits.Div64(high, low, uint64(perSecond))
	return time.Duration(min(cost, maxCost))
}

// Bucket is a token bucket that may go into debt. The zero value is full at every counter value >= 0.
type Bucket struct {
	// fullAt is the counter value at which the debt is repaid.
	fullAt time.Duration
}

// GetDebt returns the time until the bucket is full again.
func (b *Bucket) GetDebt(now time.Duration) time.Duration { return max(b.fullAt-now, 0) }

// GetAvailable returns the unused part of burst. It is negative while the debt exceeds burst.
func (b *Bucket) GetAvailable(now, burst time.Duration) time.Duration { return burst - b.GetDebt(now) }

// GetDelay returns the time until the debt is within burst.
func (b *Bucket) GetDelay(now, burst time.Duration) time.Duration {
	return max(-b.GetAvailable(now, burst), 0)
}

// Charge adds cost to the debt, whatever that is. A negative cost is a refund, up to the debt.
func (b *Bucket) Charge(now, cost time.Duration) {
	b.fullAt = now + min(b.GetDebt(now)+cost, maxCost)
}

// TryCharge adds cost to the debt if the sum is within burst, and reports whether it did.
func (b *Bucket) TryCharge(now, cost, burst time.Duration) bool {
	if b.GetAvailable(now, burst) < cost {
		return false
	}
	b.Charge(now, cost)
	return true
}
