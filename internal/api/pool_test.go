package api

import (
	"context"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
)

// countUnits returns the sum of the sizes of all leases.
func (p *pool) countUnits() (unitCount int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for held := range p.leases {
		unitCount += held.size
	}
	return unitCount
}

func TestFreeSlotIsAcquiredAfterDeadline(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	held := newPool(lookupLimits).newLease(&connection{})
	for range lookupLimits.capacity {
		requireNoError(t, held.acquireUnits(ctx, 1))
	}
	expectEqual(t, "is overloaded", client.HasCode(held.acquireUnits(ctx, 1), client.CodeOverloaded), true)
	held.releaseUnits()
	requireNoError(t, held.acquireUnits(ctx, lookupLimits.capacity))
}
