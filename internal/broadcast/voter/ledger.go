package voter

import (
	"cmp"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/pool"
)

// Listener learns of each link, in chain order for each sender. It must not call the Ledger.
type Listener interface {
	HandleCertified(link *evidence.Link)
	HandleDelivered(link *evidence.Link)
}

// Ledger applies certificates. A ready certificate may have a single holder, so it only certifies a link. The link is
// delivered once a quorum confirms that it holds it: in one block, or by its votes on a link more than one window above.
type Ledger struct {
	state    *State
	listener Listener
	// unconfirmed indexes the certified, undelivered links by confirmation digest.
	unconfirmed map[evidence.Digest]*evidence.Ready
	// requestLoad asks for the offloaded locks of a sender, and for a call of CertifyHeldChains with them.
	requestLoad func(sender int)
	isHolding   bool
	longRuns
}

// NewLedger returns a Ledger whose chains continue with certified, the stored links above the delivered heads.
func NewLedger(state *State, certified []evidence.Delivery, listener Listener, requestLoad func(sender int)) *Ledger {
	ledger := &Ledger{state: state, listener: listener, unconfirmed: map[evidence.Digest]*evidence.Ready{}, requestLoad: requestLoad}
	ledger.refusedPeers = map[int]bool{}
	for _, link := range certified {
		if stream := state.streams[link.Ready.Sender]; link.Extends(stream.head) {
			ledger.advanceHead(stream, link)
		}
	}
	return ledger
}

// HandleCertificate applies a verified certificate to the links and candidates that it certifies.
// It reports whether it has certified a link that now awaits its confirmation.
func (l *Ledger) HandleCertificate(certificate *evidence.Certificate, class pool.Class) (isConfirmationDue bool) {
	state := l.state
	for index, digest := range certificate.Entries {
		confirmed, pooled := l.unconfirmed[digest], state.pool.FindCandidate(digest)
		if confirmed == nil && pooled == nil || !state.member.Roster.CertifiesIndex(certificate, index) {
			continue
		}
		if confirmed != nil {
			l.confirmLink(state.streams[confirmed.Sender], confirmed.Digest, certificate)
			continue
		}
		state.pool.AddCertificate(pooled, certificate, class)
		if ready, isReady := pooled.Entry.(*evidence.Ready); isReady {
			l.CertifyHeldChains(ready.Sender)
			isConfirmationDue = isConfirmationDue || state.streams[ready.Sender].findCertified(digest) >= 0
		}
	}
	return isConfirmationDue
}

// AbsorbLinks applies the certificates of verified links, and pools the others. It reports whether a link was certified or
// delivered. A member that catches up has full pools, so it searches each once, and not once for each link.
func (l *Ledger) AbsorbLinks(supplied []evidence.Delivery) (hasAdvanced bool) {
	var advanced []int
	// runs has, by sender, the supplied links that continue from the head. A peer may store more of them without a
	// certificate than the pool or a window holds.
	runs := map[int][]*evidence.Link{}
	l.hasRefusedRun = false
	for _, link := range supplied {
		stream := l.state.streams[link.Ready.Sender]
		if link.Ready.Height > stream.head.Height && l.state.held.IsFull(stream.sender) {
			continue
		}
		run := runs[stream.sender]
		if delete(runs, stream.sender); link.Extends(chain.ComputeHead(stream.head, run)) {
			if run = append(run, link.Link); link.Certificate == nil || l.admitsRun(run, link) {
				runs[stream.sender] = run
			} else {
				l.hasRefusedRun = true
			}
		}
		if link.Ready.Height <= stream.head.Height && l.state.member.Roster.IsConfirmed(link) {
			hasAdvanced = l.confirmLink(stream, link.Ready.Digest, link.Certificate) || hasAdvanced
		} else if links := l.absorbLink(stream, link, runs[stream.sender]); len(links) > 0 {
			delete(runs, stream.sender)
			l.certifyChain(stream, links, link.Certificate)
			if !slices.Contains(advanced, stream.sender) {
				advanced = append(advanced, stream.sender)
			}
		}
	}
	for _, sender := range advanced {
		l.state.pool.RemoveObsolete(sender, l.state.GetHead(sender))
		l.CertifyHeldChains(sender)
	}
	return hasAdvanced || len(advanced) > 0
}

// absorbLink returns the chain from stream's head that link's certificate certifies, or nil if it is not in memory.
// run is the supplied chain from the head to link, or nil.
func (l *Ledger) absorbLink(stream *stream, link evidence.Delivery, run []*evidence.Link) []*evidence.Link {
	if link.Certificate != nil && run != nil {
		l.state.Equivocations.compareEntry(link.Subject)
		l.state.Equivocations.compareEntry(link.Ready)
		return run
	}
	ready := l.state.AddLink(link.Link)
	if ready == nil || link.Certificate == nil {
		return nil
	}
	l.state.pool.AddCertificate(ready, link.Certificate, pool.OtherClass)
	links, _ := l.state.FindChain(stream.sender, link.Ready.Digest)
	if hasStrippedLink(links) {
		l.requestLoad(stream.sender)
		return nil
	}
	return links
}

