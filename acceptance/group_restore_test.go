package acceptance

import (
	"fmt"
	"net/http"
	"os"
	"testing"
)

// backUpNodes copies the data directory of each node while it is stopped.
func backUpNodes(t *testing.T, nodes ...*node) (backupPaths []string) {
	t.Helper()
	for _, n := range nodes {
		terminateNode(t, n)
		backupPaths = append(backupPaths, backUpData(t, n))
	}
	startNodes(t, nodes...)
	waitUntilReady(t, nodes...)
	return backupPaths
}

// restoreNodes follows the runbook, up to the start.
func restoreNodes(t *testing.T, backupPaths []string, nodes ...*node) {
	t.Helper()
	killNodes(nodes...)
	for index, n := range nodes {
		replaceData(t, n, backupPaths[index])
		markRestored(t, n)
	}
}

func markRestored(t *testing.T, n *node) {
	t.Helper()
	requireNoError(t, os.MkdirAll(n.getPath("data"), 0o700))
	requireNoError(t, os.WriteFile(n.getPath("data/ORIGIN"), []byte("restored\n"), 0o600))
}

func TestRepeatedRestoresIssueNoSequenceTwice(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	sender := c.nodes[0]
	kept := sender.publishBulletin(t, object{"body": "kept"}, http.StatusCreated)
	backupPaths := backUpNodes(t, c.nodes...)
	last := sender.publishBulletin(t, object{"body": "lost"}, http.StatusCreated)
	checkEqual(t, "sequence after a restart of all nodes", last.Sequence, 2)
	for index := range 3 {
		restoreNodes(t, backupPaths, c.nodes...)
		startNodes(t, c.nodes...)
		waitUntilReady(t, c.nodes...)
		next := sender.publishBulletin(t, object{"body": fmt.Sprint("restore ", index)}, http.StatusCreated)
		if next.Sequence <= last.Sequence {
			t.Fatalf("the sequence after restore %d is %d, expected more than %d", index, next.Sequence, last.Sequence)
		}
		for _, n := range c.nodes {
			n.waitForRecords(t, kept, next)
			checkProblem(t, n.sendRequest(last.getPath(), ""), http.StatusGone, "not_stored")
		}
		runCommand(t, 0, "verify", "--roster", c.rosterPath, saveProof(t, sender, next))
		last = next
	}
	killNodes(c.nodes...)
	startNodes(t, c.nodes[:3]...)
	checkEqual(t, "sequence after a crash of all nodes",
		sender.publishBulletin(t, object{"body": "x"}, http.StatusCreated).Sequence, last.Sequence+1)
}
