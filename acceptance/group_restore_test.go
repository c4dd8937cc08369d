package acceptance

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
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

// The left-out member first has a longer chain than the backups, and then the epoch of a recovery that the group rolls back.
func TestLeftOutMemberExportsItsBulletinsAndRejoins(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	sender, restored, leftOut := c.nodes[0], c.nodes[:3], c.nodes[3]
	kept := sender.publishBulletin(t, object{"body": "kept"}, http.StatusCreated)
	backupPaths := backUpNodes(t, restored...)
	lost := sender.publishBulletin(t, object{"body": "lost"}, http.StatusCreated)
	for _, n := range restored {
		n.flags = append(n.flags, "--restore-without", leftOut.name)
	}
	for epoch := 1; epoch <= 2; epoch++ {
		leftOut.waitForRecords(t, lost)
		killNodes(leftOut)
		restoreNodes(t, backupPaths, restored...)
		startNodes(t, restored...)
		waitUntilReady(t, restored...)
		next := sender.publishBulletin(t, object{"body": fmt.Sprint("recovery ", epoch)}, http.StatusCreated)

		startNodes(t, leftOut)
		waitUntilReady(t, leftOut)
		leftOut.waitForRecords(t, kept, next)
		checkProblem(t, leftOut.sendRequest(lost.getPath(), ""), http.StatusGone, "not_stored")
		sender.waitForRecords(t, leftOut.publishBulletin(t, object{"body": "back"}, http.StatusCreated))
		var paths []string
		waitUntil(t, "the export exists", func() bool {
			paths, _ = filepath.Glob(leftOut.getPath(fmt.Sprintf("data/unretained/epoch-%d-*.export", epoch))) // The pattern is valid.
			return len(paths) > 0
		})
		output := runCommand(t, 0, "verify", "--roster", c.rosterPath, "--list", "--json", paths[0])
		if !strings.Contains(output, lost.Digest) {
			t.Errorf("the export has %s, expected %v", output, lost)
		}
		// In the second round, the node has started with this file, and the command replaces its last epoch.
		runCommand(t, 0, "roster", "fetch", "--config", leftOut.getPath("config.toml"), "--output", leftOut.getPath("roster.json"))
		runCommand(t, 0, "verify", "--roster", leftOut.getPath("roster.json"), paths[0])
		leftOut.flags = append(leftOut.flags, "--roster-file", leftOut.getPath("roster.json"))
		lost = next
	}
}

// node-0 has the only backup from after the first recovery, and node-3 has none.
func TestBackupsFromBeforeAndAfterARecovery(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	sender := c.nodes[0]
	records := []record{sender.publishBulletin(t, object{"body": "first"}, http.StatusCreated)}
	backupPaths := append(backUpNodes(t, c.nodes[:3]...), "")
	for _, body := range []string{"second", "third"} {
		restoreNodes(t, backupPaths, c.nodes...)
		startNodes(t, c.nodes...)
		waitUntilReady(t, c.nodes...)
		records = append(records, sender.publishBulletin(t, object{"body": body}, http.StatusCreated))
		for _, n := range c.nodes {
			n.waitForRecords(t, records...)
		}
		terminateNode(t, sender)
		backupPaths[0] = backUpData(t, sender)
	}
}

// The running member makes no rejoin, so only the others' loss statements seal it.
func TestRecoveryKeepsTheBulletinsOfARunningMember(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	restored, running := c.nodes[:3], c.nodes[3]
	backupPaths := backUpNodes(t, restored...)
	kept := running.publishBulletin(t, object{"body": "kept"}, http.StatusCreated)
	restoreNodes(t, backupPaths, restored...)
	startNodes(t, restored...)
	waitUntilReady(t, c.nodes...)
	next := running.publishBulletin(t, object{"body": "next"}, http.StatusCreated)
	checkEqual(t, "the sequences have a gap", next.Sequence > kept.Sequence+1, true)
	for _, n := range c.nodes {
		n.waitForRecords(t, kept, next)
	}
}
