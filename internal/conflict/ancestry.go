package conflict

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// AncestorSearch decides whether a sender's older head is an ancestor of the link above the skipped ones. It follows the predecessor
// digests down from that link, so no supplier can lead it to another branch. It is not safe for concurrent use.
type AncestorSearch struct {
	// start is the predecessor of the link above the skipped ones, and lowest is start or an ancestor of it.
	start, lowest Claim
	// windowSize is the number of links up to lowest that the next fetch requests. It is at least 1.
	windowSize    uint64
	isOtherBranch bool
}

// NewAncestorSearch starts below successor, the link above the skipped ones. It returns previous if that has the same start.
func NewAncestorSearch(previous *AncestorSearch, successor *evidence.Ready) *AncestorSearch {
	start := getPredecessorClaim(successor)
	if previous != nil && previous.start == start {
		return previous
	}
	return &AncestorSearch{start: start, lowest: start, windowSize: start.Height}
}

func getPredecessorClaim(ready *evidence.Ready) Claim {
	return Claim{Sender: ready.Sender, Height: ready.Height - 1, Digest: ready.Predecessor}
}

// IsOtherBranch reports whether the last CompareOlderHead that could read its link has proven that the older head is no ancestor.
func (s *AncestorSearch) IsOtherBranch() bool { return s.isOtherBranch }

// CompareOlderHead takes the height of the older head. It returns the height above which AddLinks needs links, or 0 if it needs none.
func (s *AncestorSearch) CompareOlderHead(olderHeight uint64, chains Chains) (fetchHeight uint64) {
	if olderHeight >= s.lowest.Height {
		digest, isReadable := chains.ReadDigest(s.lowest.Sender, s.lowest.Height)
		if !isReadable {
			return 0
		}
		if s.isOtherBranch = digest != s.lowest.Digest; s.isOtherBranch || olderHeight == s.lowest.Height {
			return 0
		}
		s.lowest = s.start // The links that were fetched above lowest are unproven.
	}
	s.isOtherBranch = false
	if olderHeight == 0 || olderHeight >= s.lowest.Height {
		return 0
	}
	s.windowSize = min(s.windowSize, s.lowest.Height-olderHeight)
	return s.lowest.Height - s.windowSize
}

// AddLinks takes the reply to a fetch above fetchHeight, in ascending order, and reports whether the next fetch differs from that one.
// A reply is bounded in size and starts at its lowest link, so the window halves until a reply reaches its end.
func (s *AncestorSearch) AddLinks(fetchHeight uint64, links []evidence.Delivery) (hasChanged bool) {
	previous := *s
	for _, link := range slices.Backward(links) {
		ready := link.Ready
		if ready.Height > fetchHeight && (Claim{Sender: ready.Sender, Height: ready.Height, Digest: ready.Digest}) == s.lowest {
			s.lowest = getPredecessorClaim(ready)
		}
	}
	if s.lowest != previous.lowest {
		s.windowSize *= 2
	} else {
		s.windowSize = max(1, s.windowSize/2)
	}
	return *s != previous
}
