package election

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
)

const (
	// The liars win a third of the draws, so a few failed terms say nothing about the timeout. It doubles only beyond freeFruitlessCount
	// terms in a row without a certificate, or beyond freeFailureCount failed terms and one in each changeInterval.
	freeFruitlessCount, freeFailureCount = 2, 5
	// maxBackoffCount bounds the doublings for the former, and maxFailureBackoffCount those for the latter, which last longer.
	maxBackoffCount, maxFailureBackoffCount = 8, 2
)

// backoff lengthens the timeouts while changes of relay evidently do not help. It owns Member.BackoffCount and Member.FruitlessCount.
type backoff struct {
	member   *local.Member
	failures ratelimit.Bucket
}

// finishTerm notes whether this member has found that the relay hasFailed, and whether that relay certified nothing.
func (b *backoff) finishTerm(hasFailed, wasFruitless bool) {
	if hasFailed {
		chargeWithinBurst(&b.failures, b.member.Now.Counter, changeInterval, freeFailureCount+maxFailureBackoffCount+1)
	}
	if wasFruitless {
		b.member.FruitlessCount = min(b.member.FruitlessCount+1, freeFruitlessCount+maxBackoffCount)
	}
}

// recordCycles follows a few cycles of the relay. They make up for one fruitless term, if they can do without its doubling of allowance.
func (b *backoff) recordCycles(allowance time.Duration) {
	if member := b.member; member.FruitlessCount <= freeFruitlessCount || 2*member.CycleTime < allowance {
		member.FruitlessCount = max(0, member.FruitlessCount-1)
	}
}

func (b *backoff) updateCount() {
	failureCount := int(b.failures.GetDebt(b.member.Now.Counter) / changeInterval)
	b.member.BackoffCount = max(0, min(failureCount-freeFailureCount, maxFailureBackoffCount), b.member.FruitlessCount-freeFruitlessCount)
}
