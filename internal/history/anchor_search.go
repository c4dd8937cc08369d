package history

import (
	"cmp"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/linkorder"
)

// AnchorSearch finds each sender's link at a start point. For a point with SkippedHeights, whose links
// no peer may have, it finds a short chain above them that is proven to be delivered.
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
		if heights[sender] = linkorder.SkipSender; !s.isFound[sender] && s.point.SkippedHeights != nil {
			heights[sender] = cmp.Or(s.point.SkippedHeights[sender], linkorder.SkipSender)
		} else if !s.isFound[sender] && height > 0 {
			heights[sender] = height - 1
		}
	}
	return heights
}

// AddReply takes the verified reply to a fetch of ListHeights.
func (s *AnchorSearch) AddReply(reply []evidence.Delivery) {
	part, heights := s.point.Part, s.ListHeights()
	chains := make([][]evidence.Delivery, len(heights))
	for _, link := range reply {
		sender, height := link.Ready.Sender, link.Ready.Height
		if heights[sender] == linkorder.SkipSender || height-1-uint64(len(chains[sender])) != heights[sender] {
			continue
		}
		// Above the point, a ready certificate proves no delivery, and a closed epoch has no link.
		chains[sender] = append(chains[sender], link)
		isDelivered := height <= s.point.Heights[sender] || !part.IsClosed() && part.File.Roster.IsConfirmed(link)
		if s.point.SkippedHeights == nil || link.Certificate != nil && isDelivered {
			s.Anchors, heights[sender], s.isFound[sender] = append(s.Anchors, chains[sender]...), linkorder.SkipSender, true
		}
	}
}
