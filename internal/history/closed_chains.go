package history

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// closedChain extends one sender's delivered chain towards the head that a closing names. A ready certificate
// does not prove that a link lies on that chain, so such a link waits for a descendant that does.
type closedChain struct {
	// head is the delivered head, and end the retained one.
	head evidence.Head
	end  evidence.Position
	// pending continues from head, and does not pass end.
	pending []evidence.Delivery
}

func (c *closedChain) getTip() evidence.Head {
	if len(c.pending) == 0 {
		return c.head
	}
	return c.pending[len(c.pending)-1].GetHead()
}

// addLink ignores link unless it has the next height. If it contradicts the pending links or the closing, all of them are discarded.
func (c *closedChain) addLink(link evidence.Delivery, stored *store.Store) {
	switch tip, ready := c.getTip(), link.Ready; {
	case ready.Height != stored.SkipHoles(ready.Sender, tip.Height)+1 || ready.Height > c.end.Height:
	case stored.CanFollow(tip, link) && (ready.Height < c.end.Height || ready.Digest == c.end.Digest):
		c.pending = append(c.pending, link)
	default:
		c.pending = nil
	}
}

// takeProvenLinks removes and returns the pending links that lie on the closing's chain: up to its head, or up to
// a link that a quorum has confirmed, explicitly or by a certified link more than one window above it.
// With hasLostTail, a recovery has named c.end, which the closing does not confirm.
func (c *closedChain) takeProvenLinks(roster *evidence.Roster, closing *evidence.Closing, hasLostTail bool) []evidence.Delivery {
	if len(c.pending) == 0 {
		return nil
	}
	if last := &c.pending[len(c.pending)-1]; last.Ready.Height == c.end.Height && !hasLostTail && !roster.IsConfirmed(*last) {
		last.Certificate = closing.Certificate
	}
	links, provenCount, certifiedCount := chain.UnwrapLinks(c.pending), 0, 0
	for index, link := range slices.Backward(c.pending) {
		if link.Certificate == nil {
			continue
		}
		certifiedCount = max(certifiedCount, index+1)
		if link.Ready.Height == c.end.Height || roster.IsConfirmed(link) ||
			!chain.FitsWindow(roster, links[index:certifiedCount]) {
			provenCount = index + 1
			break
		}
	}
	proven := c.pending[:provenCount:provenCount]
	c.pending = slices.Clone(c.pending[provenCount:max(provenCount, certifiedCount)])
	return proven
}

// findLinksToEnd returns the links from c.head to c.end, or nil unless links, which is keyed by digest, has them all.
func (c *closedChain) findLinksToEnd(links map[evidence.Digest]evidence.Delivery) (found []evidence.Delivery) {
	for digest := c.end.Digest; digest != c.head.Digest; {
		link, exists := links[digest]
		if !exists {
			return nil
		}
		found, digest = append(found, link), link.Ready.Predecessor
	}
	slices.Reverse(found)
	return found
}
