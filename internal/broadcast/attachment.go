package broadcast

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/durable"
)

// A voter accepts a ready entry only with its subject and echo certificate, which it normally has from the
// same relay's earlier messages. A sender that turns to another relay therefore attaches the links to its
// ready entries, and that relay attaches them to its block. All senders' links share a few certificates.
//
// Every voter verifies them, so a relay takes from one sender one certificate per attachedCertificateTime
// and one payload byte per attachedByteTime, after a burst.
const (
	attachedCertificateTime = 200 * time.Millisecond
	attachedByteTime        = 4 * time.Microsecond
	attachmentBurst         = 4 * time.Second
)

// takeDueLinks returns the first links that must accompany their ready entries, which are among
// entries, to relay. The others are due with a later repetition. For large groups, see link_request.go.
func (e *Engine) takeDueLinks(relay int, entries []evidence.Entry) (links []*evidence.Link) {
	if e.roster.IsLargeGroup() && relay != e.self {
		return nil
	}
	var due []*proposal
	for _, proposal := range e.sender.proposals {
		if proposal.link != nil && proposal.linkedRelay != relay &&
			slices.Contains(entries, evidence.Entry(proposal.link.Ready)) {
			due, links = append(due, proposal), append(links, proposal.link)
		}
	}
	links = selectChainPrefix(links)
	for _, proposal := range due[:len(links)] {
		proposal.linkedRelay = relay
	}
	return links
}

// requireLinks makes every outstanding link due again.
func (s *sender) requireLinks() {
	for _, proposal := range s.proposals {
		proposal.linkedRelay = NoRelay
	}
}

// admitLinks schedules the links of one sender's submission, as far as that sender's rate allows.
func (e *Engine) admitLinks(links []evidence.Delivery) {
	for index, attached := range links {
		cost := time.Duration(getPayloadSize(attached.Subject)) * attachedByteTime
		if index == 0 || attached.Echo != links[index-1].Echo {
			cost += attachedCertificateTime
		}
		rate := &e.relay.queues[attached.Ready.Sender].linkRate
		if !rate.take(e.now.Counter, min(cost, attachmentBurst), attachmentBurst) {
			return
		}
		e.scheduleLink(attached.Link)
	}
}

func (e *Engine) scheduleLink(link *evidence.Link) {
	if ready := e.addLink(link); ready != nil {
		ready.isLinkDue = true
	}
}

// isLinkOverLimit reports whether entry must wait for a later block, because draft has no room for its due link.
func (e *Engine) isLinkOverLimit(draft *blockDraft, entry evidence.Entry) bool {
	if draft.linkBytes < maxBlockBytes && (!e.isUplinkSlow() || draft.linkBytes < e.relay.byteLimit) {
		return false
	}
	pooled := e.candidates[entry.GetHeader().Digest]
	return pooled != nil && pooled.isLinkDue
}

// attachLink adds the link of pooled to draft if it is due. This node has accepted pooled's entry.
func (e *Engine) attachLink(draft *blockDraft, pooled *candidate) {
	if !pooled.isLinkDue {
		return
	}
	pooled.isLinkDue = false
	header := pooled.entry.GetHeader()
	link := e.resolveLink(e.streams[header.Sender], header.Digest)
	if durable.IsStripped(link) {
		// The pool has evicted the submitted link. The sender's retry supplies it to the voters.
		return
	}
	hasSameEcho := func(other *evidence.Link) bool { return other.Echo.Digest == link.Echo.Digest }
	if !slices.ContainsFunc(draft.links, hasSameEcho) {
		draft.linkBytes += int64(link.Echo.EstimateSize())
	}
	draft.links = append(draft.links, link)
	draft.linkBytes += getPayloadSize(link.Subject)
	draft.remainingBytes -= getPayloadSize(link.Subject)
}
