package sim

import (
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// restartWithLocks returns a node that has two locks only from its disk.
func restartWithLocks(t *testing.T) (node *testedNode, first, second *evidence.Link) {
	t.Helper()
	node = startRejoinedNode(t)
	first = node.lock(node.signBatchLink(node.deliver(node.signOpeningLink(1, nil))))
	second = node.lock(node.signBatchLink(first))
	node.rejoinEmptyGroup()
	return node, first, second
}

func requireLinks(t *testing.T, actual []evidence.Delivery, expected ...*evidence.Link) {
	t.Helper()
	isSame := func(delivery evidence.Delivery, link *evidence.Link) bool { return *delivery.Link == *link }
	if !slices.EqualFunc(actual, expected, isSame) {
		t.Fatalf("links are %+v, expected %+v", actual, expected)
	}
}

func TestStoredLocksAreDelivered(t *testing.T) {
	for name, confirm := range map[string]func(*testedNode, *evidence.Link){
		"certificate": func(node *testedNode, tip *evidence.Link) {
			block := wire.NewBlock(node.Roster, relayMember, node.startRound(), buildConfirmation(tip, tip.Ready.Time))
			node.receive(relayMember, node.certifyBlock(block))
		},
		"supply": func(node *testedNode, tip *evidence.Link) { node.deliver(tip) },
	} {
		t.Run(name, func(t *testing.T) {
			node, first, second := restartWithLocks(t)
			confirm(node, second)
			requireLinks(t, node.disk.deliveries[1:], first, second)
		})
	}
}

func TestStoredLocksAreReported(t *testing.T) {
	node, first, second := restartWithLocks(t)
	third := node.lock(node.signOpeningLink(2, second))
	node.receive(otherMember, &wire.LockRequest{Nonce: evidence.Digest{1}, Sender: senderMember})
	requireLinks(t, takeMessage[*wire.LockReply](node).Chain, first, second, third)
}

func TestCertificatesThatWaitForASyncCountOnce(t *testing.T) {
	node := newCertificateNode(t, 61)
	node.rejoinEmptyGroup()
	chain, tip := node.signLongestChain(senderMember)
	certificateBytes := int64(len(chain) * chain[0].Certificate.EstimateMemory())
	requireOneCopy := func(message wire.Message) {
		t.Helper()
		node.engine.Step(node.readNow(), relayMember, message)
		if size := node.engine.GetUnsyncedBytes(); size < certificateBytes || size > certificateBytes*9/8 {
			t.Fatalf("unsynced bytes are %d after a %T, expected about %d", size, message, certificateBytes)
		}
	}
	block := wire.NewBlock(node.Roster, relayMember, node.startRound(), buildConfirmation(tip, tip.Ready.Time))
	block.Locks = chain
	requireOneCopy(block)
	chain[len(chain)-1].Certificate = node.buildFullConfirmation(tip)
	requireOneCopy(&wire.Supply{Deliveries: chain[len(chain)-1:]})
	node.rejoinEmptyGroup()
	chain, _ = node.signLongestChain(otherMember)
	requireOneCopy(&wire.Supply{Locks: chain})
}

func TestEchoWritesNothing(t *testing.T) {
	node := startRejoinedNode(t)
	link := node.signBatchLink(node.deliver(node.signOpeningLink(1, nil)))
	node.requireAccepted(buildProposal(link))
	if locks := node.disk.locks[senderMember]; len(locks) > 0 {
		t.Fatalf("locks are %+v after an echo, expected none", locks)
	}
}
