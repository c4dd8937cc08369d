package ratelimit

import (
	"cmp"
	"slices"
	"time"
)

// DefaultRepayInterval is the initial FairShare.RepayInterval.
const DefaultRepayInterval = 50 * time.Millisecond

// FairShare divides the time of one resource among users by max-min fairness: a user that
// takes less than an equal share accumulates no debt, and the others split the rest.
type FairShare struct {
	// RepayInterval is the least time between two repayments, each of which sorts the debtors.
	RepayInterval time.Duration
	// One user is repaid at most 1/userDivisor of the elapsed time, and all together 1/commonDivisor.
	userDivisor, commonDivisor time.Duration
	// debts is indexed by user. No debt is negative.
	debts []time.Duration
	// totalDebt is the sum of debts.
	totalDebt time.Duration
	repaidAt  time.Duration
	// minShares is indexed by user.
	minShares []float64
}

// NewFairShare returns a FairShare without debts that gives one user at
// most 1/userDivisor of the time, and all together 1/commonDivisor.
func NewFairShare(userCount, userDivisor, commonDivisor int) *FairShare {
	return &FairShare{
		RepayInterval: DefaultRepayInterval,
		minShares:     make([]float64, userCount),
		userDivisor:   time.Duration(userDivisor),
		commonDivisor: time.Duration(commonDivisor),
		debts:         make([]time.Duration, userCount),
	}
}

// SetMinShare guarantees user a fraction of the time, however many others are in debt.
func (s *FairShare) SetMinShare(user int, fraction float64) { s.minShares[user] = fraction }

// Charge adds cost to user's debt. A negative cost is a refund, up to the debt.
func (s *FairShare) Charge(now time.Duration, user int, cost time.Duration) {
	s.setDebt(user, min(s.GetDebt(now, user)+cost, maxCost))
}

func (s *FairShare) setDebt(user int, debt time.Duration) {
	s.totalDebt += max(0, debt) - s.debts[user]
	s.debts[user] = max(0, debt)
}

// GetTotalDebt returns the sum of all debts at the last call of GetDebt or Charge.
func (s *FairShare) GetTotalDebt() time.Duration { return s.totalDebt }

// GetDebt returns the cost that user has not repaid.
func (s *FairShare) GetDebt(now time.Duration, user int) time.Duration {
	if elapsed := now - s.repaidAt; elapsed > 0 && elapsed >= s.RepayInterval {
		s.repayDebts(elapsed)
		s.repaidAt = now
	}
	return s.debts[user]
}

func (s *FairShare) repayDebts(elapsed time.Duration) {
	var debtors []int
	for user, debt := range s.debts {
		if debt > 0 {
			debtors = append(debtors, user)
		}
	}
	slices.SortFunc(debtors, func(first, second int) int { return cmp.Compare(s.debts[first], s.debts[second]) })
	available := elapsed / s.commonDivisor
	for index, user := range debtors {
		repaid := min(s.debts[user], elapsed/s.userDivisor, available/time.Duration(len(debtors)-index))
		s.setDebt(user, s.debts[user]-max(repaid, time.Duration(s.minShares[user]*float64(elapsed))))
		available -= repaid
	}
}
