package byzantine

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// unconfirmedChain is a stream whose links this member has certified, and never confirmed.
type unconfirmedChain struct {
	*stream
	// relay got the node's last vote, and deliveredHeight is the highest that a peer has announced for this member.
	relay           int
	deliveredHeight uint64
	// batch follows head, or is nil. link has it, once it has an echo certificate.
	batch *evidence.Batch
	link  evidence.Delivery
	// unshown has the certified links that no member but the relay may have.
	unshown        []evidence.Delivery
	nextAttemptAt  time.Time
	hasEquivocated bool
}

// certifyWithoutConfirmation keeps a window of certified links undelivered, so that each new one delivers the oldest.
// The relay is one link ahead of the other voters, so its confirmation of the head fails.
func certifyWithoutConfirmation(m *member) {
	c := &unconfirmedChain{stream: takeOverStream(m), relay: m.honest[0]}
	m.outgoing = append(m.outgoing, dropKinds(m.peers, wire.KindSupply))
	m.actionKinds = []wire.Kind{} // Only the links that it shows count.
	filterSent(m, func(peer int, _ *wire.Vote) bool {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.relay = peer
		return false
	})
	observeReceived(m, func(_ int, heads *wire.Heads) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.deliveredHeight = max(c.deliveredHeight, heads.Heights[m.self])
	})
	m.runPeriodically(10*time.Millisecond, func(int) {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if c.isTakenOver && time.Now().After(c.nextAttemptAt) {
			c.gatherCertificate()
		}
	})
}

// gatherCertificate sends the block of the next step.
func (c *unconfirmedChain) gatherCertificate() {
	const retryInterval = 500 * time.Millisecond
	c.nextAttemptAt = time.Now().Add(retryInterval)
	if c.batch == nil {
		c.batch = c.signBatch(c.head.LastSequence+1, "halt without a confirmation")
	}
	batch := c.batch
	if c.link.Link == nil {
		c.startTally(c.sendBlock(c.honest, batch), func(echo *evidence.Certificate) {
			if c.batch == batch && c.link.Link == nil {
				c.link = c.signLink(c.head, batch, echo, c.getTime())
				c.gatherCertificate()
			}
		})
		return
	}
	c.startTally(c.sendLinks(c.honest, []evidence.Delivery{c.link}, false), func(certificate *evidence.Certificate) {
		if c.batch == batch {
			c.appendLink(evidence.Delivery{Link: c.link.Link, Certificate: certificate})
		}
	})
}

func (c *unconfirmedChain) signBatch(sequence uint64, body string) *evidence.Batch {
	payload, summary := buildPayload([]byte(body), c.getTime())
	batch := c.buildBatch(sequence, payload, summary)
	c.roster.SignEntry(batch, c.key)
	return batch
}

// appendLink continues at once while the window has space. Then the relay gets the certified links, and the others all but the last.
func (c *unconfirmedChain) appendLink(certified evidence.Delivery) {
	const fullWindowInterval = 150 * time.Millisecond
	c.head, c.unshown = certified.GetHead(), append(c.unshown, certified)
	c.batch, c.link, c.nextAttemptAt = nil, evidence.Delivery{}, time.Now()
	if c.head.Height <= c.deliveredHeight+chain.MaxBatchCount && len(c.unshown) < chain.MaxBatchCount {
		return
	}
	if !c.hasEquivocated {
		// A relay does not repeat the confirmations of a member that is proven to equivocate.
		sequence := c.head.LastSequence + uint64(c.roster.Limits.WindowBytes/2)
		entries := []evidence.Entry{c.signBatch(sequence, "halt").StripPayload(), c.signBatch(sequence, "resume").StripPayload()}
		c.sendMessage(&wire.Comparison{Entries: entries}, c.honest...)
	}
	c.sendMessage(&wire.Supply{Purpose: wire.PurposePush, Deliveries: c.unshown}, c.relay)
	if earlier := c.unshown[:len(c.unshown)-1]; len(earlier) > 0 {
		others := slices.DeleteFunc(slices.Clone(c.honest), func(member int) bool { return member == c.relay })
		c.sendMessage(&wire.Supply{Purpose: wire.PurposePush, Deliveries: earlier}, others...)
	}
	c.unshown, c.hasEquivocated, c.nextAttemptAt = []evidence.Delivery{certified}, true, time.Now().Add(fullWindowInterval)
	c.actionCount.Add(1)
}
