package timekeeper

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/clock"
)

var errBehind = fmt.Errorf("%w: f+1 members have sent a time after this node's, so its machine may have been frozen; "+
	"retry after the next round", clock.ErrUnavailable)

// peerTimes records which members have sent a time after this node's. One of any f+1 is honest, and proves it stale.
type peerTimes struct {
	// staleAt is the (f+1)-th greatest of aheadAt, or 0. Only a round that began after it gives time.
	staleAt atomic.Int64

	mutex sync.Mutex
	// aheadAt is indexed by member. It has the counter value at the last such message, or 0.
	aheadAt []time.Duration
}

// RecordPeerTime takes a time that, according to member, was not in the future when it sent a message that has arrived.
func (k *Keeper) RecordPeerTime(member int, sentAt evidence.Time) {
	now := k.config.Counter.Read()
	if own, hasTime := k.GetInterval(); !hasTime || sentAt <= own.Latest {
		return
	}
	times := &k.peerTimes
	times.mutex.Lock()
	defer times.mutex.Unlock()
	times.aheadAt[member] = max(times.aheadAt[member], now)
	sorted := slices.Sorted(slices.Values(times.aheadAt))
	times.staleAt.Store(int64(sorted[len(sorted)-1-k.config.Roster.GetFaultBound()]))
}
