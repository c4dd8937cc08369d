package ratelimit

import (
	"cmp"
	"slices"
	"time"
)

// RepayInterval is the least time between two repayments of a FairShare, each of which sorts the debtors.
const RepayInterval = 50 * time.Millisecond

// FairShare divides the time of one resource among users by max-min fairness: a user that
// takes less than an equal share accumulates no debt, and the others split the rest.
type FairShare struct {
	// One user is repaid at most 1/userDivisor of the elapsed time, and all together 1/commonDivisor.
	userDivisor, commonDivisor time.Duration
	// debts is indexed by user. No debt is negative.
	debts    []time.Duration
	repaidAt time.Duration
}

// NewFairShare returns a FairShare without debts that gives one user at
// most 1/userDivisor of the time, and all together 1/commonDivisor.
func NewFairShare(userCount, userDivisor, commonDivisor int) *FairShare {
	return &FairShare{
		userDivisor:   time.Duration(userDivisor),
		commonDivisor: time.Duration(commonDivisor),
		debts:         make([]time.Duration, userCount),
	}
}

// Charge adds cost to user's debt. A negative cost is a refund, up to the debt.
func (s *FairShare) Charge(now time.Duration, user int, cost time.Duration) {
	s.debts[user] = min(max(0, s.GetDebt(now, user)+cost), maxCost)
}

// GetDebt returns the cost that user has not repaid.
func (s *FairShare) GetDebt(now time.Duration, user int) time.Duration {
	if elapsed := now - s.repaidAt; elapsed >= RepayInterval {
		s.repayDebts(elapsed)
		s.repaidAt = now
	}
	return s.debts[user]
}

func (s *FairShare) repayDebts(elapsed time.Duration) {
	var debts []*time.Duration
	for user, debt := range s.debts {
		if debt > 0 {
			debts = append(debts, &s.debts[user])
		}
	}
	slices.SortFunc(debts, func(first, second *time.Duration) int { return cmp.Compare(*first, *second) })
	available := elapsed / s.commonDivisor
	for index, debt := range debts {
		repaid := min(*debt, elapsed/s.userDivisor, available/time.Duration(len(debts)-index))
		*debt -= repaid
		available -= repaid
	}
}
