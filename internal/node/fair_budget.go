package node

import (
	"cmp"
	"slices"
	"sync"
	"time"
)

// repayInterval is the least time between two repayments of a fairBudget, each of which sorts the debtors.
const repayInterval = 50 * time.Millisecond

// fairBudget divides the time of a resource among peers by max-min fairness: a peer that
// uses less than an equal share accumulates no debt, and the others split the rest.
type fairBudget struct {
	// One peer is repaid at most 1/peerDivisor of the elapsed time, and all together 1/commonDivisor.
	peerDivisor, commonDivisor time.Duration

	mutex sync.Mutex
	// debts is indexed by peer. No debt is negative.
	debts    []time.Duration
	repaidAt time.Duration
}

func newFairBudget(peerCount int, peerDivisor, commonDivisor time.Duration) *fairBudget {
	return &fairBudget{peerDivisor: peerDivisor, commonDivisor: commonDivisor, debts: make([]time.Duration, peerCount)}
}

// addDebt adds cost to peer's debt, and returns that. A negative cost is a refund.
func (b *fairBudget) addDebt(now time.Duration, peer int, cost time.Duration) (debt time.Duration) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if elapsed := now - b.repaidAt; elapsed >= repayInterval {
		b.repayDebts(elapsed)
		b.repaidAt = now
	}
	b.debts[peer] = max(0, b.debts[peer]+cost)
	return b.debts[peer]
}

func (b *fairBudget) getDebt(now time.Duration, peer int) time.Duration {
	return b.addDebt(now, peer, 0)
}

func (b *fairBudget) repayDebts(elapsed time.Duration) {
	var debts []*time.Duration
	for peer, debt := range b.debts {
		if debt > 0 {
			debts = append(debts, &b.debts[peer])
		}
	}
	slices.SortFunc(debts, func(first, second *time.Duration) int { return cmp.Compare(*first, *second) })
	available := elapsed / b.commonDivisor
	for index, debt := range debts {
		repaid := min(*debt, elapsed/b.peerDivisor, available/time.Duration(len(debts)-index))
		*debt -= repaid
		available -= repaid
	}
}
