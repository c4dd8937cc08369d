package sim

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// windowLinkCount is the limit of a chain of locks, and floodLength exceeds what a voter keeps of one member's entries and blocks.
const windowLinkCount, floodLength = 64, 160

// A liar makes the next link the oldest of a full cache, just before it is supplied.
func TestSuppliedLinkDoesNotEvictItsOwnSubject(t *testing.T) {
	node := startRejoinedNode(t)
	root := node.deliver(node.signOpeningLink(1, nil))
	next := node.signBatchLink(root)
	node.sendBlock(senderMember, buildProposal(next))
	node.floodOpenings(root, floodLength-1)
	node.deliver(next)
	if head := node.disk.heads[senderMember]; head != next.GetHead() {
		t.Fatalf("head is %+v, expected %+v", head, next.GetHead())
	}
}

func TestOpeningBeyondTheWindowLeavesTheChainCertifiable(t *testing.T) {
	node := startRejoinedNode(t)
	var tip *evidence.Link
	for incarnation := range uint64(windowLinkCount) {
		tip = node.lock(node.signOpeningLink(1+incarnation, tip))
	}
	next := buildProposal(node.signOpeningLink(windowLinkCount+1, tip))
	node.requireRejected(next)
	node.requireAccepted(buildConfirmation(tip, tip.Ready.Time))
	node.deliver(tip)
	node.requireAccepted(next)
}

func TestRejoinEndsOnlyWithEveryTipOfAnAnswer(t *testing.T) {
	node, nonce := startNode(t)
	held := node.lock(node.signOpeningLink(1, nil))
	missing := node.signBatchLink(held)
	node.answer(relayMember, nonce, wire.Summary{})
	node.answer(otherMember, nonce, summarizeTips(missing, held))
	node.advanceTime(100 * time.Millisecond)
	node.requireRejoined(false)
	node.lock(missing)
	node.advanceTime(100 * time.Millisecond)
	node.requireRejoined(true)
	node.requireTips(missing)
}

// A pass over the answers takes up to n² steps, and a liar causes a fetch with each false claim.
func TestEmptyReplyStartsNoPassOverTheAnswers(t *testing.T) {
	node, nonce := startNode(t)
	link := node.signOpeningLink(1, nil)
	node.answer(relayMember, nonce, wire.Summary{})
	node.answer(otherMember, nonce, summarizeTips(link))
	claim := &wire.Heads{Heights: make([]uint64, node.GetMemberCount())}
	claim.Heights[senderMember] = 100
	node.receive(otherMember, claim)
	node.advanceTime(100 * time.Millisecond)
	takeMessage[*wire.Fetch](node)
	node.receive(relayMember, &wire.Supply{Purpose: wire.PurposePush, Locks: node.buildLocks(link)})
	node.receive(otherMember, &wire.Supply{Purpose: wire.PurposeCatchUp})
	node.requireRejoined(false)
	node.advanceTime(100 * time.Millisecond)
	node.requireRejoined(true)
}

// The node pauses its input by GetUnsyncedBytes, so a vote that adds no lock must count too.
func TestVotesThatWaitForASyncCountAsUnsynced(t *testing.T) {
	node := startRejoinedNode(t)
	link := node.signOpeningLink(1, nil)
	engine, now := node.engine, node.readNow()
	block := wire.NewBlock(node.Roster, relayMember, now.Time.Earliest, buildConfirmation(link, link.Ready.Time))
	block.Locks = node.buildLocks(link)
	requireGrowth := func() {
		t.Helper()
		before := engine.GetUnsyncedBytes()
		if engine.Step(now, relayMember, block); engine.GetUnsyncedBytes() <= before {
			t.Fatalf("unsynced bytes are %d after a vote, expected more than %d", engine.GetUnsyncedBytes(), before)
		}
	}
	requireGrowth()
	requireGrowth()
	engine.TakeWrite(now, false)
	requireGrowth()
	if engine.ConfirmSync(now); engine.GetUnsyncedBytes() != 0 {
		t.Fatalf("unsynced bytes are %d after the sync, expected 0", engine.GetUnsyncedBytes())
	}
}
