package store

import (
	"errors"
	"sort"
)

// The fourth release could adopt the files of an own store. Such a store starts with the links of its member, before all others.

// checkOwnPrefixOnce follows the catch-up of an open or a closed epoch.
func (a *archive) checkOwnPrefixOnce() {
	if !a.hasCheckedOwnPrefix.Load() {
		a.hasCheckedOwnPrefix.Store(a.markOwnPrefix() == nil) // Its reads report the damage.
	}
}

// markOwnPrefix raises unsortedEnd above the first links of the store if all are of its member, and another one is late for them.
func (a *archive) markOwnPrefix() (failure error) {
	current := a.getProgress()
	if current.base.linkCount > 0 || a.self == NoMember {
		return nil
	}
	var last *row
	sort.Search(int(min(current.copiedCount, current.heads[a.self].Height)), func(ordinal int) bool {
		found, err := a.readRow(uint64(ordinal))
		if failure = errors.Join(failure, err); err != nil || found.sender != a.self || found.height != found.ordinal+1 {
			return true
		}
		last = found
		return false
	})
	for sender := 0; sender < len(current.heads) && last != nil && last.ordinal >= current.unsortedEnd; sender++ {
		first, err := a.findRowBySequence(sender, a.starts.getSequence(sender)+1)
		if err != nil && !errors.Is(err, ErrNotFound) {
			failure = errors.Join(failure, err)
		} else if err == nil && first.ordinal > last.ordinal && first.interval.Latest < last.interval.Earliest {
			a.mutex.Lock()
			a.progress.unsortedEnd = max(a.progress.unsortedEnd, last.ordinal+1)
			a.mutex.Unlock()
			return nil
		}
	}
	return failure
}
