package voter

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// A frozen voter learns that its time is stale from a relay or a sender that was not frozen.
func TestVoterSeesTimeAfterItsOwn(t *testing.T) {
	runClauses(t, clauses{
		"does not vote on the block": func(n *testedNode, root *evidence.Link) {
			entries, expiry := []evidence.Entry{n.signBatch(root, 1)}, n.GetTime().Add(wire.ComputeVotingTime(n.Roster))
			for _, offset := range []evidence.Time{1, 0} {
				countBefore := n.voter.VoteCount
				n.voter.HandleBlock(wire.NewBlock(n.Roster, roletest.Relay, expiry+offset, entries))
				roletest.RequireEqual(t, "has voted", n.voter.VoteCount > countBefore, offset == 0)
			}
		},
		"rejects the batch until the time of its last bulletin": func(n *testedNode, root *evidence.Link) {
			batch := n.signBatch(root, 1)
			last := evidence.Bulletin{Content: evidence.Content{Topic: "halt"}, Accepted: n.GetTime() + 1}
			batch.Payload = evidence.AppendBulletin(batch.Payload, &last)
			n.requireRejected(batch)
			n.AdvanceTime(1)
			n.requireAccepted(batch)
		},
	})
}
