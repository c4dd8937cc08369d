package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// A new relay repeats the confirmations of its predecessor's last two blocks. A faulty member makes
// itself the successor with a ticket for the next term, and sends two blocks of its own.
func TestSuccessorsBlocksDoNotDisplaceTheStepsThatANewRelayRepeats(t *testing.T) {
	node := startRejoinedNode(t)
	node.electRelay(relayMember)
	link := node.lock(node.signOpeningLink(1, nil))
	node.receive(relayMember, node.certifyBlock(node.sendBlock(relayMember, buildConfirmation(link, link.Ready.Time))))

	nextTerm := node.termCount<<48 + relayMember + 1
	ticket := placeholderLottery{self: otherMember, memberCount: node.GetMemberCount()}.DrawTicket(nextTerm)
	node.receive(otherMember, &wire.Term{Purpose: wire.TermCandidacy, Number: nextTerm, Ticket: ticket})
	if successor := node.engine.GetRelays().Successor; successor != otherMember {
		t.Fatalf("successor is member %d, expected %d", successor, otherMember)
	}
	for height := range byte(2) {
		confirmation := wire.Confirmation{Sender: otherMember, Ready: evidence.Digest{1 + height}}
		node.sendBlock(otherMember, wire.Items{Confirmations: []wire.Confirmation{confirmation}})
	}

	node.electRelay(testedMember)
	node.runTicks(200 * time.Millisecond)
	if !slices.ContainsFunc(node.sent, func(message wire.Message) bool {
		block, isBlock := message.(*wire.Block)
		return isBlock && slices.Contains(block.Header.Entries, node.ComputeConfirmationDigest(link.Ready.Digest))
	}) {
		t.Error("no block of the new relay has the confirmation of its predecessor's last block")
	}
}
