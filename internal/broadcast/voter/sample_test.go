package voter

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestEchoWaitsForASampleFromAfterItsBlock(t *testing.T) {
	for name, test := range map[string]struct {
		lead     time.Duration
		isTimely bool
	}{
		"no sample": {-time.Hour, true}, "source within the stamp": {time.Millisecond, true}, "freeze": {5 * time.Second, false},
	} {
		t.Run(name, func(t *testing.T) {
			node, root := startNode(t)
			node.Member.Now.IsSourceResponsive = true
			block := node.buildBlock(roletest.Relay, node.buildLink(root))
			arrival, stampEnd := node.Member.Now, block.Round.Add(node.Limits.StampWindow)
			getLatest := func(time.Duration) evidence.Time { return arrival.Time.Latest.Add(test.lead) }
			node.voter.HandleBlock(block)
			requests := []bool{node.voter.TakeSampleRequest(), node.voter.TakeSampleRequest()}
			roletest.RequireElements(t, "requests", requests, true, false)
			node.voter.HandleSample(arrival.Counter-1, getLatest)
			node.voter.Run()
			roletest.RequireEqual(t, "vote count after an earlier sample", len(node.votes), 0)
			node.voter.HandleSample(arrival.Counter, getLatest)
			node.voter.Run()
			vote := node.votes[0].Vote
			roletest.RequireElements(t, "accepts, isTimely", []bool{vote.Accepts(0), vote.Interval.Latest <= stampEnd}, true, test.isTimely)
			roletest.RequireEqual(t, "latest", vote.Interval.Latest, min(arrival.Time.Latest.Add(max(test.lead, 0)), stampEnd+1))
		})
	}
}

func TestVoteWithoutFreshLinksWaitsForNoSample(t *testing.T) {
	node, root := startNode(t)
	node.Member.Now.IsSourceResponsive = true
	node.takeVote(wire.NewBlock(node.Roster, roletest.Relay, node.startRound(), buildConfirmationItems(root, root.Ready.Time)))
	roletest.RequireEqual(t, "request", node.voter.TakeSampleRequest(), false)
}
