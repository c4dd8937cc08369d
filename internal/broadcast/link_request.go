package broadcast

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// In a large group the links of all senders would take a new relay seconds to receive and to spread, and
// most members hold them already. So a link travels only when the relay or the voters turn out to lack it.

// requestLink follows this relay's rejection of entry.
func (e *Engine) requestLink(entry evidence.Entry) {
	ready, isReady := entry.(*evidence.Ready)
	if isReady && e.roster.IsLargeGroup() && ready.Sender != e.self &&
		e.resolveLink(e.streams[ready.Sender], ready.Digest) == nil {
		e.send(ready.Sender, &wire.LinkRequest{Ready: ready.Digest})
	}
}

// handleLinkRequest submits the link, if it is due, with its ready entry and the later ones, which relay has discarded.
func (e *Engine) handleLinkRequest(relay int, request *wire.LinkRequest) {
	isRequested := func(p *proposal) bool { return p.link != nil && p.link.Ready.Digest == request.Ready }
	index := slices.IndexFunc(e.sender.proposals, isRequested)
	if index < 0 || !e.isSolicited(relay) || e.sender.proposals[index].linkedRelay == relay {
		return
	}
	proposals := e.sender.proposals[index:]
	proposals[0].linkedRelay = relay
	links := []evidence.Delivery{{Link: proposals[0].link}}
	e.send(relay, &wire.Submit{Entries: listReadyEntries(proposals), Links: links})
}

// scheduleRejectedLink attaches the link of a repeated ready entry that the voters have left without a certificate.
func (e *Engine) scheduleRejectedLink(repeated *candidate) {
	header := repeated.entry.GetHeader()
	isUndecided := func(t *tally) bool {
		return (len(t.votes) < e.roster.GetQuorumSize() || t.certifyAt != never || t.unverifiedCount > 0) &&
			slices.Contains(t.header.Entries, header.Digest)
	}
	if !e.roster.IsLargeGroup() || !repeated.isRelayed || slices.ContainsFunc(e.relay.tallies, isUndecided) {
		return
	}
	if link := e.resolveLink(e.streams[header.Sender], header.Digest); link != nil && !durable.IsStripped(link) {
		e.admitLinks([]evidence.Delivery{{Link: link}})
	}
}
