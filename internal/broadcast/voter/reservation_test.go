package voter

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// buildHiddenLocks returns count stamps of one batch, in ascending order of round, which the previous relay has certified.
func (n *testedNode) buildHiddenLocks(parent *evidence.Link, count int) (locks []evidence.Delivery) {
	for link := n.buildLink(parent); len(locks) < count; link = n.restampChain(parent, link)[0] {
		locks = append(locks, evidence.Delivery{Link: link, Certificate: n.CertifyAs(roletest.Other, link.Ready.Time, link.Ready.Digest)})
	}
	return locks
}

// reserveStream starts a handover, in which a block of the relay has an item of the sender.
func (n *testedNode) reserveStream(link *evidence.Link) {
	n.Member.RelayTimeout = 10 * n.Limits.StampWindow
	n.ledger.StartTerm(roletest.Relay)
	n.ledger.ReserveStreams(wire.NewBlock(n.Roster, roletest.Relay, n.GetTime(), buildConfirmationItems(link, link.Ready.Time)))
}

func TestHandoverReservesAChainForTheRelay(t *testing.T) {
	runClauses(t, clauses{
		"a hidden certificate blocks no fresh link": func(n *testedNode, root *evidence.Link) {
			hidden := n.buildHiddenLocks(root, 1)[0]
			n.reserveStream(hidden.Link)
			n.absorb(hidden)
			fresh := n.lock(n.requireEcho(n.restampChain(root, hidden.Link)[0], true))
			n.requireConfirmation(fresh, fresh.Ready.Time, true)
		},
		"the highest deferred certificate applies afterwards": func(n *testedNode, root *evidence.Link) {
			hidden := n.buildHiddenLocks(root, 3)
			n.absorb(hidden[0])
			n.reserveStream(hidden[0].Link)
			n.absorb(hidden[2], hidden[1])
			roletest.RequireLinks(n.T, "locks in the handover", n.state.GetCertified(roletest.Sender), hidden[0].Link)
			n.AdvanceTime(n.Member.GetHandoverTime())
			n.ledger.Tick()
			n.flush()
			n.requireLocks(hidden[2].Link)
		},
		"all links of one deferred round apply afterwards": func(n *testedNode, root *evidence.Link) {
			batches := n.BuildBatchLinks(root, 2, 1)
			links := n.stampChain(n.startRound(), root, batches[0].Subject, batches[1].Subject)
			certificate := n.CertifyAs(roletest.Other, links[0].Ready.Time, links[0].Ready.Digest, links[1].Ready.Digest)
			n.reserveStream(links[0])
			n.absorb([]evidence.Delivery{{Link: links[0], Certificate: certificate}, {Link: links[1], Certificate: certificate}}...)
			n.ledger.ReleaseStream(roletest.Sender)
			n.flush()
			n.requireLocks(links...)
		},
		"the relay replaces a lock without a pause": func(n *testedNode, root *evidence.Link) {
			hidden := n.buildHiddenLocks(root, 4)
			n.Member.RelayTimeout = 10 * n.Limits.StampWindow
			n.absorb(hidden[:3]...)
			n.reserveStream(hidden[0].Link)
			n.ledger.AdoptLinks(hidden[3:])
			n.requireRepetition(roletest.Relay, n.startRound(), hidden[3].Link, true)
		},
		"a finisher gets no echo": func(n *testedNode, root *evidence.Link) {
			link := n.lock(n.buildLink(root))
			n.AdvanceTime(n.Limits.BlockLifetime)
			n.reserveStream(link)
			n.requireRepetition(roletest.Other, n.startRound(), link, false)
			n.ledger.ReleaseStream(roletest.Sender)
			n.requireRepetition(roletest.Other, n.startRound(), link, true)
		},
		"a confirmation is not deferred": func(n *testedNode, root *evidence.Link) {
			link := n.buildLink(root)
			n.reserveStream(link)
			n.deliver(link)
			n.requireHeights(2, 2)
		},
	})
}

// The relay need not retry, and without a finisher the other holders of the lock stop being current.
func TestHandoverEndsWithinTheMaximalLagWhateverTheTimeout(t *testing.T) {
	node, root := startNode(t)
	hidden, maxLag := node.buildHiddenLocks(root, 1)[0], node.ComputeMaxLag()
	node.Member.RelayTimeout = maxLag
	node.ledger.StartTerm(roletest.Relay)
	node.ledger.ReserveStreams(wire.NewBlock(node.Roster, roletest.Relay, node.GetTime(), buildConfirmationItems(hidden.Link, 1)))
	node.absorb(hidden)
	node.AdvanceTime(maxLag / 4)
	node.ledger.Tick()
	node.flush()
	node.requireLocks(hidden.Link)
}
