package api

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/client"
)

// memoryCost is what the leases of a pool take from the memoryBudget. The zero value takes nothing.
type memoryCost struct {
	// unitSize is the memory of one unit whose client has stalled, in bytes.
	unitSize int64
	// reservedCount is the number of units that need no budget, so that no other pool can starve this one.
	reservedCount int64
	// overdraftSize is by how much the pool may exceed sharedMemorySize. The other pools then get only their reserved units.
	overdraftSize int64
	// isReclaimable lets other pools close the holders that have stalled for stallTimeout.
	isReclaimable bool
}

func (c memoryCost) computeSharedSize(unitCount int64) int64 {
	return max(0, unitCount-c.reservedCount) * c.unitSize
}

// memoryBudget bounds the sum of the pools of one server, which would not fit in memory if all were full.
type memoryBudget struct {
	// usedSize is the sum of computeSharedSize over the pools.
	usedSize atomic.Int64
	// waiters has the requests that wait for the capacity of a pool.
	waiters *pool
	// tokenlessConnections takes no memory itself. Its holders take that of pools that are not reclaimable.
	tokenlessConnections *pool

	mutex            sync.Mutex
	reclaimablePools []*pool
}

func newMemoryBudget() *memoryBudget {
	budget := &memoryBudget{tokenlessConnections: newPool(tokenlessLimits)}
	budget.waiters = budget.newPool(waiterLimits)
	return budget
}

func (b *memoryBudget) newPool(limits poolLimits) *pool {
	created := newPool(limits)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if created.budget = b; limits.isReclaimable {
		b.reclaimablePools = append(b.reclaimablePools, created)
	}
	return created
}

func newMemoryRefusal() *client.Problem {
	return newProblem(client.CodeOverloaded, "the limit of %d bytes that all clients share is reached: retry later", sharedMemorySize)
}

// tryToChargeLocked changes usedCount by difference, and reports whether the budget allows that. It allows every decrease.
func (p *pool) tryToChargeLocked(difference int64) bool {
	size := p.computeSharedSize(p.usedCount+difference) - p.computeSharedSize(p.usedCount)
	for size != 0 && p.budget != nil {
		usedSize := p.budget.usedSize.Load()
		if size > 0 && usedSize+size > sharedMemorySize+p.overdraftSize {
			return false
		} else if p.budget.usedSize.CompareAndSwap(usedSize, usedSize+size) {
			break
		}
	}
	p.usedCount += difference
	return true
}

func (p *pool) isOverdrawnLocked() bool {
	return p.budget != nil && p.computeSharedSize(p.usedCount) > 0 && p.budget.usedSize.Load() > sharedMemorySize
}

func (p *pool) usesSharedMemory() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return p.computeSharedSize(p.usedCount) > 0
}

// evictTokenless closes the oldest of tokenlessConnections, if that is beyond anonymousTimeout and reservedTokenlessCount.
func (b *memoryBudget) evictTokenless() (isEvicted bool) {
	return b.tokenlessConnections.countLeases() > reservedTokenlessCount && b.tokenlessConnections.evictOne()
}

// reclaimMemory closes one connection without a token, or else a stalled one, preferably of another pool.
// It returns false if there is none.
func (p *pool) reclaimMemory() bool {
	if p.budget.evictTokenless() {
		return true
	}
	p.budget.mutex.Lock()
	pools := p.budget.reclaimablePools
	p.budget.mutex.Unlock()
	return slices.ContainsFunc(pools, func(other *pool) bool { return other != p && other.usesSharedMemory() && other.evictOne() }) ||
		p.evictOne()
}

func (p *pool) evictOne() (isEvicted bool) {
	holder, _, _ := p.releaseStalled()
	if holder != nil {
		holder.Close()
	}
	return holder != nil
}
