package sim

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func startPollingNode(t *testing.T, memberCount int) *testedNode {
	t.Helper()
	node := &testedNode{Group: testroster.NewGroup(memberCount), t: t}
	node.disk = newDisk(node.Roster)
	node.rejoinEmptyGroup()
	node.engine.SetReachable(node.readNow(), senderMember, true)
	return node
}

// answerPolls runs the node for duration, while the members 1 to peerCount answer its polls with empty chains.
func (n *testedNode) answerPolls(duration time.Duration, peerCount int) (behindTime time.Duration) {
	const tickInterval = 20 * time.Millisecond
	heights := make([]uint64, n.GetMemberCount())
	for range duration / tickInterval {
		n.elapsed += tickInterval
		if n.elapsed >= n.engine.GetCurrentUntil() {
			behindTime += tickInterval
		}
		n.engine.Tick(n.readNow())
		for _, envelope := range n.engine.TakeOutput().Messages {
			request, isRequest := envelope.Message.(*wire.ProgressRequest)
			if !isRequest {
				continue
			}
			if envelope.To <= peerCount {
				n.engine.Step(n.readNow(), envelope.To, &wire.Progress{Nonce: request.Nonce, Heights: heights})
			}
		}
	}
	return behindTime
}

func TestLapseOfTrustedTimeDiscardsConfirmations(t *testing.T) {
	node := startPollingNode(t, 4)
	node.answerPolls(time.Second, 3)
	node.elapsed += 100 * time.Millisecond
	node.engine.Tick(broadcast.Now{Counter: node.elapsed})
	if behindTime := node.answerPolls(time.Second, 0); behindTime != time.Second {
		t.Errorf("the node is current for %s without a new reply, expected 0s", time.Second-behindTime)
	}
}

func TestOnePeerCannotMakeANodeReportThatItIsBehind(t *testing.T) {
	node := startPollingNode(t, 4)
	link := node.deliver(node.signOpeningLink(1, nil))
	node.runTicks(time.Second)
	node.answerPolls(5*time.Second, relayMember)
	claim := &wire.Heads{Heights: make([]uint64, node.GetMemberCount())}
	claim.Heights[senderMember] = 1000
	node.receive(otherMember, claim)
	for range 50 {
		link = node.signBatchLink(link)
		behindTime := node.answerPolls(100*time.Millisecond, relayMember)
		deliveries := []evidence.Delivery{{Link: link, Certificate: node.Confirm(epoch, link.Ready)}}
		node.engine.Step(node.readNow(), otherMember,
			&wire.Supply{Purpose: wire.PurposeCatchUp, HasMore: true, Deliveries: deliveries})
		node.flush()
		if node.engine.IsBehind() || behindTime != 0 {
			t.Fatalf("the node is behind at height %d, expected it to be current", link.Ready.Height)
		}
	}
	if node.engine.GetCounters().Fetches == 0 {
		t.Fatal("the node sent no Fetch, so it ignored HasMore")
	}
}
