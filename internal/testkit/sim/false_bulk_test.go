package sim

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// runBesideBulkRelay runs the node until it proposes a block itself, for at most timeout. The relay, senderMember, ignores its
// entries, and no peer answers a poll. claimants claim links that the node lacks, and answer each Fetch with one and HasMore.
func (n *testedNode) runBesideBulkRelay(timeout time.Duration, claimants []int) (hasComplained, hasProposed, wasBehind bool) {
	n.t.Helper()
	link := n.deliver(n.signOpeningLink(1, nil))
	claim := &wire.Heads{Heights: make([]uint64, n.GetMemberCount())}
	claim.Heights[senderMember] = 1 << 20
	supplyLinks := func() {
		for _, claimant := range claimants {
			n.receive(claimant, claim)
			link = n.signBatchLink(link)
			deliveries := []evidence.Delivery{{Link: link, Certificate: n.Confirm(n.readNow().Time.Earliest, link.Ready)}}
			n.receive(claimant, &wire.Supply{Purpose: wire.PurposeCatchUp, HasMore: true, Deliveries: deliveries})
		}
		n.advanceTime(20 * time.Millisecond)
	}
	for range 200 {
		supplyLinks()
	}
	n.electRelay(senderMember)
	n.sent, wasBehind = nil, true
	initialFetchCount := n.engine.GetCounters().Fetches
	for end := n.elapsed + timeout; n.elapsed < end && !hasProposed; {
		supplyLinks()
		wasBehind = wasBehind && n.engine.IsBehind()
		sent := n.sent
		n.sent = nil
		for _, message := range sent {
			switch message := message.(type) {
			case *wire.Probe:
				n.receive(otherMember, &wire.ProbeReply{Nonce: message.Nonce})
			case *wire.Complaint:
				hasComplained = true
			case *wire.Block:
				hasProposed = hasProposed || len(message.Proposed) > 0 && message.Proposed[0].Ready.Sender == testedMember
			}
		}
	}
	if n.engine.GetCounters().Fetches == initialFetchCount {
		n.t.Fatal("the node sent no Fetch during the term, so it ignored HasMore")
	}
	return hasComplained, hasProposed, wasBehind
}

// With two claimants an honest peer is ahead, which faulty members can keep up.
func TestRelayThatSuppliesLinksInBulkCannotCensorASender(t *testing.T) {
	for _, claimants := range [][]int{{senderMember}, {senderMember, otherMember}} {
		hasComplained, hasProposed, wasBehind := startPollingNode(t, 4).runBesideBulkRelay(30*time.Second, claimants)
		if isBehindExpected := len(claimants) > 1; wasBehind != isBehindExpected || !hasComplained || !hasProposed {
			t.Errorf("with %d claimants wasBehind is %t, hasComplained %t and hasProposed %t, expected %t, true and true",
				len(claimants), wasBehind, hasComplained, hasProposed, isBehindExpected)
		}
	}
}
