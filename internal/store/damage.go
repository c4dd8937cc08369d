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
	// scrubOrdinal is where the next ScrubLinks continues, or 0 before the first. Only that uses it.
	scrubOrdinal uint64

	totalCount     atomic.Uint64
	isIndexDamaged atomic.Bool
	// indexVersion counts the replacements of runs that change entries, which a merge does not.
	indexVersion atomic.Uint64

	mutex sync.Mutex
	// isRebuildRequested is true if requestRebuild was called since the last rebuild began. It implies isIndexDamaged.
	isRebuildRequested bool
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
	for _, older := range s.listOlderStores() {
		lowest = append(older.GetDamage(), lowest...)
		slices.SortStableFunc(lowest, func(first, second Damage) int { return cmp.Compare(first.Sender, second.Sender) })
	}
	return slices.CompactFunc(lowest, func(first, second Damage) bool { return first.Sender == second.Sender })
}

// GetGapHeight returns the height above which an empty peer must start to reach the head of sender from this store alone.
// That is GetSkippedHeight, or if that is 0, the height of the last link that is known to be damaged, unless it is the head.
// Damage above skipped links does not count: it may be repairable, and the peer could not fetch the links between the two.
// A start needs a link above that height, so it is below a head that StartAbove has skipped.
func (s *Store) GetGapHeight(sender int) uint64 {
	height, head := s.GetSkippedHeight(sender), s.GetHeads()[sender]
	s.damage.mutex.Lock()
	defer s.damage.mutex.Unlock()
	if damaged := s.damage.heights[sender]; height == 0 && len(damaged) > 0 && slices.Max(damaged) < head.Height {
		return slices.Max(damaged)
	}
	return min(height, max(head.Height, 1)-1)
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
	// Reads meet the damage until the rebuild ends, so a report during one does not cause another.
	if !e.damage.isIndexDamaged.Swap(true) {
		wait.SendSignal(e.compactionRequests)
		e.damage.totalCount.Add(1)
		e.logger.Error("the index is damaged: the node rebuilds it from the archive", "error", cause)
	}
	return fmt.Errorf("%w: index: %w", ErrDamaged, cause)
}

// requestRebuild schedules a rebuild that begins after the call.
func (e *environment) requestRebuild() {
	e.damage.mutex.Lock()
	defer e.damage.mutex.Unlock()
	e.damage.isRebuildRequested = true
	e.damage.isIndexDamaged.Store(true)
	wait.SendSignal(e.compactionRequests)
}

// reindexRestoredLinks schedules a rebuild if the last one, or the one in progress, may have found a link unreadable.
func (a *archive) reindexRestoredLinks() {
	isRebuilding := a.damage.isIndexDamaged.Load() // A rebuild installs its runs before it clears this.
	if _, hasUnindexed := a.getRuns(); isRebuilding || hasUnindexed {
		a.requestRebuild()
	}
}

func (t *damageTracker) beginRebuild() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isRebuildRequested = false
}

func (t *damageTracker) finishRebuild() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isIndexDamaged.Store(t.isRebuildRequested)
}
