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
