package store

import "github.com/hillcrest-clearing/quorate/evidence"

// FindStampEnd returns that of the link of sender at height. It needs only the index.
func (s *Store) FindStampEnd(sender int, height uint64) (evidence.Time, error) {
	return readArchive(s, func(a *archive) (evidence.Time, error) {
		if height == 0 || height > a.getHead(sender).Height {
			return 0, ErrNotFound
		}
		found, err := a.findRowByHeight(sender, height)
		if err != nil {
			return 0, err
		} else if found.isLost() {
			return 0, ErrDamaged
		}
		return found.interval.Latest, nil
	})
}
