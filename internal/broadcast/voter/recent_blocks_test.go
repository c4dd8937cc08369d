package voter

import (
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestCertificateMayPrecedeItsBlock(t *testing.T) {
	node, root := startNode(t)
	links := node.restampChain(root, node.BuildBatchLinks(root, 2, 1)...)
	block := node.buildBlock(roletest.Relay, links...)
	roletest.RequireEqual(t, "isConfirmationDue", node.handleCertificate(node.certifyBlock(block)), false)
	node.handleCertificate(node.CertifyAs(roletest.Relay, node.GetTime(), node.ComputeConfirmationDigest(links[0].Ready.Digest)))
	roletest.RequireEqual(t, "hasCertificate", node.ledger.HandleBlock(block, true), true)
	node.flush()
	node.requireHeights(3, 2)
}

func TestBlockOfTheGroupsRelayReplaysNoCertificateOfAnotherMember(t *testing.T) {
	node, root := startNode(t)
	parent := node.buildLink(root)
	late, other := node.buildBlock(roletest.Relay, parent), node.buildBlock(roletest.Other, node.buildLink(parent))
	node.ledger.HandleBlock(other, false)
	node.handleCertificate(node.certifyBlock(other))
	node.handleCertificate(node.certifyBlock(late))
	node.ledger.HandleBlock(late, true)
	node.requireHeights(2, 1)
	node.ledger.HandleBlock(other, false)
	node.requireHeights(3, 1)
}

func TestCertificatesAboveAGapApplyOnceTheGapCloses(t *testing.T) {
	node, root := startNode(t)
	missed := node.buildLink(root)
	for parent := missed; parent.Ready.Height < 100; {
		items := buildConfirmationItems(parent, parent.Ready.Time)
		parent = node.buildLink(parent)
		items.Proposed = []*evidence.Link{parent}
		block := wire.NewBlock(node.Roster, roletest.Relay, parent.Ready.Time, items)
		node.ledger.HandleBlock(block, true)
		node.handleCertificate(node.certifyBlock(block))
	}
	// Each pass over a chain allocates, so the count bounds the passes of a replay.
	roletest.RequireBetween(t, "allocation count", int(testing.AllocsPerRun(10, node.ledger.replayBlocks)), 0, 3*chain.MaxLength)
	node.requireHeights(1, 1)
	node.lock(missed)
	node.requireHeights(100, 99)
}

func TestCertificateOfAChildLocksItsParentInTheSameBlock(t *testing.T) {
	node, root := startNode(t)
	links := node.restampChain(root, node.BuildBatchLinks(root, 3, 1)...)
	aboveGap := node.BuildOpeningLinks(roletest.Other, nil, 2)
	block := node.buildBlock(roletest.Relay, slices.Concat(links, node.stampChain(node.GetTime(), aboveGap[0], aboveGap[1].Subject))...)
	votes := node.certifyBlock(block).Votes
	votes[0].Reject(0)
	votes[0].Reject(2)
	node.ledger.HandleBlock(block, true)
	node.handleCertificate(node.NewCertificate(block.Header, votes))
	node.requireLocks(links[:2]...)
	roletest.RequireEqual(t, "height above the gap", node.state.GetHead(roletest.Other).Height, 0)
}

func TestSettledBlocksAreRemovedAlsoIfTheyOverlap(t *testing.T) {
	node, root := startNode(t)
	node.handleCertificate(node.CertifyAs(roletest.Relay, node.GetTime().Add(-node.Limits.BlockLifetime), evidence.Digest{1}))
	var previous *wire.Block
	for range 100 {
		block := wire.NewBlock(node.Roster, roletest.Relay, node.startRound(), buildConfirmationItems(root, 1))
		if node.ledger.HandleBlock(block, true); previous != nil {
			node.handleCertificate(node.certifyBlock(previous))
		}
		previous = block
	}
	roletest.RequireBetween(t, "record count", len(node.ledger.blocks.ofGroupRelays.records), 1, 3)
}

// Any member can become the successor, and then shares a list with the relay.
func TestFloodEvictsOnlyTheBlocksOfItsOwnRelay(t *testing.T) {
	for _, test := range []struct {
		proposer, bodySize int
		isFloodOfSuccessor bool
	}{
		{roletest.Relay, 1, true}, {roletest.Relay, evidence.MaxBodySize, true}, {roletest.Relay, evidence.MaxBodySize, false},
		{roletest.Sender, 1, false}, {roletest.Sender, evidence.MaxBodySize, false},
	} {
		node, root := startNode(t)
		link, flooded := node.buildLink(root), node.BuildBatchLinks(node.BuildOpeningLink(roletest.Other, 1, nil), 1, test.bodySize)
		block := node.buildBlock(test.proposer, link)
		node.ledger.HandleBlock(block, test.proposer == roletest.Relay)
		for index := range 1000 {
			flood := wire.NewBlock(node.Roster, roletest.Other, node.GetTime()+evidence.Time(index), wire.Items{Proposed: flooded})
			node.ledger.HandleBlock(flood, test.isFloodOfSuccessor)
		}
		recordCount, payloadSize := 0, int64(0)
		for record := range node.ledger.blocks.iterateRecords {
			recordCount, payloadSize = recordCount+1, payloadSize+chain.SumPayloadSizes(record.proposed)
		}
		roletest.RequireBetween(t, "record count", recordCount, 1, 257)
		roletest.RequireBetween(t, "payload size", payloadSize, 1, maxRecordBytes)
		node.handleCertificate(node.certifyBlock(block))
		node.requireLocks(link)
	}
}

func TestCertificatesOfOneBlockAreBounded(t *testing.T) {
	node, root := startNode(t)
	certificate := node.certifyBlock(node.buildBlock(roletest.Relay, node.buildLink(root)))
	for range 100 {
		node.handleCertificate(certificate)
	}
	roletest.RequireEqual(t, "certificate count", len(node.ledger.blocks.ofGroupRelays.records[0].certificates), maxInFlightCount)
}

func TestUndeliveredLinkOfOneSenderHoldsNoLaterRecord(t *testing.T) {
	for _, isRejected := range []bool{false, true} {
		node, head := startNode(t)
		block := node.buildBlock(roletest.Relay, node.BuildOpeningLink(roletest.Other, 1, nil))
		votes := node.certifyBlock(block).Votes
		if isRejected {
			votes[0].Reject(0)
		}
		node.ledger.HandleBlock(block, true)
		node.handleCertificate(node.NewCertificate(block.Header, votes))
		for range 20 {
			head = node.buildLink(head)
			block = node.buildBlock(roletest.Relay, head)
			node.ledger.HandleBlock(block, true)
			node.handleCertificate(node.certifyBlock(block))
			node.handleCertificate(node.Confirm(node.GetTime(), head.Ready))
			node.AdvanceTime(node.Limits.BlockLifetime / 2)
		}
		node.requireHeights(21, 21)
		roletest.RequireBetween(t, "record count", len(node.ledger.blocks.ofGroupRelays.records), 1, 2*maxInFlightCount)
	}
}
