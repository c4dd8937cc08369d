package byzantine

import (
	"log"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// HiddenLinkLogMessage is in a member's log once the link that it hides has its ready certificate.
const HiddenLinkLogMessage = "gathered the ready certificate of the hidden link"

// hideByOpening shows a ready certificate to one victim. The block that gathered it also raised every voter's promise.
func hideByOpening(m *member) {
	hideLink(m, hidingPlan{sendReadyBlock: gatherWithOpening, audience: m.victims[:1]})
}

// hideByStamps shows a ready certificate to one victim. The members whose votes it lacks have locked another stamp.
func hideByStamps(m *member) {
	hideLink(m, hidingPlan{sendReadyBlock: gatherWithTwoStamps, audience: m.victims[:1]})
}

// hideConfirmation has a bare quorum of other members confirm a link, and shows their certificate to one victim.
func hideConfirmation(m *member) {
	sendReadyBlock := []func(*hiddenLink) *wire.Block{gatherWithTwoStamps, gatherWithOpening}[m.position%2]
	hideLink(m, hidingPlan{sendReadyBlock: sendReadyBlock, audience: m.victims[:1], isConfirmed: true})
}

// releaseLate shows a certificate to every honest member long after its votes: a ready certificate,
// or at every second position a confirmation certificate.
func releaseLate(m *member) {
	isConfirmed := m.position%2 == 1
	hideLink(m, hidingPlan{sendReadyBlock: gatherWithOpening, audience: m.honest, isConfirmed: isConfirmed, confirmsEarly: isConfirmed})
}

// hidingPlan says how to gather a certificate, and who gets it at the scenario's reveal event.
type hidingPlan struct {
	sendReadyBlock func(*hiddenLink) *wire.Block
	audience       []int
	// isConfirmed selects a confirmation certificate. Its voters hold the ready certificate,
	// so it is gathered just before the revelation, unless confirmsEarly.
	isConfirmed, confirmsEarly bool
}

// hiddenLink is a link whose last certificate only this member holds.
type hiddenLink struct {
	*stream
	hidingPlan
	batch *evidence.Batch
	echo  *evidence.Certificate
	// link has a Certificate once the ready votes have arrived, which the confirmation certificate replaces.
	link       evidence.Delivery
	isRevealed bool
	attemptAt  time.Time
}

// hideLink has one halt certified in such a way that the honest members cannot gather its ready votes again.
// The member votes on no other block.
func hideLink(m *member, plan hidingPlan) {
	h := &hiddenLink{stream: takeOverStream(m), hidingPlan: plan}
	m.outgoing = append(m.outgoing, dropKinds(m.peers, wire.KindVote, wire.KindSupply))
	m.actionKinds = []wire.Kind{} // Only the revelation counts.
	m.runPeriodically(10*time.Millisecond, func(int) {
		h.mutex.Lock()
		defer h.mutex.Unlock()
		h.runNextStep()
	})
}

func (h *hiddenLink) runNextStep() {
	const retryInterval = 500 * time.Millisecond
	isCertified, shouldReveal := h.link.Certificate != nil, h.shouldReveal.Load()
	isGathered := isCertified && h.roster.IsConfirmed(h.link) == h.isConfirmed
	switch {
	case !h.isTakenOver || h.isRevealed:
	case isGathered && shouldReveal:
		h.pushLink(h.audience)
		h.isRevealed = true
		h.actionCount.Add(1)
	case isGathered || isCertified && !shouldReveal && !h.confirmsEarly || time.Since(h.attemptAt) < retryInterval:
	case h.echo == nil:
		h.attemptAt = time.Now()
		h.gatherEcho()
	default:
		send := h.sendReadyBlock
		if h.attemptAt = time.Now(); isCertified {
			send = gatherConfirmation
		}
		h.startTally(send(h), func(certificate *evidence.Certificate) {
			if h.link.Certificate == nil {
				log.Print(HiddenLinkLogMessage)
			}
			if h.link.Certificate == nil || isCertified {
				h.link.Certificate = certificate
			}
		})
	}
}

func (h *hiddenLink) pushLink(peers []int) {
	h.sendMessage(&wire.Supply{Purpose: wire.PurposePush, Deliveries: []evidence.Delivery{h.link}}, peers...)
}

// gatherConfirmation gives the ready certificate to just enough honest members, without the first victim.
func gatherConfirmation(h *hiddenLink) *wire.Block {
	voters := slices.DeleteFunc(slices.Clone(h.honest), func(member int) bool { return member == h.victims[0] })
	voters = voters[:min(len(voters), h.roster.GetQuorumSize()-1)]
	h.pushLink(voters)
	return h.sendConfirmation(voters, h.link.Ready)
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
	reportFork()
	h.sendLinks(voters[voterCount:], []evidence.Delivery{h.signLink(h.head, h.batch, h.echo, 0)}, false)
	return h.sendLinks(voters[:voterCount], []evidence.Delivery{h.link}, false)
}
