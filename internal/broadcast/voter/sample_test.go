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
		"no sample": {-time.Hour, true}, "source within the stamp": {time.Millisecond, true}, "freeze": {time.Second, false},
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
			roletest.RequireEqual(t, "latest", vote.Interval.Latest, arrival.Time.Latest.Add(max(test.lead, 0)))
		})
	}
}

// A release time is at most the block's expiry, so no vote can state a later sample.
func TestConfirmationCoversASampleOrIsWithheld(t *testing.T) {
	for freezeLength, expectedCount := range map[time.Duration]int{time.Second: 1, 5 * time.Second: 0} {
		node, root := startNode(t)
		node.Member.Now.IsSourceResponsive = true
		node.voter.HandleBlock(wire.NewBlock(node.Roster, roletest.Relay, node.startRound(), buildConfirmationItems(root, root.Ready.Time)))
		sourceLatest := node.Member.Now.Time.Latest.Add(freezeLength)
		node.voter.HandleSample(node.Member.Now.Counter, func(time.Duration) evidence.Time { return sourceLatest })
		node.voter.Run()
		roletest.RequireEqual(t, "vote count", len(node.votes), expectedCount)
		for _, cast := range node.votes {
			roletest.RequireEqual(t, "latest", cast.Vote.Interval.Latest, sourceLatest)
		}
	}
}

// A late echo would complete the quorum of f+1 timely votes, which are those of faulty members and of one without a sample.
func TestEchoIsWithheldIfItsSampleIsAfterTheExpiry(t *testing.T) {
	node, root := startNode(t)
	node.Member.Now.IsSourceResponsive = true
	block := node.buildBlock(roletest.Relay, node.buildLink(root))
	node.voter.HandleBlock(block)
	node.voter.HandleSample(node.Member.Now.Counter, func(time.Duration) evidence.Time { return block.Header.Expiry })
	node.voter.Run()
	roletest.RequireEqual(t, "vote count", len(node.votes), 0)
}
