package store

import (
	"errors"
	"math"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// GapHint names a link that a peer has after those of a fetch that it cannot serve. A faulty peer can name any.
type GapHint struct {
	Sender int
	Height uint64
}

// UnsuppliedError is the failure of a FetchFunc that no peer has served.
type UnsuppliedError struct {
	// Hints has at most one element for each peer that was asked.
	Hints []GapHint
	// Of AskedPeers, DenyingPeers have answered that they can supply no link of the fetch.
	AskedPeers, DenyingPeers []int
	// DeniedSenders are those whose next link a quorum has denied, and for which this or an earlier fetch has asked each reachable peer.
	DeniedSenders []int
}

// ListDeniedSenders returns the DeniedSenders of an UnsuppliedError in fetchError, or nil.
func ListDeniedSenders(fetchError error) []int {
	if unsupplied, ok := errors.AsType[*UnsuppliedError](fetchError); ok {
		return unsupplied.DeniedSenders
	}
	return nil
}

func (*UnsuppliedError) Error() string { return "no peer has supplied the links" }

// FindGapHint returns the first readable link with a certificate after the period file, or the gap, of the first link
// above heights. It returns ErrNotFound if maxAttemptCount reads give none.
func (s *Store) FindGapHint(heights []uint64) (GapHint, error) {
	return readArchive(s, func(a *archive) (GapHint, error) { return a.findGapHint(heights) })
}

func (a *archive) findGapHint(heights []uint64) (GapHint, error) {
	ordinal := uint64(math.MaxUint64)
	for sender, height := range heights {
		if height >= a.getHead(sender).Height {
			continue
		}
		if next, err := a.findRowByHeight(sender, height+1); err == nil {
			ordinal = min(ordinal, next.ordinal)
		}
	}
	if ordinal < a.progress.base.linkCount {
		return readOlder(a, hasOrdinal(ordinal), func(older *archive) (GapHint, error) { return older.findGapHint(heights) })
	} else if a.periodFiles == nil || !a.isRemoved(ordinal) {
		return GapHint{}, ErrNotFound
	}
	file, err := a.periodFiles.FindFile(ordinal)
	if err != nil {
		return GapHint{}, err
	}
	link, err := a.findCertifiedCopy(file.End)
	if err != nil {
		return GapHint{}, err
	}
	return GapHint{Sender: link.Ready.Sender, Height: link.Ready.Height}, nil
}

// findCertifiedCopy returns the first removed link from ordinal on that a period file has with a certificate.
func (a *archive) findCertifiedCopy(ordinal uint64) (evidence.Delivery, error) {
	for attemptCount := 0; attemptCount < maxAttemptCount && a.isRemoved(ordinal); attemptCount++ {
		segment, err := a.periodFiles.ReadSegment(ordinal, func(evidence.Delivery) error { return nil })
		if err != nil {
			file, err := a.periodFiles.FindFile(ordinal)
			if err != nil {
				return evidence.Delivery{}, err
			}
			ordinal = file.End
			continue
		}
		for ; ordinal < segment.End; ordinal++ {
			if link := segment.GetDelivery(ordinal); link.Certificate != nil {
				return link, nil
			}
		}
	}
	return evidence.Delivery{}, ErrNotFound
}

// listHintedOrdinals returns the ordinals of the links that the peers have named in fetchError.
func (r *archiver) listHintedOrdinals(fetchError error) (ordinals []uint64) {
	var unsupplied *UnsuppliedError
	if !errors.As(fetchError, &unsupplied) {
		return nil
	}
	for _, hint := range unsupplied.Hints {
		hinted, err := readOwnArchive(r, func(a *archive) (*row, error) {
			if hint.Height <= a.progress.base.getLength(hint.Sender).Height || hint.Height > a.getHead(hint.Sender).Height {
				return nil, ErrNotFound
			}
			return a.findRowByHeight(hint.Sender, hint.Height)
		})
		if err == nil {
			ordinals = append(ordinals, hinted.ordinal)
		}
	}
	return ordinals
}
