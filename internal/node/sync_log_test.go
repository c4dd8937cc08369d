package node

import (
	"bytes"
	"math"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestNewKeySignsTheSynchronizationLogOfAnEarlierEpoch(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	exporter := c.hosts[0].Node
	countRounds := func(node *Node) int {
		var file bytes.Buffer
		c.requireNoError(node.WriteSyncLog(&file, 1, evidence.Interval{Latest: math.MaxInt64}))
		summary, err := c.VerifySyncLog(&file, nil)
		c.requireNoError(err)
		return summary.RoundCount
	}
	c.waitUntil("an archived round", func() bool { return countRounds(exporter) > 0 })

	first := testroster.Epoch{Group: c.Group, File: c.NewRosterFile()}
	second := first.Adopt(first.NewSuccessor(nil, []string{"node-0"}), make([]evidence.Head, 4), c.getTimeAfter(time.Hour))
	settings := *exporter.settings
	settings.RosterFile, settings.NodeKey = second.File, second.NodeKeys[0]
	if countRounds(&Node{settings: &settings, roster: second.Roster, logger: exporter.logger}) == 0 {
		t.Error("the log that the new key signs has no round")
	}
}
