package history

import (
	"slices"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/releasetime"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// Part is one epoch of a History.
type Part struct {
	File      *evidence.RosterFile
	Store     *store.Store
	Directory string

	// self is the owner's member index, or store.NoMember.
	self int
	// senders maps a member index to a sender index.
	senders []int
	// starts has the last sequence in earlier epochs of each sender that this epoch or an earlier one has.
	starts []uint64
	// closing is nil while the epoch is the current one.
	closing     atomic.Pointer[evidence.Closing]
	hasOwnChain atomic.Bool
}

// IsClosed reports whether the group has adopted a successor of p's epoch.
func (p *Part) IsClosed() bool { return p.closing.Load() != nil }

// HasOwnChain reports whether p is closed and its store has all links of the owner.
func (p *Part) HasOwnChain() bool { return p.hasOwnChain.Load() }

// GetSender returns the sender index of the member at index member of p's roster.
func (p *Part) GetSender(member int) int { return p.senders[member] }

// GetStartSequence returns sender's last sequence in earlier epochs.
func (p *Part) GetStartSequence(sender int) uint64 {
	if sender >= len(p.starts) {
		return 0
	}
	return p.starts[sender]
}

// FindMember returns sender's index in p's roster, or -1.
func (p *Part) FindMember(sender int) int {
	if sender < len(p.senders) && p.senders[sender] == sender {
		return sender
	}
	return slices.Index(p.senders, sender)
}

// ListMissingHeights returns, for each member of a closed part, the height above which its store lacks links, or none.
func (p *Part) ListMissingHeights(none uint64) (heights []uint64) {
	ends := p.closing.Load().Heads
	for member, head := range p.Store.GetHeads() {
		if heights = append(heights, none); head.Height < ends[member].Height {
			heights[member] = head.Height
		}
	}
	return heights
}

func (p *Part) updateProgress() {
	heads, ends := p.Store.GetHeads(), p.closing.Load().Heads
	hasChain := func(head evidence.Head, end evidence.Position) bool { return head.Height >= end.Height }
	p.hasOwnChain.Store(p.self == store.NoMember || hasChain(heads[p.self], ends[p.self]))
	if slices.EqualFunc(heads, ends, hasChain) {
		p.Store.Finish()
	}
}

// DeliverLinks commits those of certified that continue a chain of a closed part within its closing, and returns them.
// Each chain of certified ends with a verified certificate. No engine may use the store, and calls must not overlap.
func (p *Part) DeliverLinks(certified []evidence.Delivery) ([]evidence.Delivery, error) {
	closing, heads := p.closing.Load(), p.Store.GetHeads()
	var deliveries []evidence.Delivery
	certifiedHeights := make([]uint64, len(heads))
	for _, link := range certified {
		member, height := link.Ready.Sender, link.Ready.Height
		end := closing.Heads[member]
		if !link.Extends(heads[member]) || height > end.Height || height == end.Height && link.Ready.Digest != end.Digest {
			continue
		}
		if height == end.Height && !p.File.Roster.IsConfirmed(link) {
			link.Certificate = closing.Certificate
		}
		if link.Certificate != nil {
			certifiedHeights[member] = height
		}
		heads[member], deliveries = link.GetHead(), append(deliveries, link)
	}
	deliveries = slices.DeleteFunc(deliveries, func(link evidence.Delivery) bool {
		return link.Ready.Height > certifiedHeights[link.Ready.Sender]
	})
	// The ready certificates below a closing's head would hide its release time.
	releasetime.InheritConfirmations(p.File.Roster, deliveries)
	if len(deliveries) > 0 {
		// The closing has ended the epoch's locks, so a snapshot has none.
		if err := p.Store.Commit([]store.Write{{Deliveries: deliveries, IsSnapshot: p.Store.NeedsSnapshot()}}); err != nil {
			return nil, err
		}
	}
	p.updateProgress()
	return deliveries, nil
}

// DeliverStoredLinks recovers the store of a closed part, and calls DeliverLinks with its certified links.
func (p *Part) DeliverStoredLinks() ([]evidence.Delivery, error) {
	state, err := p.Store.Recover()
	if err != nil {
		return nil, err
	}
	return p.DeliverLinks(state.Certified)
}
