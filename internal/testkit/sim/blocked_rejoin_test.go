package sim

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// replyWithChain answers a request of the query with nonce as otherMember, whose state is summary.
func (n *testedNode) replyWithChain(nonce evidence.Digest, summary wire.Summary, links ...*evidence.Link) {
	n.receive(otherMember, &wire.LockReply{Nonce: nonce, Sender: senderMember, Summary: summary, Chain: chain.WrapLinks(links)})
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
	node.requireAccepted(node.signBatchLink(head).Subject)
}

func TestRejoinNeedsNoTwoChainsOfAForkInItsPoolAtOnce(t *testing.T) {
	node := startRejoinedNode(t)
	root := node.deliver(node.signOpeningLink(1, nil))
	branches := []*evidence.Link{node.signBatchLink(root), node.signBatchLink(root)}
	nonce, summary := node.restart(), summarizeTips(branches...)
	summary.Fork = []*evidence.Ready{branches[0].Ready, branches[1].Ready}
	node.answer(relayMember, nonce, wire.Summary{})
	node.answer(otherMember, nonce, summary)
	for _, branch := range branches {
		node.requireRejoined(false)
		for incarnation := range uint64(poolLength) {
			node.sendBlock(0, node.signOpening(2+incarnation, root))
		}
		node.replyWithChain(nonce, summary, branch)
	}
	node.requireRejoined(true)
}
