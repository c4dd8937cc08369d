package history

import (
	"log/slog"
	"slices"
	"sync"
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
	// starts has the last used sequence before this epoch of each sender that this epoch or an earlier one has.
	starts []uint64
	// end is nil while the epoch is the current one.
	end         atomic.Pointer[partEnd]
	hasOwnChain atomic.Bool
	// progressMutex serializes updateProgress.
	progressMutex sync.Mutex
	// openingTimes maps the digest of an opening entry to the result of findOpeningTime.
	openingTimes sync.Map
	// pending is nil, or has each member's closedChain.pending.
	pending atomic.Pointer[[][]evidence.Delivery]
	// exclusions is keyed by the name of the sender.
	exclusions atomic.Pointer[map[string]exclusion]
	logger     *slog.Logger
	// inherited is nil except in epoch 1.
	inherited *InheritedLocks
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
	for member, closed := range p.listChains() {
		if heights = append(heights, none); closed.head.Height < closed.end.Height {
			heights[member] = closed.getTip().Height
		}
	}
	return heights
}

func (p *Part) updateProgress() {
	p.progressMutex.Lock()
	defer p.progressMutex.Unlock()
	heads, ends := p.Store.GetHeads(), p.GetRetainedHeads()
	exclusions, hasChains := p.updateExclusions(heads), make([]bool, len(heads))
	for member, head := range heads {
		isForked := exclusions[p.File.Roster.Members[member].Name].isForked
		hasChains[member] = head.Height >= ends[member].Height && !isForked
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
	chains := p.listChains()
	for _, link := range certified {
		chains[link.Ready.Sender].addLink(link)
	}
	var deliveries []evidence.Delivery
	pending := make([][]evidence.Delivery, len(chains))
	closing := p.end.Load().closing
	for member := range chains {
		hasLostTail := chains[member].end != closing.Heads[member]
		deliveries = append(deliveries, chains[member].takeProvenLinks(p.File.Roster, closing, hasLostTail)...)
		pending[member] = chains[member].pending
	}
	p.pending.Store(&pending)
	sortByOrder(deliveries, certified)
	deliveries = releasetime.JoinRuns(deliveries)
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

// sortByOrder gives links the order of supplied, whose supplier has delivered them in that order. Links of earlier calls come first.
func sortByOrder(links, supplied []evidence.Delivery) {
	ranks := make(map[*evidence.Link]int, len(supplied))
	for index, link := range supplied {
		ranks[link.Link] = index + 1
	}
	slices.SortStableFunc(links, func(a, b evidence.Delivery) int { return ranks[a.Link] - ranks[b.Link] })
}

// listChains is indexed by member. It omits the pending links that do not continue from the store's head.
func (p *Part) listChains() []closedChain {
	ends, heads, pending := p.GetRetainedHeads(), p.Store.GetHeads(), p.pending.Load()
	chains := make([]closedChain, len(heads))
	for member, head := range heads {
		chains[member] = closedChain{head: head, end: ends[member]}
		if pending != nil && len((*pending)[member]) > 0 && (*pending)[member][0].Extends(head) {
			chains[member].pending = slices.Clone((*pending)[member])
		}
	}
	return chains
}

// DeliverStoredLinks recovers the store of a closed part, and calls DeliverLinks with its certified links and inherited locks.
func (p *Part) DeliverStoredLinks() ([]evidence.Delivery, error) {
	state, err := p.Store.Recover()
	if err != nil {
		return nil, err
	}
	if p.inherited == nil {
		return p.DeliverLinks(state.Certified)
	}
	var links []evidence.Delivery
	stored := indexLinks(slices.Concat(p.inherited.listLinks(), state.Certified))
	for _, closed := range p.listChains() {
		links = append(links, closed.findLinksToEnd(stored)...)
	}
	p.pending.Store(nil)
	return p.DeliverLinks(append(links, state.Certified...))
}
