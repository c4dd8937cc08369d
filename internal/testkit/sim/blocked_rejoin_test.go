package sim

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// replyWithChain answers a request of the query with nonce as otherMember, whose state is summary.
func (n *testedNode) replyWithChain(nonce evidence.Digest, summary wire.Summary, links ...*evidence.Link) {
	n.receive(otherMember, &wire.LockReply{Nonce: nonce, Sender: senderMember, Summary: summary, Chain: n.buildLocks(links...)})
	n.advanceTime(200 * time.Millisecond)
}

func TestRejoinSkipsATipOnlyOnProofThatItsHeadContradictsIt(t *testing.T) {
	node := startRejoinedNode(t)
	root := node.deliver(node.signOpeningLink(1, nil))
	first := node.signBatchLink(root)
	second := node.signBatchLink(first)
	head := node.deliver(node.signOpeningLink(2, root))
	nonce, summary := node.restart(), summarizeTips(second)
	node.answer(relayMember, nonce, wire.Summary{})
	node.answer(otherMember, nonce, summary)

	node.replyWithChain(nonce, summary)
	node.replyWithChain(nonce, summary, first, node.signBatchLink(first))
	node.requireRejoined(false)
	node.replyWithChain(nonce, summary, first, second)
	node.requireRejoined(true)
	node.requireAccepted(buildProposal(node.signBatchLink(head)))
}

// Each peer has locked another branch, and the faulty sender floods the node between their replies.
func TestRejoinMergesAForkInEitherOrder(t *testing.T) {
	for firstIndex := range 2 {
		node := startRejoinedNode(t)
		root := node.deliver(node.signOpeningLink(1, nil))
		branches, peers := []*evidence.Link{node.signBatchLink(root), node.signBatchLink(root)}, []int{relayMember, otherMember}
		nonce := node.restart()
		for index, branch := range branches {
			node.answer(peers[index], nonce, summarizeTips(branch))
		}
		node.requireRejoined(false)
		for _, index := range []int{firstIndex, 1 - firstIndex} {
			node.floodOpenings(root, floodLength)
			summary, locks := summarizeTips(branches[index]), node.buildLocks(branches[index])
			node.receive(peers[index], &wire.LockReply{Nonce: nonce, Sender: senderMember, Summary: summary, Chain: locks})
			node.advanceTime(200 * time.Millisecond)
			node.requireRejoined(index != firstIndex || index == 1)
		}
		node.requireHead(branches[1])
	}
}
