package sim

import (
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// startRelay returns a rejoined node that is the group's relay.
func startRelay(t *testing.T) *testedNode {
	t.Helper()
	node := startRejoinedNode(t)
	node.electRelay(testedMember)
	// The first block of a term waits for submissions.
	node.advanceTime(node.Limits.BlockLifetime / 3)
	return node
}

// submit hands the relay a submission, and returns the block that has its first entry, or nil.
func (n *testedNode) submit(submit *wire.Submit) *wire.Block {
	n.sent = nil
	n.receive(senderMember, submit)
	// Earlier blocks without votes delay the next one by less than this.
	n.advanceTime(n.Limits.BlockLifetime / 3)
	return n.findBlock(submit.Entries[0])
}

// findBlock returns the first sent block that has entry, or nil.
func (n *testedNode) findBlock(entry evidence.Entry) *wire.Block {
	for _, sent := range n.sent {
		if block, isBlock := sent.(*wire.Block); isBlock && slices.Contains(block.Entries, entry) {
			return block
		}
	}
	return nil
}

func TestAttachedLinkLetsRelayAndVoterAcceptAReadyEntry(t *testing.T) {
	relay, voter := startRelay(t), startRejoinedNode(t)
	link := relay.signOpeningLink(1, nil)
	submit := &wire.Submit{Entries: []evidence.Entry{link.Ready}}
	if relay.submit(submit) != nil {
		t.Fatal("the relay took a ready entry without its link")
	}
	submit.Links = []evidence.Delivery{{Link: link}}
	relayed := relay.submit(submit)
	if relayed == nil {
		t.Fatal("the relay did not take a ready entry with its link")
	}
	voter.requireRejected(link.Ready)
	expiry := voter.readNow().Time.Earliest.Add(voter.Limits.BlockLifetime / 2)
	block := wire.NewBlock(voter.Roster, relayMember, expiry, []evidence.Entry{link.Ready})
	block.Links = relayed.Links
	voter.receive(relayMember, block)
	if !takeMessage[*wire.Vote](voter).Vote.Accepts(0) {
		t.Fatal("the voter rejected a ready entry with the relay's links")
	}
}

// A connection that was silent delivers its queued messages before the transport reports it as reachable again.
func TestTermRequestCountsIfItPrecedesTheReportOfItsLink(t *testing.T) {
	node := startRejoinedNode(t)
	request := &wire.Term{Requested: 1 << 48}
	node.engine.SetReachable(node.readNow(), relayMember, false)
	node.receive(relayMember, request)
	node.engine.SetReachable(node.readNow(), relayMember, true)
	node.receive(otherMember, request)
	if changeCount := node.engine.GetCounters().TermChanges; changeCount != 1 {
		t.Fatalf("the term changed %d times, expected 1", changeCount)
	}
}

func TestRelayLimitsTheBytesThatItRelaysAgain(t *testing.T) {
	relay := startRelay(t)
	root := relay.deliver(relay.signOpeningLink(1, nil))
	content := evidence.Content{Body: make([]byte, evidence.MaxBodySize)}
	batch := relay.SignBatch(senderMember, root.GetHead(), relay.readNow().Time.Earliest, content)
	const submissionCount = 24
	blockCount := 0
	for range submissionCount {
		if relay.submit(&wire.Submit{Entries: []evidence.Entry{batch}}) != nil {
			blockCount++
		}
	}
	if blockCount < 3 || blockCount > submissionCount/3 {
		t.Fatalf("%d of %d submissions were relayed, expected 3 to a third of them", blockCount, submissionCount)
	}
}
