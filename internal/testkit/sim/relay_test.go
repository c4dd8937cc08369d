package sim

import (
	"testing"
	"time"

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

// submit hands the relay a submission, and returns the block that has an item of senderMember, or nil.
func (n *testedNode) submit(submit *wire.Submit) *wire.Block {
	n.sent = nil
	n.receive(senderMember, submit)
	// Earlier blocks without votes delay the next one by less than this.
	n.advanceTime(n.Limits.BlockLifetime / 3)
	for _, sent := range n.sent {
		if block, isBlock := sent.(*wire.Block); isBlock && block.GetSender(0) == senderMember {
			return block
		}
	}
	return nil
}

func TestAttachedLockLetsRelayAndVoterAcceptItsChild(t *testing.T) {
	relay, voter := startRelay(t), startRejoinedNode(t)
	voter.electRelay(relayMember)
	parent := relay.signOpeningLink(1, nil)
	submit := &wire.Submit{Entries: []evidence.Entry{relay.signBatch(parent)}}
	if relay.submit(submit) != nil {
		t.Fatal("the relay took a batch without its predecessor")
	}
	submit.Locks = relay.buildLocks(parent)
	relayed := relay.submit(submit)
	if relayed == nil || len(relayed.Proposed) != 1 {
		t.Fatal("the relay did not take a batch with its predecessor")
	}
	voter.elapsed = time.Duration(relayed.Round - epoch)
	voter.requireRejected(buildConfirmation(parent, parent.Ready.Time))
	block := wire.NewBlock(voter.Roster, relayMember, relayed.Round, relayed.Items)
	block.Locks = relayed.Locks
	voter.receive(relayMember, block)
	if vote := takeMessage[*wire.Vote](voter).Vote; len(vote.Rejected) > 0 {
		t.Fatalf("the voter rejected the items %08b of %s, expected none", vote.Rejected, describeBlock(block))
	}
}

// A connection that was silent delivers its queued messages before the transport reports it as reachable again.
func TestTermCertificateCountsIfItPrecedesTheReportOfItsLink(t *testing.T) {
	node := startRejoinedNode(t)
	node.engine.SetReachable(node.readNow(), relayMember, false)
	node.receive(relayMember, buildTermCertificate(node.Roster, 1<<48))
	node.engine.SetReachable(node.readNow(), relayMember, true)
	node.advanceTime(handoverTime)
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
