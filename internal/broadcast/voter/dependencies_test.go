package voter

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestVoteWaitsForAMissingBlockOrCertificateUntilItsTimeout(t *testing.T) {
	for name, test := range map[string]struct{ isBlockMissing, isSupplied bool }{
		"late block": {true, true}, "lost block": {true, false}, "late certificate": {false, true}, "lost certificate": {false, false},
	} {
		t.Run(name, func(t *testing.T) {
			node, root := startNode(t)
			link := node.buildLink(root)
			earlier := node.buildBlock(roletest.Relay, link)
			handleFirst := func() { node.ledger.HandleBlock(earlier, true) }
			handleSecond := func() { node.handleCertificate(node.certifyBlock(earlier)) }
			if test.isBlockMissing {
				handleFirst, handleSecond = handleSecond, handleFirst
			}
			handleFirst()
			items := buildConfirmationItems(link, earlier.Round)
			node.voter.HandleBlock(wire.NewBlock(node.Roster, roletest.Relay, node.startRound(), items))
			node.flush()
			roletest.RequireEqual(t, "vote count during the wait", len(node.votes), 0)
			if test.isSupplied {
				handleSecond()
			} else {
				node.AdvanceTime(node.voter.GetDeadline() - node.Member.Now.Counter)
			}
			node.flush()
			roletest.RequireEqual(t, "vote count", len(node.votes), 1)
			roletest.RequireEqual(t, "acceptance", node.votes[0].Vote.Accepts(0), test.isSupplied)
		})
	}
}

// Any member can become the successor, whose blocks the ledger keeps with those of the relay.
func TestVoteWaitsOnlyForTheActingRelay(t *testing.T) {
	node, root := startNode(t)
	link := node.buildLink(root)
	earlier := node.buildBlock(roletest.Other, link)
	node.ledger.HandleBlock(earlier, true)
	node.voter.HandleBlock(wire.NewBlock(node.Roster, roletest.Other, node.startRound(), buildConfirmationItems(link, earlier.Round)))
	node.flush()
	roletest.RequireEqual(t, "vote count", len(node.votes), 1)
}

// The voter asks after every input, and a faulty relay chooses the length of the search.
func TestDependencyIsSearchedAgainOnlyAfterAMessageOfARelay(t *testing.T) {
	node, root := startNode(t)
	link := node.buildLink(root)
	earlier := node.buildBlock(roletest.Relay, link)
	node.ledger.HandleBlock(earlier, true)
	block := wire.NewBlock(node.Roster, roletest.Relay, node.startRound(), buildConfirmationItems(link, earlier.Round))
	roletest.RequireEqual(t, "first result", node.ledger.HasMissingDependency(block), true)
	// A further search would find no record.
	node.ledger.blocks.ofGroupRelays.removeRecord(len(node.ledger.blocks.ofGroupRelays.records) - 1)
	node.ledger.HandleBlock(node.buildBlock(roletest.Other, link), false)
	roletest.RequireEqual(t, "result after a block of another member", node.ledger.HasMissingDependency(block), true)
	node.ledger.HandleBlock(block, true)
	roletest.RequireEqual(t, "result after a block of the relay", node.ledger.HasMissingDependency(block), false)
}
