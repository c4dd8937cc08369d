package byzantine

import (
	"log"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wait"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// HiddenLinkLogMessage is in a member's log once the link that it hides has its echo certificate.
	HiddenLinkLogMessage = "gathered the echo certificate of the hidden link"
	// RevealedLinkLogMessage is in a member's log once it has sent the certificate that it hid.
	RevealedLinkLogMessage = "sent the certificate of the hidden link"
)

var hiddenBody = []byte("halt that one member sees")

// hideLink gathers certificates with gather until that returns a function, and calls that from the
// scenario's reveal event on until it succeeds. The member votes on no other block.
func hideLink(m *member, gather func(c *ownChain, head evidence.Head) (reveal func() bool)) {
	var (
		reveal     func() bool
		isRevealed bool
	)
	m.outgoing = append(m.outgoing, dropKinds(m.peers, wire.KindVote))
	takeOverChain(m, 10*time.Millisecond, func(c *ownChain, head evidence.Head) {
		if reveal == nil {
			if reveal = gather(c, head); reveal != nil {
				log.Print(HiddenLinkLogMessage)
			}
		} else if !isRevealed && m.shouldReveal.Load() {
			if isRevealed = reveal(); isRevealed {
				m.actionCount.Add(1)
				log.Print(RevealedLinkLogMessage)
			}
		}
	})
}

// echoHalt returns the hidden halt after head, with an echo certificate of voters, or nil.
func (c *ownChain) echoHalt(voters []int, head evidence.Head) []evidence.Delivery {
	return c.echoSubjects(voters, head, c.getBatch(head, 1, hiddenBody))
}

// outrankHalt returns the halt with its echo certificate, and an opening entry at its height with one of a higher round.
func (c *ownChain) outrankHalt(head evidence.Head) (halt, opening []evidence.Delivery) {
	if halt = c.echoHalt(c.honest, head); halt != nil {
		opening = c.echoSubjects(c.honest, head, c.signOwnOpening(head))
	}
	return halt, opening
}

// listHonestPeersWithout returns all honest members but excluded.
func (m *member) listHonestPeersWithout(excluded int) []int {
	return slices.DeleteFunc(slices.Clone(m.honest), func(member int) bool { return member == excluded })
}

// hideByOpening shows an echo certificate to one victim, and to the others that of an opening entry which outranks it.
func hideByOpening(m *member) {
	hideLink(m, func(c *ownChain, head evidence.Head) func() bool {
		halt, opening := c.outrankHalt(head)
		if opening == nil {
			return nil
		}
		return func() bool {
			m.pushChain(halt, m.victims[0])
			m.pushChain(opening, m.listHonestPeersWithout(m.victims[0])...)
			return true
		}
	})
}

// hideByStamps shows an echo certificate of a bare quorum to one victim. The other members have echoed another stamp in a higher round.
func hideByStamps(m *member) {
	voters, voterCount := slices.Clone(m.honest), min(len(m.honest), m.roster.GetQuorumSize()-1)
	slices.Reverse(voters) // The victims are last.
	hideLink(m, func(c *ownChain, head evidence.Head) func() bool {
		halt := c.echoHalt(voters[:voterCount], head)
		if halt == nil {
			return nil
		}
		c.echoHalt(voters[voterCount:], head)
		return func() bool {
			m.pushChain(halt, m.victims[0])
			return true
		}
	})
}

// hideConfirmation has a bare quorum of other members confirm a link, and shows their certificate to one victim. The
// remaining members get a rival of a lower round. The voters finish what they have locked, so all that follows the reveal event.
func hideConfirmation(m *member) {
	others := m.listHonestPeersWithout(m.victims[0])
	voterCount := min(len(others), m.roster.GetQuorumSize()-1)
	hideLink(m, func(c *ownChain, head evidence.Head) func() bool {
		rival, opening := c.outrankHalt(head)
		if opening == nil {
			return nil
		}
		if m.position%2 == 1 {
			rival = opening
		}
		return func() bool {
			confirmed := m.confirmChain(others[:voterCount], c.echoHalt(others[:voterCount], m.getHead(m.self)))
			if confirmed != nil {
				m.pushChain(confirmed, m.victims[0])
				m.pushChain(rival, others[voterCount:]...)
			}
			return confirmed != nil
		}
	})
}

// releaseLate shows a certificate to every honest member long after its votes: an echo
// certificate that a hidden one outranks, or at every second position a confirmation certificate.
func releaseLate(m *member) {
	hideLink(m, func(c *ownChain, head evidence.Head) func() bool {
		var halt []evidence.Delivery
		if m.position%2 == 1 {
			halt = m.confirmChain(m.honest[:min(len(m.honest), m.roster.GetQuorumSize()-1)], c.echoHalt(m.honest, head))
		} else if outranked, opening := c.outrankHalt(head); opening != nil {
			halt = outranked
		}
		if halt == nil {
			return nil
		}
		return func() bool {
			m.pushChain(halt, m.honest...)
			return true
		}
	})
}

// revealAfterEviction gathers an echo certificate, and sends further blocks until the voters have evicted the link. Then
// it shows them the certificate alone, and a second later gives one victim the link too. It does that again and again.
func revealAfterEviction(m *member) {
	const evictingBlockCount, payloadDelay, deliveryTimeout = 8, time.Second, 5 * time.Second
	takeOverChain(m, 100*time.Millisecond, func(c *ownChain, head evidence.Head) {
		halt := c.echoHalt(m.honest, head)
		if halt == nil {
			return
		}
		for range evictingBlockCount {
			items := wire.Items{Repetitions: []wire.Repetition{{Sender: m.self, Ready: drawDigest()}}}
			m.sendBlock(m.honest, m.buildBlock(m.getTime(), items))()
		}
		m.sendMessage(&wire.Certificate{Certificate: halt[0].Certificate}, m.honest...)
		m.actionCount.Add(1)
		wait.ForDuration(m.ctx, payloadDelay)
		m.pushChain(halt, m.victims[0])
		c.waitForDelivery(halt[0].Ready.Height, deliveryTimeout)
	})
}
