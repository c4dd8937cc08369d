package sim

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The limits of internal/broadcast that the tests in this file reach.
const windowLinkCount, poolLength = 64, 160

// A liar makes a part of the next link the oldest candidate of a full pool, just before the link is supplied.
func TestSuppliedLinkDoesNotEvictItsOwnSubject(t *testing.T) {
	node := startRejoinedNode(t)
	root := node.deliver(node.signOpeningLink(1, nil))
	next := node.signBatchLink(root)
	node.sendBlock(0, next.Subject)
	for incarnation := range uint64(poolLength - 1) {
		node.sendBlock(0, node.signOpening(2+incarnation, root))
	}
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
	next := node.signOpening(windowLinkCount+1, tip)
	node.requireRejected(next)
	node.requireAccepted(tip.Ready)
	node.deliver(tip)
	node.requireAccepted(next)
}

func TestRejoinMergesNoTipBehindAMissingOne(t *testing.T) {
	node, nonce := startNode(t)
	held := node.signOpeningLink(2, nil)
	missing := node.signOpeningLink(1, nil)
	node.supply(held)
	node.answer(relayMember, nonce, wire.Summary{})
	node.answer(otherMember, nonce, summarizeTips(missing, held))
	node.requireTips()
	node.supply(missing)
	node.advanceTime(100 * time.Millisecond)
	node.requireRejoined(true)
	node.requireTips(held)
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
	node.receive(relayMember, &wire.Supply{Purpose: wire.PurposePush, Deliveries: []evidence.Delivery{{Link: link}}})
	node.receive(otherMember, &wire.Supply{Purpose: wire.PurposeCatchUp})
	node.requireRejoined(false)
	node.advanceTime(100 * time.Millisecond)
	node.requireRejoined(true)
}

// The node pauses its input by GetUnsyncedBytes, so a vote that adds no lock must count too.
func TestVotesThatWaitForASyncCountAsUnsynced(t *testing.T) {
	node := startRejoinedNode(t)
	engine, now := node.engine, node.readNow()
	expiry := now.Time.Earliest.Add(node.Limits.BlockLifetime / 2)
	block := wire.NewBlock(node.Roster, relayMember, expiry, []evidence.Entry{node.signOpening(1, nil)})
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
