package sim

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testroster"
)

// signLargeBatch returns a batch of the largest body, at the given offset above head.
func (n *testedNode) signLargeBatch(sender int, head evidence.Head, sequenceOffset int) *evidence.Batch {
	head.LastSequence += uint64(sequenceOffset)
	content := evidence.Content{Body: make([]byte, evidence.MaxBodySize)}
	return n.SignBatch(sender, head, n.readNow().Time.Earliest, content)
}

func TestPoolsShareOneLimit(t *testing.T) {
	const memberCount, batchCount, sharedLimit = 40, 7, 48 << 20
	node := &testedNode{Group: testroster.NewGroup(memberCount), t: t}
	node.disk = newDisk(node.Roster)
	node.startEngine()
	for sender := senderMember; sender < memberCount; sender++ {
		node.advanceTime(time.Millisecond)
		for offset := range batchCount {
			node.sendBlock(0, node.signLargeBatch(sender, evidence.Head{Incarnation: 1}, offset))
		}
	}
	var sharedBytes int64
	for sender := senderMember; sender < memberCount; sender++ {
		status := node.engine.GetStreamStatus(sender)
		sharedBytes += max(0, status.PendingBytes-evidence.MaxPayloadSize)
		if isRecent := sender > memberCount/2; status.PendingCount == 0 || isRecent && status.PendingCount < batchCount {
			t.Errorf("sender %d has %d pending entries, expected 1 or more, and all if it is recent",
				sender, status.PendingCount)
		}
	}
	if sharedBytes > sharedLimit {
		t.Errorf("the pools hold %d bytes above their reserves, expected at most %d", sharedBytes, sharedLimit)
	}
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
	node.requireRejected(node.signBatch(opening, 1))
	node.lock(link)
}

func TestSharedLimitKeepsEntriesThatWereReceivedAgain(t *testing.T) {
	const memberCount, batchCount = 40, 7
	node := &testedNode{Group: testroster.NewGroup(memberCount), t: t}
	node.disk = newDisk(node.Roster)
	node.startEngine()
	head := evidence.Head{Incarnation: 1}
	repeated := []*evidence.Batch{node.signLargeBatch(senderMember, head, 0), node.signLargeBatch(senderMember, head, 1)}
	for sender := senderMember + 1; sender < memberCount; sender++ {
		for _, batch := range repeated {
			node.sendBlock(0, batch)
		}
		node.advanceTime(time.Millisecond)
		for offset := range batchCount {
			node.sendBlock(0, node.signLargeBatch(sender, head, offset))
		}
		if count := node.engine.GetStreamStatus(senderMember).PendingCount; count != len(repeated) {
			t.Fatalf("%d repeated batches remain after those of sender %d, expected %d", count, sender, len(repeated))
		}
	}
}
