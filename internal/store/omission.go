package store

import "errors"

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

// BeginCatchUp precedes StartAt, whose anchors and skipped links may follow links above the anchors. It makes the first link an omission.
func (s *Store) BeginCatchUp() error { return s.updateProgress((*progress).markOmission) }

// EndCatchUp undoes any BeginCatchUp of an open epoch's store, once that has all links that the group has delivered.
func (s *Store) EndCatchUp() error {
	if limit, err := readArchive(s, func(a *archive) (uint64, error) { return a.limitToOmission(1), nil }); err != nil || limit > 0 {
		return err
	}
	return s.updateProgress(func(p *progress) bool {
		p.omissionNumber = 0
		return true
	})
}
