package sim

import (
	"fmt"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testheap"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Each faulty sender has a window of links certified and none confirmed, with the largest certificates.
func TestUnconfirmedLinksOfALargeGroupFitTheMemoryLimit(t *testing.T) {
	const memberCount, maxSize = 301, 256 << 20
	node := &storedNode{certificateNode: newCertificateNode(t, memberCount)}
	initialSize, nonce := testheap.MeasureSize(), node.startFromDirectory(t.TempDir())
	for _, peer := range node.ranking {
		node.answer(peer, nonce, wire.Summary{})
	}
	var violation error
	for index, sender := range node.ranking[:node.GetFaultBound()] {
		var tip *evidence.Link
		for range windowLinkCount - 1 {
			head := getHead(tip)
			opening := node.SignOpening(sender, head.Incarnation+1, head)
			tip = node.SignLink(head, opening, node.buildFullCertificate(sender, opening))
			certified := evidence.Delivery{Link: tip, Certificate: node.buildFullCertificate(sender, tip.Ready)}
			node.engine.Step(node.readNow(), otherMember, &wire.Supply{Deliveries: []evidence.Delivery{certified}})
		}
		node.commitMessage(&wire.Supply{})
		if size := testheap.MeasureSize() - initialSize; size > maxSize {
			violation = fmt.Errorf("the node retains %d MiB for %d faulty senders, expected at most %d MiB", size>>20, index+1, maxSize>>20)
			break
		}
	}
	knownbug.ExpectFailure(t, "K25", violation)
}
