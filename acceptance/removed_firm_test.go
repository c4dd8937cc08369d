package acceptance

import (
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"
)

// restoreAfterRemoval removes the last of five nodes, and restores the others from backups that lack the bulletin at path.
// It returns once their statuses name that firm, whose node still runs. configureRemoved precedes the bulletin.
func restoreAfterRemoval(t *testing.T, configureRemoved func(*node)) (remaining []*node, removed *node, path string) {
	t.Helper()
	c := startCluster(t, 5)
	remaining, removed = c.nodes[:4], c.nodes[4]
	terminateNode(t, removed)
	configureRemoved(removed)
	startNodes(t, removed)
	waitUntilReady(t, c.nodes...)
	backupPaths := backUpNodes(t, c.nodes...)
	published := remaining[0].publishBulletin(t, object{"body": "after the backups"}, http.StatusCreated)
	removed.waitForRecords(t, published)
	applyRoster(t, c.nodes[0], signSuccessor(t, c.nodes[0], listKeyDirectories(remaining...), "--remove", removed.name))
	waitForEpoch(t, 2, remaining...)
	removed.waitForProblem(t, "key_removed")
	waitForRosterCopy(t, c.nodes[0])
	restoreNodes(t, backupPaths, remaining...)
	startNodes(t, remaining...)
	for _, n := range remaining {
		n.waitForAction(t, "epoch_closing", removed.name, fmt.Sprintf("set restore_without = [%q] and restart", removed.name))
	}
	return remaining, removed, fmt.Sprintf("/v1/bulletins/%s/%d", published.Sender, published.Sequence)
}

func requireStatusAfterRecovery(t *testing.T, nodes []*node, path string, expected int) {
	t.Helper()
	waitForEpoch(t, 3, nodes...)
	waitUntilReady(t, nodes...)
	for _, n := range nodes {
		waitUntil(t, fmt.Sprintf("%s answers %s with %d", n.name, path, expected), func() bool {
			return n.sendRequest(path, "").status == expected
		})
	}
}

// The removal precedes the end of the period, so only the idle node can write the bulletin's file.
func TestRestoreKeepsABulletinThatOnlyARemovedFirmHas(t *testing.T) {
	t.Parallel()
	remaining, removed, path := restoreAfterRemoval(t, func(n *node) {
		enableRetention(t, n)
		n.flags = append(n.flags, "--archive-period", "24h", "--local-retention", "720h")
	})
	waitUntil(t, removed.name+" has written a file", func() bool { return len(listArchiveFiles(t, removed)) > 0 })
	terminateNode(t, removed)
	holders := remaining[:2]
	killNodes(holders...)
	enableRetention(t, holders...)
	for _, directory := range listMatches(t, removed.getPath("archive/epoch-*")) {
		for _, n := range holders {
			requireNoError(t, os.CopyFS(filepath.Join(n.getPath("archive"), filepath.Base(directory)), os.DirFS(directory)))
		}
	}
	startNodes(t, holders...)
	requireStatusAfterRecovery(t, remaining, path, http.StatusOK)
}

func TestRestoreWithoutGivesUpWhatOnlyARemovedFirmHas(t *testing.T) {
	t.Parallel()
	remaining, removed, path := restoreAfterRemoval(t, func(*node) {})
	for _, n := range remaining {
		terminateNode(t, n)
		n.flags = append(n.flags, "--restore-without", removed.name)
	}
	startNodes(t, remaining...)
	requireStatusAfterRecovery(t, remaining, path, http.StatusGone)
}
