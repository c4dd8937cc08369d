package history

import (
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/linkorder"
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
	// starts has the last used sequence before this epoch of each sender that this epoch or an earlier one has.
	starts []uint64
	// end is nil while the epoch is the current one.
	end         atomic.Pointer[partEnd]
	hasOwnChain atomic.Bool
	// progressMutex serializes updateProgress.
	progressMutex sync.Mutex
	// openingTimes maps the digest of an opening entry to the result of findOpeningTime.
	openingTimes sync.Map
	// pending is nil, or has each member's ClosedChain.Pending.
	pending atomic.Pointer[[][]evidence.Delivery]
	// held has the proven links that wait for earlier ones of other senders. It is nil before listChains.
	held      *linkorder.Queue
	heldMutex sync.Mutex
	// verifiedHeads is nil, or the content of verifiedHeadsName. It requires progressMutex.
	verifiedHeads []evidence.Digest
	chainErrors   atomic.Pointer[chainErrors]
	// unprovenChains is nil before RequireChainProofs. Its values are errUnproven or errForked.
	unprovenChains atomic.Pointer[chainErrors]
	// unprovenChainsText is the content of unprovenChainsName. It requires progressMutex.
	unprovenChainsText []byte
	// revision increases after each change of end, chainErrors or unprovenChains.
	revision atomic.Uint64
	logger   *slog.Logger
}

// IsClosed reports whether the group has adopted a successor of p's epoch.
func (p *Part) IsClosed() bool { return p.end.Load() != nil }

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

// ListMissingHeights returns, for each member of a closed part, the height above which it lacks links, or none.
func (p *Part) ListMissingHeights(none uint64) (heights []uint64) {
	p.heldMutex.Lock()
	defer p.heldMutex.Unlock()
	for member, closed := range p.listChains() {
		height := uint64(linkorder.SkipSender)
		if closed.Head.Height < closed.End.Height {
			height = p.Store.SkipHoles(member, closed.GetTip().Height)
		}
		if height = p.held.GetFetchHeight(member, height); height == linkorder.SkipSender {
			height = none
		}
		heights = append(heights, height)
	}
	return heights
}

// StopWaiting lets DeliverLinks continue without senders, of which no peer has the link above ListMissingHeights.
func (p *Part) StopWaiting(senders []int) {
	p.heldMutex.Lock()
	defer p.heldMutex.Unlock()
	p.held.StopWaiting(senders)
}

func (p *Part) updateProgress() {
	p.progressMutex.Lock()
	defer p.progressMutex.Unlock()
	heads, ends := p.Store.GetHeads(), p.GetRetainedHeads()
	failures, hasChains := p.verifyChains(heads), make([]bool, len(heads))
	for member, head := range heads {
		hasChains[member] = head.Height >= ends[member].Height && failures[member] == nil
	}
	if unproven := p.getUnprovenChains(); len(unproven) > 0 {
		p.setUnprovenChains(unproven)
	}
	p.hasOwnChain.Store(p.self == store.NoMember || hasChains[p.self])
	p.Store.SetFinished(!slices.Contains(hasChains, false))
}

// NeedsLinks reports whether a closed part lacks retained links.
func (p *Part) NeedsLinks() bool { return !p.Store.IsFinished() }

// DeliverLinks commits those of certified that it can prove to lie on the chains of a closed part's closing, and returns them.
// It keeps the others for a later call. Each chain of certified ends with a verified certificate.
// No engine may use the store, and calls must not overlap.
func (p *Part) DeliverLinks(certified []evidence.Delivery) ([]evidence.Delivery, error) {
	deliveries, isOmission := p.orderLinks(certified)
	// The ready certificates below a closing's head would hide its release time.
	if !p.Store.CrossesHole(deliveries) { // No confirmation covers a link below a hole.
		releasetime.InheritConfirmations(p.File.Roster, deliveries)
	}
	if len(deliveries) > 0 {
		if err := p.Store.CommitFetchedLinks(deliveries, isOmission); err != nil {
			return nil, err
		}
	}
	p.updateProgress()
	return deliveries, nil
}

// orderLinks adds certified to the links that wait, and removes and returns those that the store takes next.
func (p *Part) orderLinks(certified []evidence.Delivery) (links []evidence.Delivery, isOmission bool) {
	p.heldMutex.Lock()
	defer p.heldMutex.Unlock()
	chains := p.listChains()
	p.held.RecordRandomReply(certified)
	for _, link := range certified {
		if !p.held.IsFull(link.Ready.Sender) {
			chains[link.Ready.Sender].AddLink(link, p.Store)
		}
	}
	pending, closing := make([][]evidence.Delivery, len(chains)), p.end.Load().closing
	for member := range chains {
		hasLostTail := chains[member].End != closing.Heads[member]
		for _, link := range chains[member].TakeProvenLinks(p.File.Roster, closing, hasLostTail) {
			p.held.AddLink(link)
		}
		pending[member] = chains[member].Pending
	}
	p.pending.Store(&pending)
	chains = p.listChains()
	isAwaited := func(member int) bool { return chains[member].Head.Height < chains[member].End.Height }
	links, _ = p.held.TakeLinks(isAwaited, linkorder.NoHorizon)
	return links, p.held.HasDenials()
}

// listHeldHeads returns the ends of the store's chains with the held links. It discards those if a recovery has moved a head or an end.
func (p *Part) listHeldHeads(ends []evidence.Position) []evidence.Head {
	heads := slices.Clone(p.Store.GetHeads())
	for member, head := range heads {
		if p.held == nil {
			p.held = linkorder.NewQueue(len(heads))
		}
		links := p.held.ListLinks(member)
		if len(links) == 0 {
			continue
		}
		if heads[member] = links[len(links)-1].GetHead(); !p.Store.CanFollow(head, links[0]) || heads[member].Height > ends[member].Height {
			p.held = linkorder.NewQueue(len(heads))
			return p.Store.GetHeads()
		}
	}
	return heads
}

// listChains is indexed by member, and requires heldMutex. It omits the pending links that do not continue from the held ones.
func (p *Part) listChains() []linkorder.ClosedChain {
	ends := p.GetRetainedHeads()
	heads, pending := p.listHeldHeads(ends), p.pending.Load()
	chains := make([]linkorder.ClosedChain, len(heads))
	for member, head := range heads {
		chains[member] = linkorder.ClosedChain{Head: head, End: ends[member]}
		if pending != nil && len((*pending)[member]) > 0 && p.Store.CanFollow(head, (*pending)[member][0]) {
			chains[member].Pending = slices.Clone((*pending)[member])
		}
	}
	return chains
}

// DeliverStoredLinks recovers the store of a closed part, and calls DeliverLinks with its locks and the prepared links.
func (p *Part) DeliverStoredLinks() ([]evidence.Delivery, error) {
	state, err := p.Store.Recover()
	if err != nil {
		return nil, err
	}
	locks := removeEchoCertificates(p.File.Roster, slices.Clone(state.Certified))
	found, err := p.collectClosingLinks(slices.Concat(locks, chain.WrapLinks(state.Links)))
	if err != nil {
		return nil, err
	}
	var links []evidence.Delivery
	p.heldMutex.Lock()
	for _, closed := range p.listChains() {
		links = append(links, closed.FindLinksToEnd(found)...)
	}
	p.heldMutex.Unlock()
	p.pending.Store(nil)
	return p.DeliverLinks(append(links, locks...))
}
