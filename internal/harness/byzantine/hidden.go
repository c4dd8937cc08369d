package byzantine

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// hideByOpening shows a ready certificate to one victim. The block that gathered it also raised every voter's promise.
func hideByOpening(m *member) { hideCertificate(m, m.victims[:1], gatherWithOpening) }

// hideByStamps shows a ready certificate to one victim. The members whose votes it lacks have locked another stamp.
func hideByStamps(m *member) { hideCertificate(m, m.victims[:1], gatherWithTwoStamps) }

// releaseLate shows a ready certificate to every honest member, long after its votes.
func releaseLate(m *member) { hideCertificate(m, m.honest, gatherWithOpening) }

// hiddenLink is a link whose ready certificate only this member holds.
type hiddenLink struct {
	*stream
	batch *evidence.Batch
	echo  *evidence.Certificate
	// link has a Certificate once the ready votes have arrived.
	link evidence.Delivery
}

// hideCertificate has one halt certified in such a way that the honest members cannot certify it again.
// It sends the certificate to audience at the scenario's reveal event. The member votes on no other block.
func hideCertificate(m *member, audience []int, sendReadyBlock func(*hiddenLink) *wire.Block) {
	const pollInterval, pollsPerAttempt = 10 * time.Millisecond, 50
	h, isRevealed := &hiddenLink{stream: takeOverStream(m)}, false
	m.outgoing = append(m.outgoing, dropKinds(m.peers, wire.KindVote, wire.KindSupply))
	m.actionKinds = []wire.Kind{} // Only the revelation counts.
	m.runPeriodically(pollInterval, func(count int) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		switch {
		case !h.isTakenOver || isRevealed:
		case h.link.Certificate != nil:
			if isRevealed = m.shouldReveal.Load(); isRevealed {
				m.sendMessage(&wire.Supply{Purpose: wire.PurposePush, Deliveries: []evidence.Delivery{h.link}}, audience...)
				m.actionCount.Add(1)
			}
		case count%pollsPerAttempt != 0:
		case h.echo == nil:
			h.gatherEcho()
		default:
			h.startTally(sendReadyBlock(h), func(certificate *evidence.Certificate) { h.link.Certificate = certificate })
		}
	})
}

func (h *hiddenLink) gatherEcho() {
	if h.batch == nil {
		payload, summary := buildPayload([]byte("halt that one member sees"), h.getTime())
		h.batch = h.buildBatch(h.head.LastSequence+1, payload, summary)
	}
	h.startTally(h.sendBlock(h.honest, h.batch), func(echo *evidence.Certificate) {
		if h.echo == nil {
			h.echo, h.link = echo, h.signLink(h.head, h.batch, echo, h.getTime())
		}
	})
}

func gatherWithOpening(h *hiddenLink) *wire.Block {
	return h.sendLinks(h.honest, []evidence.Delivery{h.link}, true)
}

// gatherWithTwoStamps gives the link to just enough honest members for a quorum with this one, the first victim among them.
func gatherWithTwoStamps(h *hiddenLink) *wire.Block {
	voters := slices.Clone(h.honest)
	slices.Reverse(voters) // The victims are last.
	voterCount := h.roster.GetQuorumSize() - 1
	h.sendLinks(voters[voterCount:], []evidence.Delivery{h.signLink(h.head, h.batch, h.echo, 0)}, false)
	return h.sendLinks(voters[:voterCount], []evidence.Delivery{h.link}, false)
}
