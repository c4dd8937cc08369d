package acceptance

import (
	"errors"
	"net/http"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// Three backups are of a recovery that a second restore has rolled back, and only node-3 has one of the second recovery.
func TestOneBackupOfALaterRecoveryPrevails(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	first, newest := c.nodes[0], c.nodes[3]
	common := first.publishBulletin(t, object{"body": "common"}, http.StatusCreated)
	originalPaths := backUpNodes(t, c.nodes...)
	var backupPaths [2][]string
	var latest record
	for index := range backupPaths {
		restoreNodes(t, originalPaths, c.nodes...)
		startNodes(t, c.nodes...)
		waitUntilReady(t, c.nodes...)
		latest = newest.publishBulletin(t, object{"body": "latest"}, http.StatusCreated)
		backupPaths[index] = backUpNodes(t, c.nodes...)
	}
	backupPaths[0][3] = backupPaths[1][3]
	restoreNodes(t, backupPaths[0], c.nodes...)
	startNodes(t, c.nodes...)
	var violation error
	waitUntil(t, "node-0 has judged the later recovery", func() bool {
		log := string(readFile(t, first.directory+".log"))
		if strings.Contains(log, "1 members have adopted that recovery") {
			violation = errors.New("node-0 keeps its epoch, expected that of the later recovery")
		}
		return violation != nil || strings.Contains(log, "has rolled back an epoch")
	})
	knownbug.ExpectFailure(t, "K72", violation)

	// The remedy that the status names.
	first.waitForAction(t, "awaiting_backups", "node-3", "until 2 have it")
	runCommand(t, 0, "roster", "fetch", "--config", newest.getPath("config.toml"), "--output", first.getPath("later.json"))
	first.flags = append(first.flags, "--roster-file", first.getPath("later.json"))
	restoreNodes(t, []string{""}, first)
	startNodes(t, first)
	waitUntilReady(t, c.nodes...)
	for _, n := range c.nodes {
		n.waitForRecords(t, common, latest)
	}
}
