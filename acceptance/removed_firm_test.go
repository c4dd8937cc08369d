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
	removed.waitForRecords(t, published)
	return remaining, removed, fmt.Sprintf("/v1/bulletins/%s/%d", published.Sender, published.Sequence)
}

func requireStatusAfterRecovery(t *testing.T, nodes []*node, path string, expected int) {
	t.Helper()
	waitForEpoch(t, 3, nodes...)
	waitUntilReady(t, nodes...)
	for _, n := range nodes {
		waitUntil(t, fmt.Sprintf("%s answers %s with %d", n.name, path, expected), func() bool {
			status := n.sendRequest(path, "").status
			if status != expected && status != http.StatusServiceUnavailable {
				t.Fatalf("%s answers %s with %d, expected %d or 503", n.name, path, status, expected)
			}
			return status == expected
		})
	}
}

func enableLongRetention(t *testing.T, n *node) {
	t.Helper()
	enableRetention(t, n)
	n.flags = append(n.flags, "--archive-period", "24h", "--local-retention", "720h")
}

// The removal precedes the end of the period, so only the idle node can write the bulletin's file.
func TestRestoreKeepsABulletinThatOnlyARemovedFirmHas(t *testing.T) {
	t.Parallel()
	remaining, removed, path := restoreAfterRemoval(t, func(n *node) { enableLongRetention(t, n) })
	restoreFromRemovedFirm(t, remaining, removed, path)
}

func TestRestoreKeepsABulletinThatOnlyTheDataDirectoryOfARemovedFirmHas(t *testing.T) {
	t.Parallel()
	remaining, removed, path := restoreAfterRemoval(t, func(*node) {})
	terminateNode(t, removed)
	enableLongRetention(t, removed)
	startNodes(t, removed)
	restoreFromRemovedFirm(t, remaining, removed, path)
}

// restoreFromRemovedFirm copies the archive of removed to f+1 members, and requires that all members then serve path.
func restoreFromRemovedFirm(t *testing.T, remaining []*node, removed *node, path string) {
	t.Helper()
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
