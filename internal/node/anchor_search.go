package node

import (
	"cmp"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// anchorSearch finds each sender's link at a start point. For a point with skippedHeights, whose links
// no peer may have, it finds a short chain above them that is proven to be delivered.
type anchorSearch struct {
	point   *startPoint
	anchors []evidence.Delivery
	// isFound is indexed by sender.
	isFound []bool
}

func newAnchorSearch(point *startPoint) *anchorSearch {
	return &anchorSearch{point: point, isFound: make([]bool, len(point.heights))}
}

// listHeights returns the heights of the next fetch. A sender with nothing to skip has wire.SkipSender.
func (s *anchorSearch) listHeights() []uint64 {
	heights := make([]uint64, len(s.point.heights))
	for sender, height := range s.point.heights {
		if heights[sender] = wire.SkipSender; !s.isFound[sender] && s.point.skippedHeights != nil {
			heights[sender] = cmp.Or(s.point.skippedHeights[sender], wire.SkipSender)
		} else if !s.isFound[sender] && height > 0 {
			heights[sender] = height - 1
		}
	}
	return heights
}

// addReply takes the verified reply to a fetch of listHeights.
func (s *anchorSearch) addReply(reply []evidence.Delivery) {
	part, heights := s.point.part, s.listHeights()
	chains := make([][]evidence.Delivery, len(heights))
	for _, link := range reply {
		sender, height := link.Ready.Sender, link.Ready.Height
		if heights[sender] == wire.SkipSender || height-1-uint64(len(chains[sender])) != heights[sender] {
			continue
		}
		// Above the point, a ready certificate proves no delivery, and a closed epoch has no link.
		chains[sender] = append(chains[sender], link)
		isDelivered := height <= s.point.heights[sender] || !part.IsClosed() && part.File.Roster.IsConfirmed(link)
		if s.point.skippedHeights == nil || link.Certificate != nil && isDelivered {
			s.anchors, heights[sender], s.isFound[sender] = append(s.anchors, chains[sender]...), wire.SkipSender, true
		}
	}
}
