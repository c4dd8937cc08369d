package api

import (
	"context"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hillcrest-clearing/quorate/client"
)

// poolLimits are the parameters of a pool.
type poolLimits struct {
	// unit names what capacity counts, for the refusal.
	unit     string
	capacity int64
	// waitTimeout is how long a request waits for capacity before it gets 429.
	waitTimeout time.Duration
	// stallTimeout is how long a holder may wait for its client while another request lacks capacity.
	stallTimeout time.Duration
	// isAgeLimited makes stallTimeout count from the start of the connection, whatever its client does.
	isAgeLimited bool
	// detectsDeadHosts counts unacknowledged bytes as a stall too, for responses whose writes may never fill the socket.
	detectsDeadHosts bool
	memoryCost
}

func (l *poolLimits) newRefusal() *client.Problem {
	return newProblem(client.CodeOverloaded, "the limit of %d %s is reached: retry later", l.capacity, l.unit)
}

// pool is a bounded resource that connections hold. If it is exhausted, it closes those of stalled clients.
type pool struct {
	poolLimits
	semaphore *semaphore.Weighted
	// budget is nil if the pool is bounded only by its capacity.
	budget *memoryBudget

	mutex  sync.Mutex
	leases map[*lease]struct{}
	// usedCount is the sum of the sizes of leases.
	usedCount int64
	// No holder can reach stallTimeout before nextEvictionAt, a value of readUptime.
	nextEvictionAt time.Duration
}

// lease is the part of a pool that one connection holds.
type lease struct {
	pool   *pool
	holder *connection
	// size is guarded by the pool's mutex.
	size int64
}

func newPool(limits poolLimits) *pool {
	return &pool{poolLimits: limits, semaphore: semaphore.NewWeighted(limits.capacity), leases: map[*lease]struct{}{}}
}

// newLease returns a lease of size 0.
func (p *pool) newLease(holder *connection) *lease { return &lease{pool: p, holder: holder} }

func (p *pool) countLeases() int {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return len(p.leases)
}

// acquireUnits adds size to the lease, or returns a refusal. It never refuses if size is free in the pool
// and in the budget at the call, even if ctx has ended. It does not wait for the budget.
func (l *lease) acquireUnits(ctx context.Context, size int64) error {
	p := l.pool
	if !p.semaphore.TryAcquire(size) && !p.waitForUnits(ctx, l.holder, size) {
		return p.newRefusal()
	}
	for !l.tryToGrow(size) {
		if !p.reclaimMemory() {
			p.semaphore.Release(size)
			return newMemoryRefusal()
		}
	}
	return nil
}

// tryToGrow adds size, which the caller has acquired from the semaphore, if the budget allows that.
func (l *lease) tryToGrow(size int64) bool {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	return l.tryToGrowLocked(size)
}

func (l *lease) tryToGrowLocked(size int64) bool {
	if !l.pool.tryToChargeLocked(size) {
		return false
	}
	l.size += size
	l.pool.leases[l] = struct{}{}
	return true
}

// tryToCover raises the lease to at least size, if that needs no wait and no eviction.
func (l *lease) tryToCover(size int64) (isCovered bool) {
	isCovered, _ = l.coverUnits(size)
	return isCovered
}

// coverUnits is tryToCover that also tells whether only the budget has refused.
func (l *lease) coverUnits(size int64) (isCovered, lacksMemory bool) {
	p := l.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if increment := size - l.size; increment > 0 && p.semaphore.TryAcquire(increment) && !l.tryToGrowLocked(increment) {
		p.semaphore.Release(increment)
		return false, true
	}
	return size <= l.size, false
}

// tryToResize is tryToCover that also lowers the lease to size. It reports a lease above 0 as not covered while the
// pool uses shared memory that connections have overdrawn, so that a long-lived holder yields.
func (l *lease) tryToResize(size int64) (isCovered bool) {
	p := l.pool
	p.mutex.Lock()
	if size == 0 {
		l.releaseLocked()
	} else if size < l.size {
		l.shrinkLocked(size)
	}
	isCovered, mustYield := size == l.size, size > 0 && p.isOverdrawnLocked()
	p.mutex.Unlock()
	return !mustYield && (isCovered || l.tryToCover(size))
}

// coverOrEvict is tryToCover that first closes stalled connections, if it must.
func (l *lease) coverOrEvict(size int64) (isCovered bool) {
	isCovered, lacksMemory := l.coverUnits(size)
	if !isCovered && !lacksMemory {
		l.pool.evictStalled(size)
		isCovered, lacksMemory = l.coverUnits(size)
	}
	for lacksMemory && l.pool.reclaimMemory() {
		isCovered, lacksMemory = l.coverUnits(size)
	}
	return isCovered
}

// releaseUnits sets the size of the lease to 0.
func (l *lease) releaseUnits() {
	l.pool.mutex.Lock()
	defer l.pool.mutex.Unlock()
	l.releaseLocked()
}

func (l *lease) releaseLocked() {
	l.shrinkLocked(0)
	delete(l.pool.leases, l)
}

func (l *lease) shrinkLocked(size int64) {
	l.pool.tryToChargeLocked(size - l.size)
	l.pool.semaphore.Release(l.size - size)
	l.size = size
}

// waitForUnits only evicts if the budget has no memory for a waiting request.
func (p *pool) waitForUnits(ctx context.Context, holder *connection, size int64) bool {
	timeout := p.waitTimeout
	if p.budget != nil && timeout > 0 {
		waiter := p.budget.waiters.newLease(holder)
		defer waiter.releaseUnits()
		if !waiter.tryToCover(1) {
			timeout = 0
		}
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	for {
		delay := p.evictStalled(size)
		if p.semaphore.TryAcquire(size) {
			return true
		} else if ctx.Err() != nil {
			return false
		}
		attempt, cancelAttempt := context.WithTimeout(ctx, delay)
		err := p.semaphore.Acquire(attempt, size)
		if cancelAttempt(); err == nil {
			return true
		}
	}
}

// evictStalled closes the connections that have stalled longest, until they have freed size
// or none is beyond stallTimeout. It returns the time after which another call may free more.
func (p *pool) evictStalled(size int64) time.Duration {
	for size > 0 {
		holder, freedSize, delay := p.releaseStalled()
		if holder == nil {
			return delay
		}
		holder.Close()
		size -= freedSize
	}
	return p.stallTimeout
}

func (p *pool) releaseStalled() (holder *connection, freedSize int64, delay time.Duration) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	now := readUptime()
	if now < p.nextEvictionAt {
		return nil, 0, p.nextEvictionAt - now
	}
	var stalled *lease
	stalledAt := now
	for candidate := range p.leases {
		since := time.Duration(candidate.holder.waitingSince.Load())
		if p.isAgeLimited {
			since = candidate.holder.acceptedAt
		} else if since == 0 && p.detectsDeadHosts {
			since = candidate.holder.findSilenceStart(now)
		}
		if since != 0 && since < stalledAt {
			stalled, stalledAt = candidate, since
		}
	}
	if p.nextEvictionAt = stalledAt + p.stallTimeout; now < p.nextEvictionAt || stalled == nil {
		return nil, 0, p.nextEvictionAt - now
	}
	freedSize = stalled.size
	stalled.releaseLocked()
	return stalled.holder, freedSize, 0
}
