package node

import (
	"cmp"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// distanceFactor links below a delivered head usually include one that a peer holds with a certificate. Mostly, two do.
	distanceFactor = wire.MaxChainLength
	// After missesPerDistance replies without such a link, a search starts lower. One is no reason, since a
	// faulty peer can omit certificates, and the honest ones may have skipped the lower links themselves.
	missesPerDistance = 8
)

// anchorSearch finds, for each sender with links to skip, a short chain that is proven to be delivered.
// With skipsHeads that is the link at the point, which the last certificate of its reply proves.
type anchorSearch struct {
	point   *startPoint
	anchors []evidence.Delivery
	// missCounts has an element for each sender without a chain: the number of its useless replies.
	missCounts map[int]int
}

func newAnchorSearch(point *startPoint) *anchorSearch {
	search := &anchorSearch{point: point, missCounts: map[int]int{}}
	for sender := range point.heights {
		search.missCounts[sender] = 0
	}
	return search
}

// listHeights returns the heights of the next fetch. A sender with nothing to skip has wire.SkipSender.
func (s *anchorSearch) listHeights() []uint64 {
	heights := make([]uint64, len(s.point.heights))
	for sender, height := range s.point.heights {
		missCount, isNeeded := s.missCounts[sender]
		distance := uint64(1)
		for ; missCount >= missesPerDistance && distance < height; missCount -= missesPerDistance {
			distance *= distanceFactor
		}
		if heights[sender] = wire.SkipSender; isNeeded && s.point.skippedHeights != nil {
			heights[sender] = cmp.Or(s.point.skippedHeights[sender], wire.SkipSender)
		} else if isNeeded && s.point.skipsHeads && height > 0 {
			heights[sender] = height - 1
		} else if isNeeded {
			heights[sender] = cmp.Or(height-min(height, distance+1), wire.SkipSender)
		}
	}
	return heights
}

// resetDistances follows a fetch that no peer could serve.
func (s *anchorSearch) resetDistances() {
	for sender := range s.missCounts {
		s.missCounts[sender] = 0
	}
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
		if s.point.skipsHeads || link.Certificate != nil && isDelivered {
			s.anchors, heights[sender] = append(s.anchors, chains[sender]...), wire.SkipSender
			delete(s.missCounts, sender)
		}
	}
	for sender := range s.missCounts {
		if len(chains[sender]) > 0 {
			s.missCounts[sender]++
		}
	}
}
