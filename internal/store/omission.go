package store

import (
	"errors"
	"math"
)

// An omission is a commit of fetched links that were merged without a sender, whose next link no peer has. That link may
// precede them, so a scan of all senders does not pass the first omission while it may select a missing link.

var errOmission = errors.New("the node lacks a bulletin that may precede the next ones")

// markOmission records that the next commit is an omission.
func (p *progress) markOmission() (isChanged bool) {
	if isChanged = p.linkCount < p.getOmissionOrdinal(); isChanged {
		p.omissionNumber = p.linkCount + 1
	}
	return isChanged
}

// getOmissionOrdinal returns the ordinal of the first link of the first omission, or math.MaxUint64.
func (p *progress) getOmissionOrdinal() uint64 { return p.omissionNumber - 1 }

// limitToOmission returns end, or a's first omission if that is lower. The caller has read end before the call.
func (a *archive) limitToOmission(end uint64) uint64 {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	return min(end, a.progress.getOmissionOrdinal())
}

// EndCatchUp ends the wait after an omission or an upgrade, once an open epoch's store has all links that the group has delivered.
func (s *Store) EndCatchUp() error {
	isPending, err := readArchive(s, func(a *archive) (bool, error) {
		a.checkOwnPrefixOnce()
		return a.limitToOmission(math.MaxUint64) < math.MaxUint64 || a.isCatchUpPending(), nil
	})
	if err != nil || !isPending {
		return err
	}
	return s.updateProgress(func(p *progress) bool {
		p.isCatchUpPending, p.omissionNumber = false, 0
		return true
	})
}

func (a *archive) isCatchUpPending() bool {
	a.mutex.RLock()
	defer a.mutex.RUnlock()
	return a.progress.isCatchUpPending
}

// mustAwaitCatchUp reports whether a stream of all senders waits before ordinal, since a peer may supply a link that precedes it.
func (a *archive) mustAwaitCatchUp(ordinal uint64) bool {
	return a.isCatchUpPending() && ordinal < a.getUnsortedEnd()
}