// CertifyHeldChains certifies every held chain of sender whose last ready entry has a certificate in the pool.
func (l *Ledger) CertifyHeldChains(sender int) {
	for stream := l.state.streams[sender]; !l.state.held.IsFull(sender); {
		links, certificate := l.findCertifiedChain(stream)
		if links == nil {
			return
		}
		if hasStrippedLink(links) {
			l.requestLoad(sender)
			return
		}
		l.certifyChain(stream, links, certificate)
		l.state.pool.RemoveObsolete(sender, stream.head)
	}
}

// findCertifiedChain returns the chain to stream's lowest ready entry that has one and a certificate.
func (l *Ledger) findCertifiedChain(stream *stream) ([]*evidence.Link, *evidence.Certificate) {
	candidates := l.state.pool.ListCandidates(stream.sender)
	isSuccessor := func(pooled *pool.Candidate) bool {
		ready, isReady := pooled.Entry.(*evidence.Ready)
		return isReady && ready.Height == stream.head.Height+1
	}
	if len(stream.links) == 0 && !slices.ContainsFunc(candidates, isSuccessor) {
		// Otherwise each certified entry above a gap would cause a walk down to that gap.
		return nil, nil
	}
	var certified []*evidence.Ready
	for _, pooled := range candidates {
		ready, isReady := pooled.Entry.(*evidence.Ready)
		if isReady && pooled.GetCertificate() != nil && ready.Height <= stream.head.Height+chain.MaxLength {
			certified = append(certified, ready)
		}
	}
	slices.SortStableFunc(certified, func(a, b *evidence.Ready) int { return cmp.Compare(a.Height, b.Height) })
	// Certified entries lie on one chain, and no descendant of unheld has a held chain. So each link is visited once.
	var unheld *evidence.Ready
	for _, ready := range certified {
		if links, isHeld := l.state.findChainWithout(stream.sender, ready.Digest, unheld); !isHeld {
			unheld = ready
		} else if len(links) > 0 {
			return links, l.state.pool.FindCandidate(ready.Digest).GetCertificate()
		}
	}
	return nil, nil
}

func (l *Ledger) advanceHead(stream *stream, link evidence.Delivery) {
	stream.advanceHead(link)
	stream.progressAt = l.state.member.Now.Counter
	l.unconfirmed[l.state.member.Roster.ComputeConfirmationDigest(link.Ready.Digest)] = link.Ready
}

// certifyChain certifies links with the ready or confirmation certificate of the last one.
func (l *Ledger) certifyChain(stream *stream, links []*evidence.Link, certificate *evidence.Certificate) {
	roster, certified := l.state.member.Roster, chain.WrapLinks(links)
	certified[len(links)-1].Certificate = certificate
	for _, link := range certified {
		l.advanceHead(stream, link)
		l.listener.HandleCertified(link.Link)
	}
	isConfirmed := roster.IsConfirmed(certified[len(links)-1])
	if !isConfirmed || l.isHolding {
		for _, link := range certified {
			write := l.state.writes.EditWrite(chain.GetPayloadSize(link.Subject), link.Echo, link.Certificate)
			write.Certified = append(write.Certified, link)
		}
	}
	if isConfirmed {
		l.confirmLink(stream, stream.head.Digest, certificate)
		return
	}
	// A voter accepts a ready entry only within one window of its own certified head.
	confirmedCount, undelivered := 0, chain.UnwrapLinks(stream.certified)
	for index := 0; !chain.FitsWindow(roster, undelivered[index:]); index++ {
		if stream.certified[index].Certificate != nil {
			confirmedCount = index + 1
		}
	}
	l.deliverLinks(stream, confirmedCount)
}

// confirmLink applies the confirmation certificate of the ready entry with digest, and reports whether that link awaited it.
func (l *Ledger) confirmLink(stream *stream, digest evidence.Digest, certificate *evidence.Certificate) bool {
	index := stream.findCertified(digest)
	if index < 0 {
		return false
	}
	// One window bounds the size of a proof, and of the shortest reply to a fetch.
	if chain.FitsWindow(l.state.member.Roster, chain.UnwrapLinks(stream.certified[:index+1])) {
		for ancestor := range index {
			stream.certified[ancestor].Certificate = nil
		}
	}
	stream.certified[index].Certificate = certificate
	l.deliverLinks(stream, index+1)
	return true
}

// deliverLinks delivers the first count certified links of stream.
func (l *Ledger) deliverLinks(stream *stream, count int) {
	for _, link := range stream.certified[:count] {
		delete(l.unconfirmed, l.state.member.Roster.ComputeConfirmationDigest(link.Ready.Digest))
		l.deliverOrHold(link)
	}
	stream.certified = slices.Delete(stream.certified, 0, count)
}
