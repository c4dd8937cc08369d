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

func TestEchoLockOutlastsItsEvictedPayload(t *testing.T) {
	node := startRejoinedNode(t)
	opening := node.deliver(node.signOpeningLink(1, nil))
	link := node.signBatchLink(opening)
	node.requireAccepted(link.Subject)
	for offset := range 2 + int(node.Limits.WindowBytes/evidence.MaxBodySize) {
		node.sendBlock(0, node.signLargeBatch(senderMember, link.GetHead(), offset))
	}
	node.requireRejected(link.Ready)
	node.requireRejected(node.signBatch(opening))
	node.lock(link)
}
