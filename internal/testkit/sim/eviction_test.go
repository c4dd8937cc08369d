package sim

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// signLargeBatch returns a batch of the largest body, at the given offset above head.
func (n *testedNode) signLargeBatch(sender int, head evidence.Head, sequenceOffset int) *evidence.Batch {
	head.LastSequence += uint64(sequenceOffset)
	content := evidence.Content{Body: make([]byte, evidence.MaxBodySize)}
	return n.SignBatch(sender, head, n.readNow().Time.Earliest, content)
}

// floodOpenings has senderMember propose count rival opening entries after parent.
func (n *testedNode) floodOpenings(parent *evidence.Link, count int) {
	for incarnation := range uint64(count) {
		n.sendBlock(senderMember, buildProposal(n.signOpeningLink(2+incarnation, parent)))
	}
}

// A lock without its payload could never be finished, and would keep the member from ever being complete.
func TestEchoOutlastsItsEvictedPayloadAndALateCertificateLocksNothing(t *testing.T) {
	const cacheBytes = 16 << 20
	node := startRejoinedNode(t)
	opening := node.deliver(node.signOpeningLink(1, nil))
	earlier, link := node.signBatchLink(opening), node.signBatchLink(opening)
	block := node.requireAccepted(buildProposal(link))
	for offset := range 2 + cacheBytes/evidence.MaxBodySize {
		node.sendBlock(senderMember, buildProposal(node.signLink(link, node.signLargeBatch(senderMember, link.GetHead(), offset))))
	}
	node.receive(senderMember, node.certifyBlock(block))
	node.requireHead(opening)
	node.requireRejected(buildConfirmation(link, link.Ready.Time))
	node.requireRejected(buildProposal(earlier))
	node.requireAccepted(buildConfirmation(node.lock(link), link.Ready.Time))
}
