package sim

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testheap"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestLocksOfAscendingRoundsFitTheMemoryLimitOfALargeGroup(t *testing.T) {
	if err := lockChainsOfALargeGroup(t, false); err != nil {
		t.Error(err)
	}
}

// No certificate outranks that of an ancestor, so the node needs them all.
func TestUnconfirmedLinksOfALargeGroupFitTheMemoryLimit(t *testing.T) {
	if err := lockChainsOfALargeGroup(t, true); err != nil {
		t.Error(err)
	}
}

// lockChainsOfALargeGroup has a window of links of each faulty sender locked and none confirmed, with the largest certificates.
func lockChainsOfALargeGroup(t *testing.T, hasDescendingRounds bool) error {
	t.Helper()
	const memberCount, maxSize = 301, 256 << 20
	node := &storedNode{certificateNode: newCertificateNode(t, memberCount)}
	initialSize, nonce := testheap.MeasureSize(), node.startFromDirectory(t.TempDir())
	for _, peer := range node.ranking {
		node.answer(peer, nonce, wire.Summary{})
	}
	for index, sender := range node.ranking[:node.GetFaultBound()] {
		chain, _ := node.signLongestChain(sender)
		for index := len(chain) - 1; index >= 0 && hasDescendingRounds; index-- {
			chain[index].Certificate = node.buildFullCertificate(sender, node.startRound(), chain[index].Ready.Digest)
		}
		node.engine.Step(node.readNow(), otherMember, &wire.Supply{Locks: chain[:windowLinkCount-1]})
		node.commitMessage(otherMember, &wire.Supply{})
		if count := node.engine.GetStreamStatus(sender).LockCount; count != windowLinkCount-1 {
			return fmt.Errorf("sender %d has %d locks, expected %d", sender, count, windowLinkCount-1)
		} else if size := testheap.MeasureSize() - initialSize; size > maxSize {
			return fmt.Errorf("the node retains %d MiB for %d faulty senders, expected at most %d MiB", size>>20, index+1, maxSize>>20)
		}
	}
	t.Logf("the node retains %d MiB", (testheap.MeasureSize()-initialSize)>>20)
	runtime.KeepAlive(node)
	return nil
}

// lockLargestChain has the node lock linkCount links of sender: a window of batches, and then opening entries. Each has a full certificate.
func (n *storedNode) lockLargestChain(sender, linkCount int) {
	var locks []evidence.Delivery
	for _, link := range n.signAbandonedChain(sender)[:linkCount] {
		locks = append(locks, n.buildFullLock(link))
	}
	n.commitMessage(otherMember, &wire.Supply{Locks: locks})
	if actual := n.engine.GetStreamStatus(sender).LockCount; actual != linkCount {
		n.t.Fatalf("sender %d has %d locks, expected %d", sender, actual, linkCount)
	}
}

// The faulty senders leave their largest chains unconfirmed. The node then lags, and gets a window of each honest sender as locks.
func TestLocksOfTheReferenceGroupFitTheMemoryLimit(t *testing.T) {
	const maxSize = 256 << 20
	node := &storedNode{certificateNode: newCertificateNode(t, referenceMemberCount)}
	initialSize, nonce := testheap.MeasureSize(), node.startFromDirectory(t.TempDir())
	for _, peer := range node.ranking {
		node.answer(peer, nonce, wire.Summary{})
	}
	for _, sender := range node.ranking[:node.GetFaultBound()] {
		node.lockLargestChain(sender, windowLinkCount-1)
	}
	size := testheap.MeasureSize() - initialSize
	if t.Logf("the node retains %d MiB for the faulty senders", size>>20); size > maxSize/2 {
		t.Errorf("the node retains %d bytes for the faulty senders, expected at most %d", size, maxSize/2)
	}
	for _, sender := range node.ranking[node.GetFaultBound():] {
		node.lockLargestChain(sender, windowLinkCount/2)
	}
	size = testheap.MeasureSize() - initialSize
	if t.Logf("the node retains %d MiB for all senders", size>>20); size > maxSize {
		t.Errorf("the node retains %d bytes for all senders, expected at most %d", size, maxSize)
	}
	runtime.KeepAlive(node)
}
