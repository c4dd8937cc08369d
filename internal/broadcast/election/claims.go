package election

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
)

const (
	// Claims cause one change in each changeInterval after changeBurst, and those of one member one in each claimInterval after claimBurst.
	changeInterval, changeBurst = 10 * time.Second, 4
	claimInterval, claimBurst   = 30 * time.Second, 3
)

// claimBudget bounds the changes of relay that lone claims of omission cause. Nobody can tell an omitted member from a liar.
type claimBudget struct {
	changes ratelimit.Bucket
	// claims and hasClaimed are indexed by member. hasClaimed covers the current term.
	claims     []ratelimit.Bucket
	hasClaimed []bool
}

func newClaimBudget(memberCount int) claimBudget {
	return claimBudget{claims: make([]ratelimit.Bucket, memberCount), hasClaimed: make([]bool, memberCount)}
}

func (b *claimBudget) recordClaim(member int) { b.hasClaimed[member] = true }

// maySupport reports whether both budgets allow another change for member.
func (b *claimBudget) maySupport(now time.Duration, member int) bool {
	return b.changes.GetAvailable(now, changeBurst*changeInterval) >= changeInterval &&
		b.claims[member].GetAvailable(now, claimBurst*claimInterval) >= claimInterval
}

// finishTerm charges the change, unless this member has found that the relay hasFailed. It does so even if it has seen no claim or
// had no budget left: with f liars the support of any one honest member suffices, so their budgets must empty together.
func (b *claimBudget) finishTerm(now time.Duration, hasFailed bool) {
	if !hasFailed {
		chargeWithinBurst(&b.changes, now, changeInterval, changeBurst)
		for member, hasClaimed := range b.hasClaimed {
			if hasClaimed {
				chargeWithinBurst(&b.claims[member], now, claimInterval, claimBurst)
			}
		}
	}
	clear(b.hasClaimed)
}

// chargeWithinBurst takes one of bucket's burst tokens, each of which returns after interval, or what is left.
func chargeWithinBurst(bucket *ratelimit.Bucket, now, interval, burst time.Duration) {
	bucket.Charge(now, min(interval, bucket.GetAvailable(now, burst*interval)))
}
