package node

import (
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// anchorSearch finds each sender's link at a start point. For a point with skippedHeights, whose links
// no peer may have, it finds a short chain above them that is proven to be delivered.
type anchorSearch struct {
	point   *startPoint
	anchors []evidence.Delivery
	// heights are those of the next fetch. A sender that needs no further link has wire.SkipSender.
	heights []uint64
}

func newAnchorSearch(point *startPoint) *anchorSearch {
	search := &anchorSearch{point: point, heights: make([]uint64, len(point.heights))}
	for sender, height := range point.heights {
		switch search.heights[sender] = wire.SkipSender; {
		case point.skippedHeights == nil && height > 0:
			search.heights[sender] = height - 1
		case point.skippedHeights != nil && point.skippedHeights[sender] > 0:
			search.heights[sender] = point.skippedHeights[sender]
		}
	}
	return search
}

func (s *anchorSearch) listHeights() []uint64 { return s.heights }

// addReply takes the verified reply to a fetch of s.heights, in which each chain ends with a certificate.
func (s *anchorSearch) addReply(reply []evidence.Delivery) {
	part, chains := s.point.part, make([][]evidence.Delivery, len(s.heights))
	for _, link := range reply {
		sender, height := link.Ready.Sender, link.Ready.Height
		if s.heights[sender] == wire.SkipSender || height-1-uint64(len(chains[sender])) != s.heights[sender] {
			continue
		}
		chains[sender] = append(chains[sender], link)
		// Above the point, a ready certificate proves no delivery, and a closed epoch has no link.
		isDelivered := height <= s.point.heights[sender] || !part.IsClosed() && part.File.Roster.IsConfirmed(link)
		if s.point.skippedHeights == nil || link.Certificate != nil && isDelivered {
			s.anchors, s.heights[sender] = append(s.anchors, chains[sender]...), wire.SkipSender
		}
	}
}
