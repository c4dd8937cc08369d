package broadcast

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// proposal is an undelivered batch or opening entry of this node.
type proposal struct {
	subject evidence.Entry
	// echo is the first valid echo certificate, and link exists once the ready entry is signed.
	echo *evidence.Certificate
	link *evidence.Link
	// proposedAt and proposedBlockCount are the counter and sender.relayBlockCount when subject was signed.
	proposedAt         time.Duration
	proposedBlockCount int
	// submittedAt and submittedBlockCount are the counter and terms.blockCount when the
	// current phase began. isResubmitted is true if its entry was sent again.
	submittedAt         time.Duration
	submittedBlockCount int
	isResubmitted       bool
	// linkedRelay is the relay whose voters have all parts of link, or will get them with its ready entry.
	linkedRelay int
}

// getOutstandingEntry returns the entry that awaits a certificate. It returns nil
// while the proposal waits for its predecessor's echo certificate.
func (p *proposal) getOutstandingEntry() evidence.Entry {
	switch {
	case p.link != nil:
		return p.link.Ready
	case p.echo == nil:
		return p.subject
	}
	return nil
}

// sender is the state of this node's own stream.
type sender struct {
	// opening starts the current incarnation. It is nil until the node has rejoined.
	opening *evidence.Opening
	// isOpen is true once opening's delivery is on disk.
	isOpen bool
	// chain holds the undelivered links that the incarnation adopted or signed.
	chain []*evidence.Link
	// proposals are in chain order. Those with a link come first.
	proposals    []*proposal
	nextSequence uint64
	byteRate     rateLimit
	congestion   congestion
	// orphans are batches of earlier incarnations that are neither delivered nor dropped yet.
	orphans []*evidence.Batch

	// isEchoAwaited is true from a block that has a batch of this node until its certificate. The
	// relay sends its next block only after this node has answered that certificate.
	isEchoAwaited bool
	// gapBatchCount counts the batches since that relay's last message, which came at relayProgressAt.
	gapBatchCount   int
	relayProgressAt time.Duration
	// relayBlockCount counts the blocks of the relays that this node has used.
	relayBlockCount int

	// repeatedAt is the time of the last repeatReadyEntries.
	repeatedAt time.Duration
	retry      retry
	reopen     reopen
	fence      fence
}

// Propose signs and submits a batch of payload, which summary describes. It returns nil
// if incarnation or the size does not fit the window. Otherwise a later Write has the
// batch in either Deliveries or Dropped.
func (e *Engine) Propose(now Now, incarnation uint64, payload []byte, summary evidence.PayloadSummary) *evidence.Batch {
	e.now = now
	sender := &e.sender
	if window := e.GetWindow(); window.Incarnation != incarnation || len(payload) > window.MaxSize {
		return nil
	}
	batch := &evidence.Batch{
		Header:         evidence.Header{Sender: e.self, Incarnation: incarnation},
		Opening:        sender.opening.Digest,
		FirstSequence:  sender.nextSequence,
		PayloadSummary: summary,
		Payload:        payload,
	}
	sender.nextSequence += uint64(summary.Count)
	sender.gapBatchCount++
	sender.byteRate.take(now.Counter, e.computeByteCost(int64(len(payload))), e.getSenderBurst())
	e.startProposal(batch)
	e.runRelay()
	return batch
}

func (e *Engine) startProposal(subject evidence.Entry) {
	e.roster.SignEntry(subject, e.signer)
	e.sender.proposals = append(e.sender.proposals, &proposal{
		subject:             subject,
		proposedAt:          e.now.Counter,
		proposedBlockCount:  e.sender.relayBlockCount,
		submittedAt:         e.now.Counter,
		submittedBlockCount: e.terms.blockCount,
	})
	e.submitEntries(e.getOwnRelay(), []evidence.Entry{subject})
	e.probeGroupRelay(subject)
}

// submitEntries hands entries to relay. They enter the pool too, so that their
// certificates find them even if the block does not arrive here.
func (e *Engine) submitEntries(relay int, entries []evidence.Entry) {
	for _, entry := range entries {
		e.addCandidate(entry)
		if relay == e.self {
			e.enqueueEntry(entry)
		}
	}
	links := e.takeDueLinks(relay, entries)
	if relay == e.self {
		for _, link := range links {
			e.scheduleLink(link)
		}
	} else if len(entries) > 0 {
		e.send(relay, &wire.Submit{Entries: entries, Links: wrapLinks(links)})
	}
}

