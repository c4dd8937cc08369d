package store

import (
	"context"
	"errors"
	"math"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// HasUncoveredLink reports whether isMatch holds for a link in the proof chain of a batch or an opening entry that was stamped
// by stampLimit, and lies beyond its sender's element of lengths. It reads no index row before the first link beyond lengths.
func (s *Store) HasUncoveredLink(
	ctx context.Context, lengths []evidence.ChainLength, stampLimit evidence.Time, isMatch func(evidence.Delivery) bool,
) (bool, error) {
	scan := rowScan{Filter: Filter{Range: &evidence.Interval{Earliest: math.MinInt64, Latest: stampLimit}}, after: map[int]uint64{}}
	for sender, length := range lengths {
		scan.after[sender], scan.openingsAfter = length.LastSequence, append(scan.openingsAfter, length.Height)
	}
	reader := s.NewLinkReader()
	var position Cursor
	end, err := readArchive(s, func(a *archive) (_ Cursor, err error) {
		if position, err = a.findUncoveredStart(lengths); err != nil {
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
			if isFound, err := hasMatchInProofChain(ctx, reader, &row, isMatch); err != nil || isFound {
				return isFound, err
			}
		}
	}
	return false, err
}

// hasMatchInProofChain reports whether isMatch holds for the link of first or a descendant up to the next certificate.
func hasMatchInProofChain(ctx context.Context, reader *LinkReader, first *row, isMatch func(evidence.Delivery) bool) (bool, error) {
	for height := first.height; ; height++ {
		link, err := reader.ReadLink(ctx, first.sender, height)
		if err != nil || isMatch(link) {
			return err == nil, err
		} else if link.Certificate != nil {
			return false, nil
		}
	}
}

// findUncoveredStart returns the position before the first link beyond its sender's element of lengths, or the end.
// The height and the sequence name different links if lengths is of a history that a restore has lost.
func (a *archive) findUncoveredStart(lengths []evidence.ChainLength) (Cursor, error) {
	ordinal := a.getLinkCount()
	includeRow := func(found *row, err error) error {
		if err == nil {
			ordinal = min(ordinal, found.ordinal)
		} else if !errors.Is(err, ErrNotFound) {
			return err
		}
		return nil
	}
	for sender, length := range lengths {
		err := includeRow(a.findRowBySequence(sender, length.LastSequence+1))
		if err == nil && length.Height < a.getHead(sender).Height {
			err = includeRow(a.findRowByHeight(sender, length.Height+1))
		}
		if err != nil {
			return Cursor{}, err
		}
	}
	return a.findCursor(ordinal)
}
