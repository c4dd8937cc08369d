package linkorder

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	chainrules "github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
)

// Holes describes the heights that a chain omits.
type Holes interface {
	// SkipHoles returns the height above which a chain of sender that ends at height continues.
	SkipHoles(sender int, height uint64) uint64
	// CanFollow reports whether link extends head, or is the first link above a hole that SkipHoles passes.
	CanFollow(head evidence.Head, link evidence.Delivery) bool
}

// ClosedChain extends one sender's delivered chain towards the head that a closing names. A ready certificate
// does not prove that a link lies on that chain, so such a link waits for a descendant that does.
type ClosedChain struct {
	// Head is the delivered head, and End the retained one.
	Head evidence.Head
	End  evidence.Position
	// Pending continues from Head, and does not pass End.
	Pending []evidence.Delivery
}

// GetTip returns the end of Pending, or else Head.
func (c *ClosedChain) GetTip() evidence.Head {
	if len(c.Pending) == 0 {
		return c.Head
	}
	return c.Pending[len(c.Pending)-1].GetHead()
}

// AddLink ignores link unless it has the next height. If it contradicts the pending links or the closing, all of them are discarded.
func (c *ClosedChain) AddLink(link evidence.Delivery, holes Holes) {
	switch tip, ready := c.GetTip(), link.Ready; {
	case ready.Height != holes.SkipHoles(ready.Sender, tip.Height)+1 || ready.Height > c.End.Height:
	case holes.CanFollow(tip, link) && (ready.Height < c.End.Height || ready.Digest == c.End.Digest):
		c.Pending = append(c.Pending, link)
	default:
		c.Pending = nil
	}
}

// TakeProvenLinks removes and returns the pending links that lie on the closing's chain: up to its head, or up to
// a link that a quorum has confirmed, explicitly or by a certified link more than one window above it.
// With hasLostTail, a recovery has named c.End, which the closing does not confirm.
func (c *ClosedChain) TakeProvenLinks(roster *evidence.Roster, closing *evidence.Closing, hasLostTail bool) []evidence.Delivery {
	if len(c.Pending) == 0 {
		return nil
	}
	if last := &c.Pending[len(c.Pending)-1]; last.Ready.Height == c.End.Height && !hasLostTail && !roster.IsConfirmed(*last) {
		last.Certificate = closing.Certificate
	}
	links, provenCount, certifiedCount := chainrules.UnwrapLinks(c.Pending), 0, 0
	for index, link := range slices.Backward(c.Pending) {
		if link.Certificate == nil {
			continue
		}
		certifiedCount = max(certifiedCount, index+1)
		if link.Ready.Height == c.End.Height || roster.IsConfirmed(link) ||
			!chainrules.FitsWindow(roster, links[index:certifiedCount]) {
			provenCount = index + 1
			break
		}
	}
	proven := c.Pending[:provenCount:provenCount]
	c.Pending = slices.Clone(c.Pending[provenCount:max(provenCount, certifiedCount)])
	return proven
}

// FindLinksToEnd returns the links from c.Head to c.End, or nil unless links, which is keyed by digest, has them all.
func (c *ClosedChain) FindLinksToEnd(links map[evidence.Digest]evidence.Delivery) (found []evidence.Delivery) {
	for digest := c.End.Digest; digest != c.Head.Digest; {
		link, exists := links[digest]
		if !exists {
			return nil
		}
		found, digest = append(found, link), link.Ready.Predecessor
	}
	slices.Reverse(found)
	return found
}
