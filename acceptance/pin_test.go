package acceptance

import (
	"encoding/json"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// After two changes, the retired keys of epoch 1 and one faulty member are one of its quorums.
func TestNewHostRegainsThePinnedEvidenceOfRetiredKeys(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	first := c.nodes[0]
	halt := first.publishBulletin(t, object{"body": "halt"}, http.StatusCreated)
	waitUntil(t, "each node has stored a checkpoint", func() bool {
		for _, n := range c.nodes {
			if _, err := os.Stat(n.getPath("data/checkpoints")); err != nil {
				return false
			}
		}
		return true
	})
	retireLastKeys(t, c)
	last, path := c.nodes[3], filepath.Join(t.TempDir(), "evidence")
	runCommand(t, 0, last.addConnectionFlags("roster", "fetch", "--output", c.rosterPath)...)
	exportAndReport := func(flags ...string) string {
		if exitCode, _, _ := captureCommand(t, append(last.addConnectionFlags("export", "--output", path), flags...)...); exitCode != 0 {
			return "{}"
		}
		return runCommand(t, 0, "verify", "--roster", c.rosterPath, "--json", path)
	}
	waitUntil(t, "the new host has a pinned round of epoch 1", func() bool {
		var summary struct {
			Log struct {
				RoundCount  int `json:"round_count"`
				PinnedCount int `json:"pinned_round_count"`
			} `json:"synchronization_log"`
		}
		requireNoError(t, json.Unmarshal([]byte(exportAndReport("--sync-log", "--epoch", "1")), &summary))
		checkEqual(t, "number of pinned rounds", summary.Log.PinnedCount, summary.Log.RoundCount)
		return summary.Log.PinnedCount > 0
	})
	// This period ends at the first checkpoint, which covers the bulletin.
	end := halt.Interval.Earliest.AddDate(0, 0, -1).Format(timeLayout)
	waitUntil(t, "the new host exports a pinned period", func() bool {
		report := exportAndReport("--prove-complete", "--to-time", end)
		return strings.Contains(report, `"pinned":true`) && strings.Contains(report, `"bulletin_count":1,`)
	})
	checkBothVerifiers(t, c.rosterPath, path)
}

// retireLastKeys moves the last two of 4 members to new hosts and keys, in epochs 2 and 3.
func retireLastKeys(t *testing.T, c *cluster) {
	t.Helper()
	for index := 2; index < 4; index++ {
		retired := c.nodes[index]
		c.nodes[index] = newHost(t, retired.name, "roster", "new-key", "--from", retired.directory)
		successor := signSuccessor(t, c.nodes[0], listKeyDirectories(c.nodes...), "--replace", c.nodes[index].getPath("member.json"))
		c.nodes[index].installRoster(t, successor)
		startNodes(t, c.nodes[index])
		applyRoster(t, c.nodes[0], successor)
		waitForEpoch(t, index, c.nodes...)
		killNodes(retired)
	}
}