func (e *Engine) observeBlock(block *wire.Block) {
	if block.Header.Relay == e.terms.relay {
		e.terms.activeAt = e.now.Counter
		e.terms.blockCount++
	}
	if block.Header.Relay == e.getOwnRelay() {
		e.sender.relayBlockCount++
	}
	e.observeRelayProgress(block.Header.Relay, slices.ContainsFunc(block.Entries, func(entry evidence.Entry) bool {
		return entry.GetHeader().Sender == e.self && getPayloadSize(entry) > 0
	}))
}

// handleOwnCertificate notes that certificate certifies this member's entry with digest.
func (e *Engine) handleOwnCertificate(digest evidence.Digest, certificate *evidence.Certificate) {
	isRelayRestored := e.now.Counter >= e.side.probesStartAt
	for _, proposal := range e.sender.proposals {
		entry := proposal.getOutstandingEntry()
		if entry == nil || entry.GetHeader().Digest != digest {
			continue
		}
		if !proposal.isResubmitted {
			e.recordLatency(certificate.Relay, e.now.Counter-proposal.submittedAt)
		}
		// The group's relay may also win the competition of a retry.
		isRelayRestored = isRelayRestored || proposal.submittedAt < e.sender.retry.lastAt
		if proposal.link != nil {
			break
		}
		if _, err := e.roster.ComputeSubjectStamp(certificate, proposal.subject); err == nil {
			proposal.echo = certificate
		}
	}
	if isRelayRestored && certificate.Relay == e.terms.relay {
		e.returnToGroupRelay()
	}
}

// signReadyEntries signs the only ready entry of each proposal whose predecessors all have theirs.
func (e *Engine) signReadyEntries() {
	sender := &e.sender
	var entries []evidence.Entry
	for _, proposal := range sender.proposals {
		if proposal.echo == nil {
			break
		}
		if proposal.link != nil {
			continue
		}
		ready := evidence.NewReady(e.streams[e.self].getChainHead(sender.chain), proposal.subject, proposal.echo)
		e.roster.SignEntry(ready, e.signer)
		link, err := e.roster.NewLink(ready, proposal.subject, proposal.echo)
		if err != nil {
			panic("broadcast: own link is invalid: " + err.Error())
		}
		proposal.link, proposal.linkedRelay = link, proposal.echo.Relay
		proposal.submittedAt, proposal.submittedBlockCount = e.now.Counter, e.terms.blockCount
		proposal.isResubmitted = false
		sender.chain = append(sender.chain, link)
		entries = append(entries, ready)
		e.addLink(link)
	}
	e.submitEntries(e.getOwnRelay(), entries)
}

// handleOwnCertification advances the sender past link, a certified link of this member.
func (e *Engine) handleOwnCertification(link *evidence.Link) {
	sender := &e.sender
	sender.fence.recordOpening(link, e.processID)
	if len(sender.chain) == 0 || sender.chain[0].Ready.Digest != link.Ready.Digest {
		e.abandonIncarnation()
	}
	isCertified := func(batch *evidence.Batch) bool { return batch.Digest == link.Ready.Subject }
	sender.orphans = slices.DeleteFunc(sender.orphans, isCertified)
	if sender.opening == nil {
		return
	}
	sender.chain = slices.Delete(sender.chain, 0, 1)
	sender.retry = retry{}
	if len(sender.proposals) > 0 && sender.proposals[0].subject.GetHeader().Digest == link.Ready.Subject {
		e.growWindow()
		sender.proposals = slices.Delete(sender.proposals, 0, 1)
	}
}

// handleOwnDelivery opens the window once the current opening entry is delivered.
func (e *Engine) handleOwnDelivery(link *evidence.Link) {
	sender := &e.sender
	if opening := sender.opening; opening != nil && link.Ready.Subject == opening.Digest {
		write := e.editWrite(0)
		write.Dropped = append(write.Dropped, sender.orphans...)
		sender.orphans = nil
		if e.roster.IsLargeGroup() {
			// Opening entries are slow while the group starts, which says nothing about its relay.
			e.returnToGroupRelay()
		}
		e.runAfterSync(func() { sender.isOpen = sender.opening == opening })
	}
}
