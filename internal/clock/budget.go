package clock

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/fanout"
)

const (
	// maxDebt is the number of rounds that a member can cause in a burst.
	maxDebt = 4
	// A round costs a node about 60 µs for each member (three signature checks) and 150 µs
	// for messages. These are 20 times that, so rounds take at most about 5% of a core.
	roundCostPerMember = 1200 * time.Microsecond
	roundCostBase      = 3 * time.Millisecond
)

// budget is a token bucket for each member. The members that are in debt share one refill rate
// equally, so the total work is bounded, and faulty members cannot use up an honest member's share.
type budget struct {
	// debts is indexed by member, in rounds. 0 <= debts[i] <= maxDebt.
	debts     []float64
	updatedAt time.Duration
	// roundCost is the time in which a sole debtor repays one round.
	roundCost time.Duration
	// maxLeaderCost and maxCost bound that time for the leader and for the others, however many debtors there are.
	maxLeaderCost, maxCost time.Duration
}

func newBudget(config Config, now time.Duration) budget {
	memberCount, timing := config.Roster.GetMemberCount(), computeTiming(config)
	result := budget{
		debts: make([]float64, memberCount), updatedAt: now,
		roundCost: roundCostBase + time.Duration(memberCount)*roundCostPerMember, maxLeaderCost: timing.roundInterval / 2,
	}
	result.maxCost = time.Duration(memberCount) * result.roundCost
	if !config.Roster.IsLargeGroup() {
		// A member that faulty openers exclude can then stay in time on its own rounds.
		result.maxCost = timing.takeoverAge
	}
	return result
}

// newForwardBudget allows four times the share of rounds in which an honest opener draws a member as a forwarder.
func newForwardBudget(config Config, now time.Duration) budget {
	result, groupSize := newBudget(config, now), time.Duration(fanout.ComputeGroupSize(config.Roster.GetMemberCount()))
	for _, cost := range []*time.Duration{&result.roundCost, &result.maxLeaderCost, &result.maxCost} {
		*cost = *cost * groupSize / 4
	}
	return result
}

func (b *budget) repayDebts(leader int, now time.Duration) {
	var sharedCost time.Duration
	for _, debt := range b.debts {
		if debt > 0 {
			sharedCost += b.roundCost
		}
	}
	for member, debt := range b.debts {
		if debt > 0 {
			cost := min(sharedCost, b.maxCost)
			if member == leader {
				cost = min(cost, b.maxLeaderCost)
			}
			b.debts[member] = max(0, debt-float64(now-b.updatedAt)/float64(cost))
		}
	}
	b.updatedAt = now
}

// chargeMember charges one round to member, or returns false if that would exceed maxDebt.
func (b *budget) chargeMember(member, leader int, now time.Duration) bool {
	b.repayDebts(leader, now)
	if b.debts[member]+1 > maxDebt {
		return false
	}
	b.debts[member]++
	return true
}

// hasReserve reports whether one more round leaves member half of its burst. An honest opener
// keeps that reserve, because its peers' view of its debt differs from its own.
func (b *budget) hasReserve(member, leader int, now time.Duration) bool {
	b.repayDebts(leader, now)
	return b.debts[member]+1 <= maxDebt/2
}
