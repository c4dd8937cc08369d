package clock

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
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
	share *ratelimit.FairShare
	// roundCost is the time in which a sole debtor repays one round.
	roundCost time.Duration
	// The leader and each other member are repaid at least leaderShare and memberShare of the time.
	leaderShare, memberShare float64
	leader                   int
}

func newBudget(config Config) budget {
	memberCount, timing := config.Roster.GetMemberCount(), computeTiming(config)
	result := budget{
		share: ratelimit.NewFairShare(memberCount, 1, 1), leader: noLeader,
		roundCost: roundCostBase + time.Duration(memberCount)*roundCostPerMember,
	}
	result.share.RepayInterval = 0
	result.leaderShare = float64(result.roundCost) / float64(timing.roundInterval/2)
	if !config.Roster.IsLargeGroup() {
		// A member that faulty openers exclude can then stay in time on its own rounds.
		result.memberShare = float64(result.roundCost) / float64(timing.takeoverAge)
	}
	for member := range memberCount {
		result.share.SetMinShare(member, result.memberShare)
	}
	return result
}

// hasRoom reports whether one more round keeps member's debt within roundCount rounds.
func (b *budget) hasRoom(member, leader int, now, roundCount time.Duration) bool {
	if b.leader != noLeader {
		b.share.SetMinShare(b.leader, b.memberShare)
	}
	if b.leader = leader; leader != noLeader {
		b.share.SetMinShare(leader, b.leaderShare)
	}
	return b.share.GetDebt(now, member)+b.roundCost <= roundCount*b.roundCost
}

// chargeMember charges one round to member, or returns false if that would exceed maxDebt.
func (b *budget) chargeMember(member, leader int, now time.Duration) bool {
	if !b.hasRoom(member, leader, now, maxDebt) {
		return false
	}
	b.share.Charge(now, member, b.roundCost)
	return true
}

// hasReserve reports whether one more round leaves member half of its burst. An honest opener
// keeps that reserve, because its peers' view of its debt differs from its own.
func (b *budget) hasReserve(member, leader int, now time.Duration) bool {
	return b.hasRoom(member, leader, now, maxDebt/2)
}
