package store

import (
	"context"
	"errors"
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// HasUncoveredLink reports whether isMatch holds for a link in the proof chain of a batch that was stamped by stampLimit,
// and has a sequence above its sender's element of lastSequences. It reads no index row before the first such sequence.
func (s *Store) HasUncoveredLink(
	ctx context.Context, lastSequences []uint64, stampLimit evidence.Time, isMatch func(evidence.Delivery) bool,
) (bool, error) {
	scan := rowScan{Filter: Filter{Range: &evidence.Interval{Earliest: math.MinInt64, Latest: stampLimit}}, after: map[int]uint64{}}
	for sender, sequence := range lastSequences {
		scan.after[sender] = sequence
	}
	var position Cursor
	end, err := readArchive(s, func(a *archive) (_ Cursor, err error) {
		if position, err = a.findUncoveredStart(lastSequences); err != nil {
			return Cursor{}, err
		}
		return a.findCursor(a.getLinkCount())
	})
	for err == nil && position.linkCount < end.linkCount {
		if err := acquireSlice(ctx); err != nil {
			return false, err
		}
		var rows []row
		rows, err = readArchive(s, func(a *archive) ([]row, error) { return scan.findCompleteRows(a, &position, end) })
		for _, row := range rows {
			if row.interval.Latest > stampLimit {
				continue
			}
			if chain, err := s.GetProofChain(row.sender, row.firstSequence); err != nil || slices.ContainsFunc(chain, isMatch) {
				return err == nil, err
			}
		}
	}
	return false, err
}

// findUncoveredStart returns the position before the first link with a sequence above its sender's element of lastSequences, or the end.
func (a *archive) findUncoveredStart(lastSequences []uint64) (Cursor, error) {
	ordinal := a.getLinkCount()
	for sender, sequence := range lastSequences {
		if found, err := a.findRowBySequence(sender, sequence+1); err == nil {
			ordinal = min(ordinal, found.ordinal)
		} else if !errors.Is(err, ErrNotFound) {
			return Cursor{}, err
		}
	}
	return a.findCursor(ordinal)
}
