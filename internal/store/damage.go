package store

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// maxDamagedHeightCount bounds the damaged links that are remembered per sender. Reads and repairs find the others again.
const maxDamagedHeightCount = 256

// Damage names the lowest link of a sender that is known to be unreadable.
type Damage struct {
	Sender int
	Height uint64
}

// damageTracker remembers what reads found damaged, until it is repaired.
type damageTracker struct {
	totalCount     atomic.Uint64
	isIndexDamaged atomic.Bool

	mutex sync.Mutex
	// heights has, by sender, at least one height, in ascending order.
	heights map[int][]uint64
}

// addLink reports whether the link is newly remembered.
func (t *damageTracker) addLink(sender int, height uint64) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	heights := t.heights[sender]
	index, exists := slices.BinarySearch(heights, height)
	if exists || index >= maxDamagedHeightCount {
		return false
	}
	t.heights[sender] = slices.Insert(heights, index, height)[:min(len(heights)+1, maxDamagedHeightCount)]
	t.totalCount.Add(1)
	return true
}

func (t *damageTracker) removeLink(sender int, height uint64) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.heights[sender] = slices.DeleteFunc(t.heights[sender], func(damaged uint64) bool { return damaged == height })
	maps.DeleteFunc(t.heights, func(_ int, heights []uint64) bool { return len(heights) == 0 })
}

// GetDamage returns the lowest damaged link of each sender that has one. Damage is
// found when a read or an index rebuild meets it.
func (s *Store) GetDamage() []Damage {
	lowest := s.damage.listLowest()
	if older := s.older.Load(); older != nil {
		lowest = append(older.GetDamage(), lowest...)
		slices.SortStableFunc(lowest, func(first, second Damage) int { return cmp.Compare(first.Sender, second.Sender) })
	}
	return slices.CompactFunc(lowest, func(first, second Damage) bool { return first.Sender == second.Sender })
}

func (t *damageTracker) listLowest() []Damage {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	var lowest []Damage
	for sender, heights := range t.heights {
		lowest = append(lowest, Damage{Sender: sender, Height: heights[0]})
	}
	slices.SortFunc(lowest, func(first, second Damage) int { return cmp.Compare(first.Sender, second.Sender) })
	return lowest
}

// reportLinkDamage lists the link of row for repair, and returns the error for the read that met it.
func (e *environment) reportLinkDamage(row *row, cause error) error {
	err := fmt.Errorf("%w: link at height %d of %s: %w", ErrDamaged, row.height, e.roster.Members[row.sender].Name, cause)
	if e.damage.addLink(row.sender, row.height) {
		if e.damageLogLimit.TryCharge(time.Second, time.Second) {
			e.logger.Error("the archive is damaged: the node fetches the link from its peers", "error", err)
		}
	}
	return err
}

// reportIndexDamage schedules a rebuild, and returns the error for the read that met the damage.
func (e *environment) reportIndexDamage(cause error) error {
	if e.requestRebuild() {
		e.damage.totalCount.Add(1)
		e.logger.Error("the index is damaged: the node rebuilds it from the archive", "error", cause)
	}
	return fmt.Errorf("%w: index: %w", ErrDamaged, cause)
}

// requestRebuild reports whether no rebuild was pending.
func (e *environment) requestRebuild() bool {
	defer wait.SendSignal(e.compactionRequests)
	return !e.damage.isIndexDamaged.Swap(true)
}
