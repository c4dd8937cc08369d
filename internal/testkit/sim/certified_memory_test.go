package sim

import (
	"fmt"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testheap"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Each faulty sender has a window of links locked and none confirmed, with the largest certificates.
func TestUnconfirmedLinksOfALargeGroupFitTheMemoryLimit(t *testing.T) {
	const memberCount, maxSize = 301, 256 << 20
	node := &storedNode{certificateNode: newCertificateNode(t, memberCount)}
	initialSize, nonce := testheap.MeasureSize(), node.startFromDirectory(t.TempDir())
	for _, peer := range node.ranking {
		node.answer(peer, nonce, wire.Summary{})
	}
	var violation error
	for index, sender := range node.ranking[:node.GetFaultBound()] {
		chain, _ := node.signLongestChain(sender)
		node.engine.Step(node.readNow(), otherMember, &wire.Supply{Locks: chain[:windowLinkCount-1]})
		node.commitMessage(otherMember, &wire.Supply{})
		if size := testheap.MeasureSize() - initialSize; size > maxSize {
			violation = fmt.Errorf("the node retains %d MiB for %d faulty senders, expected at most %d MiB", size>>20, index+1, maxSize>>20)
			break
		}
	}
	knownbug.ExpectFailure(t, "K25", violation)
}
