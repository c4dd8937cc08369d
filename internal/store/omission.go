package store

import "errors"

// An omission is a commit of fetched links that were merged without a sender, whose next link no peer has. That link may
// precede them, so a scan of all senders does not pass the first omission while it may select a missing link.

var errOmission = errors.New("no member has supplied a bulletin of a closed epoch that may precede the next ones")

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
