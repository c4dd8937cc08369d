package broadcast

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// reopen is what a sender has learned about entries that its key signed before this
// start, or that another process signs with it.
type reopen struct {
	// highestIncarnation is the highest number on an opening entry of this member.
	highestIncarnation uint64
	// highestChain ends with the highest lock that a peer reported since the last opening entry.
	highestChain []*evidence.Link
	// isRequired is true if a reported promise or lock blocks the current incarnation.
	isRequired bool
	// openedAt is when this process last signed an opening entry, or started.
	openedAt time.Duration
}

// maintainIncarnation opens a new incarnation if there is none or the current one
// cannot proceed. It reports whether there is nothing further to retry now.
func (e *Engine) maintainIncarnation() bool {
	sender := &e.sender
	if sender.opening != nil && !sender.reopen.isRequired && !e.hasExpiredBatch() {
		return false
	}
	if !e.IsFenced() {
		e.openIncarnation()
	}
	return true
}

// hasExpiredBatch reports whether a batch without an echo certificate is too old for a valid stamp.
func (e *Engine) hasExpiredBatch() bool {
	for _, proposal := range e.sender.proposals {
		if batch, isBatch := proposal.subject.(*evidence.Batch); isBatch && proposal.echo == nil {
			return e.now.Time.Latest >= batch.MinAccepted.Add(e.roster.Limits.MaxStampWidth)
		}
	}
	return false
}

// abandonIncarnation stops signing under the current opening entry. The outcome of its
// batches is known once the next opening entry is delivered.
func (e *Engine) abandonIncarnation() {
	sender := &e.sender
	for _, proposal := range sender.proposals {
		if batch, isBatch := proposal.subject.(*evidence.Batch); isBatch {
			sender.orphans = append(sender.orphans, batch)
		}
	}
	sender.opening = nil
	sender.isOpen = false
	sender.proposals = nil
	sender.chain = nil
}

// openIncarnation signs an opening entry above all known ones that continues from the highest known link.
func (e *Engine) openIncarnation() {
	sender, stream := &e.sender, e.streams[e.self]
	var chain []*evidence.Link
	for _, known := range [][]*evidence.Link{stream.getHighestChain(), sender.reopen.highestChain, sender.chain} {
		chain = e.selectHigherChain(chain, known)
	}
	// Recovery needs one free height in the window. Each undelivered opening link doubles the wait, so the last is never used.
	openingCount := 0
	for _, link := range slices.Concat(unwrapLinks(stream.certified), chain) {
		if link.GetOpening() != nil {
			openingCount++
		}
	}
	if e.now.Counter < sender.reopen.openedAt+2*openingInterval<<min(max(0, openingCount-1), 32) {
		return
	}
	e.abandonIncarnation()
	head := stream.getChainHead(chain)
	incarnation := max(sender.reopen.highestIncarnation, stream.promise, head.Incarnation) + 1
	sender.reopen = reopen{highestIncarnation: incarnation, openedAt: e.now.Counter}
	if incarnation > evidence.MaxSequence {
		return
	}
	e.counters.Openings++
	sender.opening = &evidence.Opening{
		Header:      evidence.Header{Sender: e.self, Incarnation: incarnation},
		Nonce:       e.generateOpeningNonce(),
		Predecessor: head.Position,
	}
	sender.chain = chain
	sender.nextSequence = head.LastSequence + 1
	sender.retry = retry{}
	e.supplyChain(chain)
	e.startProposal(sender.opening)
}

// selectHigherChain returns the undelivered part of other if it continues from this
// member's head and ends higher than chain. Otherwise it returns chain.
func (e *Engine) selectHigherChain(chain, other []*evidence.Link) []*evidence.Link {
	if len(other) == 0 {
		return chain
	}
	for _, link := range other {
		e.addLink(link)
	}
	if held, _ := e.findChain(e.streams[e.self], getTip(other).Digest); isHigherChain(held, chain) {
		return held
	}
	return chain
}

// isHigherChain reports whether chain ends higher than other. An empty chain is the lowest.
func isHigherChain(chain, other []*evidence.Link) bool {
	return len(chain) > 0 && (len(other) == 0 || isHigher(getTip(chain), getTip(other)))
}

// handleRefusal examines a voter's state for this member. Only this member's own
// signatures can make it reopen, and each of them does so once.
func (e *Engine) handleRefusal(reply *wire.LockReply) {
	sender := &e.sender
	for _, opening := range reply.Summary.Promises {
		sender.reopen.highestIncarnation = max(sender.reopen.highestIncarnation, opening.Incarnation)
		if own := sender.opening; own != nil && opening.Digest != own.Digest && opening.Incarnation >= own.Incarnation {
			sender.reopen.isRequired = true
		}
	}
	// A lock that is not higher than the sender's chain is on it, or is released by an opening entry on it.
	reported := e.selectHigherChain(nil, unwrapLinks(reply.Chain))
	if isHigherChain(reported, sender.chain) {
		sender.reopen.highestChain = e.selectHigherChain(e.selectHigherChain(nil, sender.reopen.highestChain), reported)
		sender.reopen.isRequired = true
	}
}
