package history

import (
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/linkorder"
)

// AnchorSearch finds each sender's link at a start point.
type AnchorSearch struct {
	point   *StartPoint
	Anchors []evidence.Delivery
	// isFound is indexed by sender.
	isFound []bool
}

// NewAnchorSearch returns a search that has found nothing.
func NewAnchorSearch(point *StartPoint) *AnchorSearch {
	return &AnchorSearch{point: point, isFound: make([]bool, len(point.Heights))}
}

// ListHeights returns the heights of the next fetch. A sender with nothing to skip has linkorder.SkipSender.
func (s *AnchorSearch) ListHeights() []uint64 {
	heights := make([]uint64, len(s.point.Heights))
	for sender, height := range s.point.Heights {
		if heights[sender] = linkorder.SkipSender; !s.isFound[sender] && height > 0 {
			heights[sender] = height - 1
		}
	}
	return heights
}

// AddReply takes the verified reply to a fetch of ListHeights.
func (s *AnchorSearch) AddReply(reply []evidence.Delivery) {
	for _, link := range reply {
		if sender := link.Ready.Sender; !s.isFound[sender] && link.Ready.Height == s.point.Heights[sender] {
			s.Anchors, s.isFound[sender] = append(s.Anchors, link), true
		}
	}
}
