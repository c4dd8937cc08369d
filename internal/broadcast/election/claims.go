package election

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
)

const (
	// Claims cause one change in each changeInterval, and those of one member one in each claimInterval after claimBurst.
	// Those of over f/4 members may cause changeBurst changes at once, since not all of f omitted members claim promptly.
	changeInterval, changeBurst = 10 * time.Second, 4
	claimInterval, claimBurst   = 30 * time.Second, 3
	// The fallback gets slower with each member that uses it. So the claims of over f/2 members ignore changeInterval, and
	// each of them has jointClaimBurst. Liars win that many draws in a row once in 243 times.
	jointClaimBurst = 5
)

// claimBudget bounds the changes of relay that claims of omission cause. Nobody can tell an omitted member from a liar.
type claimBudget struct {
	faultBound int
	changes    ratelimit.Bucket
	// nextChangeAt is changeInterval after the last charge of changes.
	nextChangeAt time.Duration
	// claims and hasClaimed are indexed by member. hasClaimed covers the current term.
	claims     []ratelimit.Bucket
	hasClaimed []bool
}

func newClaimBudget(roster *evidence.Roster) claimBudget {
	memberCount := roster.GetMemberCount()
	return claimBudget{
		faultBound: roster.GetFaultBound(), claims: make([]ratelimit.Bucket, memberCount), hasClaimed: make([]bool, memberCount),
	}
}

func (b *claimBudget) recordClaim(member int) { b.hasClaimed[member] = true }

// maySupport reports whether the budgets allow another change for member, alone or together with the others for which isClaiming holds.
func (b *claimBudget) maySupport(now time.Duration, member int, isClaiming func(member int) bool) bool {
	claimantCount := 0
	for claimant := range b.claims {
		if isClaiming(claimant) && hasToken(&b.claims[claimant], now, claimInterval, jointClaimBurst) {
			claimantCount++
		}
	}
	hasCommonToken := now >= b.nextChangeAt ||
		claimantCount > max(1, b.faultBound/4) && hasToken(&b.changes, now, changeInterval, changeBurst)
	return claimantCount > b.faultBound/2 || hasCommonToken && hasToken(&b.claims[member], now, claimInterval, claimBurst)
}

// finishTerm charges the change, unless this member has found that the relay hasFailed and has seen no claim. With f liars
// the support of any one honest member suffices, so their budgets must empty together. Claims against a failed relay are free.
func (b *claimBudget) finishTerm(now time.Duration, hasFailed bool) {
	if !hasFailed || slices.Contains(b.hasClaimed, true) {
		b.nextChangeAt = now + changeInterval
		chargeWithinBurst(&b.changes, now, changeInterval, changeBurst)
	}
	for member, hasClaimed := range b.hasClaimed {
		if hasClaimed && !hasFailed {
			chargeWithinBurst(&b.claims[member], now, claimInterval, jointClaimBurst)
		}
	}
	clear(b.hasClaimed)
}

func hasToken(bucket *ratelimit.Bucket, now, interval, burst time.Duration) bool {
	return bucket.GetAvailable(now, burst*interval) >= interval
}

// chargeWithinBurst takes one of bucket's burst tokens, each of which returns after interval, or what is left.
func chargeWithinBurst(bucket *ratelimit.Bucket, now, interval, burst time.Duration) {
	bucket.Charge(now, min(interval, bucket.GetAvailable(now, burst*interval)))
}
