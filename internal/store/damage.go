package store

import (
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wait"
)

var errIndexDamaged = fmt.Errorf("%w: index", ErrDamaged)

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
	// derivedRows replaces damaged rows from deriveRows until the end of the next rebuild. It is nil otherwise.
	derivedRows atomic.Pointer[map[uint64]row]
	// indexVersion counts the replacements of runs that change entries, which a merge does not.
	indexVersion atomic.Uint64

	mutex sync.Mutex
	// isRebuildRequested is true if requestRebuild was called since the last rebuild began. It implies isIndexDamaged.
	isRebuildRequested bool
	// holes has no link that is declared lost. allowed has the arguments of AllowHole.
	holes, allowed holeSet
}

// addDamage lists the links of hole for repair, unless they are declared lost. It reports whether the first one is new.
func (e *environment) addDamage(hole Hole) (isNew bool) {
	e.damage.mutex.Lock()
	defer e.damage.mutex.Unlock()
	isNew, e.damage.holes = !e.damage.holes.hasLink(hole.Sender, hole.FirstHeight), e.damage.holes.addHole(hole)
	for _, lost := range e.getLosses().holes {
		e.damage.holes = e.damage.holes.removeHole(lost)
	}
	return isNew
}

func (t *damageTracker) removeHole(hole Hole) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.holes = t.holes.removeHole(hole)
}

func (t *damageTracker) removeLink(sender int, height uint64) {
	t.removeHole(Hole{sender, height, height})
}

func (t *damageTracker) hasHoles() bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return len(t.holes) > 0
}

// ListDamage returns, in ascending order of sender and height, the links that the store should have and is known to lack.
// Damage is found when a read or an index rebuild meets it.
func (s *Store) ListDamage() []Hole {
	var holes holeSet
	for _, each := range append(s.listOlderStores(), s) {
		each.damage.mutex.Lock()
		for _, hole := range each.damage.holes {
			holes = holes.addHole(hole)
		}
		each.damage.mutex.Unlock()
	}
	return holes
}

// GetDamage returns the lowest link of each sender in ListDamage.
func (s *Store) GetDamage() (lowest []Damage) {
	for _, hole := range s.ListDamage() {
		lowest = append(lowest, Damage{Sender: hole.Sender, Height: hole.FirstHeight})
	}
	return slices.CompactFunc(lowest, func(first, second Damage) bool { return first.Sender == second.Sender })
}

// reportLinkDamage lists the link of row for repair, and returns the error for the read that met it.
func (e *environment) reportLinkDamage(row *row, cause error) error {
	if e.isDeclaredLost(row) {
		return errDeclaredLost
	}
	err := fmt.Errorf("%w: link at height %d of %s: %w", ErrDamaged, row.height, e.roster.Members[row.sender].Name, cause)
	if e.addDamage(Hole{row.sender, row.height, row.height}) {
		e.damage.totalCount.Add(1)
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
	return fmt.Errorf("%w: %w", errIndexDamaged, cause)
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
	t.derivedRows.Store(nil)
}
