package clock

import (
	"slices"
	"time"
)

// windowSlotCount is the number of slots in MaxRoundAge. It bounds the size of a window, whatever a peer sends.
const windowSlotCount = 12

// window is an intersection of estimates from which each can be removed when it expires, so
// that a lie does not outlast its repair. Estimates that expire in the same slot share an entry.
type window struct {
	entries []windowEntry
}

type windowEntry struct {
	Estimate
	expiresAt time.Duration
}

// addEstimate adds estimate until the counter value expiresAt, which is at most a constant after now.
func (w *window) addEstimate(estimate Estimate, expiresAt, now time.Duration, config *Config) {
	w.entries = slices.DeleteFunc(w.entries, func(entry windowEntry) bool { return entry.expiresAt < now })
	if expiresAt < now {
		return
	}
	slotLength := config.MaxRoundAge / windowSlotCount
	index := slices.IndexFunc(w.entries, func(entry windowEntry) bool { return entry.expiresAt/slotLength == expiresAt/slotLength })
	if index >= 0 {
		if merged, isConsistent := w.entries[index].intersectEstimate(estimate, now, config.Drift); isConsistent {
			estimate, expiresAt = merged, min(expiresAt, w.entries[index].expiresAt)
		}
		w.entries = slices.Delete(w.entries, index, index+1)
	}
	w.entries = append(w.entries, windowEntry{Estimate: estimate, expiresAt: expiresAt})
}

// computeIntersection intersects the estimates that are valid until the counter value validUntil.
// An estimate replaces the earlier ones if it contradicts them. The result is false if there is none.
func (w *window) computeIntersection(validUntil, now time.Duration, drift Drift) (result Estimate, hasResult bool) {
	for _, entry := range w.entries {
		switch {
		case entry.expiresAt < validUntil:
		case hasResult:
			result, _ = result.intersectEstimate(entry.Estimate, now, drift)
		default:
			result, hasResult = entry.Estimate, true
		}
	}
	return result, hasResult
}

// findContradictions reports whether an estimate that is valid at now is ahead of an earlier one, and whether one is behind.
func (w *window) findContradictions(now time.Duration, drift Drift) (hasAhead, hasBehind bool) {
	var earlier envelope
	for _, entry := range w.entries {
		if entry.expiresAt < now {
			continue
		}
		if earlier.isSet() {
			expected, actual := earlier.getEstimate().Project(entry.EarliestAt, drift), entry.Project(entry.EarliestAt, drift)
			hasAhead, hasBehind = hasAhead || actual.Earliest > expected.Latest, hasBehind || actual.Latest < expected.Earliest
		}
		earlier = earlier.addEstimate(entry.Estimate, entry.EarliestAt, drift)
	}
	return hasAhead, hasBehind
}
