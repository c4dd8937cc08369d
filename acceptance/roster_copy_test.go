package acceptance

import (
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"testing"
)

// removeRosterCopies leaves the hosts of nodes as after their reinstallation.
func removeRosterCopies(t *testing.T, nodes ...*node) {
	t.Helper()
	killNodes(nodes...)
	for _, n := range nodes {
		requireNoError(t, os.RemoveAll(n.getPath("adopted")))
	}
}

// No backup, archive or roster_file has the removal, and only the host of one member outlasts the loss.
func TestRestoreKeepsARemovalThatOneHostHasCopied(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 5)
	remaining, removed := c.nodes[:4], c.nodes[4]
	before := removed.publishBulletin(t, object{"body": "before"}, http.StatusCreated)
	for _, n := range c.nodes {
		n.waitForRecords(t, before)
	}
	backupPaths := backUpNodes(t, c.nodes...)
	applyRoster(t, c.nodes[0], signSuccessor(t, c.nodes[0], listKeyDirectories(remaining...), "--remove", removed.name))
	waitForEpoch(t, 2, remaining...)
	waitForRosterCopy(t, c.nodes[0])
	for range 2 { // The second restore finds the first one's recovery in the copies.
		removeRosterCopies(t, c.nodes[1:]...)
		restoreNodes(t, backupPaths, c.nodes...)
		startNodes(t, c.nodes...)
		waitUntilReady(t, remaining...)
		if names := listMemberNames(t, c.nodes[1]); slices.Contains(names, removed.name) {
			t.Fatalf("the restored group has the members %v, expected none called %s", names, removed.name)
		}
		waitForEpoch(t, 3, remaining...)
		after := c.nodes[1].publishBulletin(t, object{"body": "after"}, http.StatusCreated)
		c.nodes[0].waitForRecords(t, before, after)
	}
}

// listMemberNames returns the members of the last roster that n has adopted.
func listMemberNames(t *testing.T, n *node) (names []string) {
	t.Helper()
	for _, member := range parseRoster(t, n.getPath("data/roster.json")).Roster.Members {
		names = append(names, member.Name)
	}
	return names
}

// The copy keeps a member that no backup knows, and that never returns.
func TestRestoreWithoutEndsTheWaitForAMemberOfACopiedRoster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	backupPaths := backUpNodes(t, c.nodes...)
	added := addMembers(t, c, "elm")[0]
	waitForRosterCopy(t, c.nodes[0])
	killNodes(added)
	restoreNodes(t, backupPaths, c.nodes...)
	startNodes(t, c.nodes...)
	c.nodes[0].waitForAction(t, "awaiting_backups", added.name, "restore_without")
	for _, n := range c.nodes {
		n.waitForProblem(t, "awaiting_backups")
	}
	for _, n := range c.nodes {
		terminateNode(t, n)
		n.flags = append(n.flags, "--restore-without", added.name)
	}
	startNodes(t, c.nodes...)
	waitUntilReady(t, c.nodes...)
	c.nodes[0].publishBulletin(t, object{"body": "after"}, http.StatusCreated)
}

func waitForRosterCopy(t *testing.T, n *node) {
	t.Helper()
	waitUntil(t, n.name+" has copied the rosters", func() bool {
		paths, _ := filepath.Glob(n.getPath("adopted/*.json")) // The pattern is valid.
		return len(paths) == 1
	})
}
