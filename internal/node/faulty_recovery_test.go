package node

import (
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/epoch"
)

// Only member 1 has the heights 1 to 3, and only member 2 the heights 11 to 15. No member stores links that it has skipped.
func TestRecoveryFetchesTheBoundsOfLossesThatOnlyOneMemberHas(t *testing.T) {
	t.Parallel()
	c := newCluster(t, 4)
	links, _ := c.buildLongChain(30)
	c.storeLinks(c.hosts[1], links[:3])
	c.storeSkippedChain(c.hosts[2], links[10:15])
	c.storeSkippedChain(c.hosts[0], links[20:])
	c.storeSkippedChain(c.hosts[3], links[20:])
	for _, host := range c.hosts {
		host.settings.FetchesHistory = false
		c.markRestored(host, host.disk)
		c.startNode(host)
	}
	c.waitForRecovery(c.hosts...)
	var expected []evidence.Loss
	for _, heights := range [][2]int{{3, 10}, {15, 20}} {
		after, last := links[heights[0]-1].GetHead(), links[heights[1]-1].GetHead()
		expected = append(expected, evidence.Loss{
			Epoch: 1, Sender: "node-0", After: after.Position, LastHeight: last.Height, LastSequence: last.LastSequence,
		})
	}
	if actual := c.hosts[0].roster.Losses; !slices.Equal(actual, expected) {
		t.Errorf("the losses are %v, expected %v", actual, expected)
	}
}

// Member 3 has kept a loss statement of member 0, which has rejoined since.
func TestKeptLossStatementLeavesNoGap(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	c.publishBulletins(c.hosts[0], "halt")
	successor, err := c.hosts[0].GetRosterFile().NewSelfSuccessor(evidence.Recovery{})
	c.requireNoError(err)
	report := &epoch.Report{Successor: successor}
	for _, member := range []int{0, 3} {
		signature := c.NodeKeys[member].Sign(c.AppendPrefix(nil, evidence.TagLossStatement))
		report.Statements = append(report.Statements, epoch.Statement{Member: member, Signature: signature})
	}
	c.requireNoError(c.hosts[1].closer.handleMessage(3, report.Append(nil)))
	c.waitForEpoch(2, c.hosts...)
	if results := c.publishBulletins(c.hosts[0], "resume"); results[0].Sequence != 2 || len(c.hosts[0].history.ListGaps()) > 0 {
		t.Errorf("the results are %+v with the gaps %v, expected sequence 2 and no gap", results, c.hosts[0].history.ListGaps())
	}
}
