package acceptance

import (
	"errors"
	"net/http"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// node-0 is the faulty member: it consents, applies the upgrade, and stops. No honest operator has applied anything.
func TestFaultyMemberCannotStopTheGroupWithAnUpgrade(t *testing.T) {
	t.Parallel()
	later, protocol := buildLaterBinary(t, 1)
	c := startCluster(t, 4)
	faulty, sender, unstaged := c.nodes[0], c.nodes[1], c.nodes[3]
	early := sender.publishBulletin(t, object{"body": "early"}, http.StatusCreated)
	stageBinary(t, later, c.nodes[:3]...)
	applyUpgrade(t, faulty, protocol)
	waitForProtocol(t, protocol, c.nodes[:3]...)
	killNodes(faulty)
	var violation error
	if sender.sendRequest("/v1/bulletins?timeout=5s", `{"body": "halt"}`).status != http.StatusCreated {
		violation = errors.New("3 honest members of 4 run, and deliver nothing")
	}
	knownbug.ExpectFailure(t, "K190", violation)

	stageBinary(t, later, unstaged)
	waitForProtocol(t, protocol, c.nodes[1:]...)
	unstaged.waitForRecords(t, early, sender.publishBulletin(t, object{"body": "resumed"}, http.StatusCreated))
}

// upgradedGroup has backups of all members from before its upgrade.
type upgradedGroup struct {
	*cluster
	protocol      int
	backupPaths   []string
	before, after record
}

func startUpgradedGroup(t *testing.T) upgradedGroup {
	t.Helper()
	later, protocol := buildLaterBinary(t, 1)
	g := upgradedGroup{cluster: startCluster(t, 4), protocol: protocol}
	g.before = g.nodes[0].publishBulletin(t, object{"body": "before"}, http.StatusCreated)
	g.backupPaths = backUpNodes(t, g.nodes...)
	stageBinary(t, later, g.nodes...)
	applyUpgrade(t, g.nodes[0], protocol)
	waitForProtocol(t, protocol, g.nodes...)
	g.after = g.nodes[0].publishBulletin(t, object{"body": "after"}, http.StatusCreated)
	g.nodes[3].waitForRecords(t, g.after)
	return g
}

func (g upgradedGroup) publishAfterRestore(t *testing.T) record {
	t.Helper()
	next := g.nodes[0].publishBulletin(t, object{"body": "next"}, http.StatusCreated)
	if next.Sequence <= g.after.Sequence {
		t.Fatalf("the sequence after the restore is %d, expected more than %d", next.Sequence, g.after.Sequence)
	}
	return next
}

func TestRestoreKeepsAnUpgradeThatOneBackupHas(t *testing.T) {
	t.Parallel()
	g := startUpgradedGroup(t)
	terminateNode(t, g.nodes[3])
	g.backupPaths[3] = backUpData(t, g.nodes[3])
	restoreNodes(t, g.backupPaths, g.nodes...)
	startNodes(t, g.nodes...)
	waitForProtocol(t, g.protocol, g.nodes...)
	next := g.publishAfterRestore(t)
	for _, n := range g.nodes {
		n.waitForRecords(t, g.before, g.after, next)
	}
}

func TestRestoreKeepsAnUpgradeThatOneRosterFileHas(t *testing.T) {
	t.Parallel()
	g := startUpgradedGroup(t)
	n := g.nodes[3]
	runCommand(t, 0, "roster", "fetch", "--config", n.getPath("config.toml"), "--output", n.getPath("roster.json"))
	n.flags = append(n.flags, "--roster-file", n.getPath("roster.json"))
	restoreNodes(t, g.backupPaths, g.nodes...)
	startNodes(t, g.nodes...)
	waitForProtocol(t, g.protocol, g.nodes...)
	next := g.publishAfterRestore(t)
	for _, n := range g.nodes {
		n.waitForRecords(t, g.before, next)
		checkProblem(t, n.sendRequest(g.after.getPath(), ""), http.StatusGone, "not_stored")
	}
}

func TestLeftOutMemberRejoinsARestoreThatUndoesAnUpgrade(t *testing.T) {
	t.Parallel()
	g := startUpgradedGroup(t)
	restored, leftOut := g.nodes[:3], g.nodes[3]
	killNodes(leftOut)
	restoreNodes(t, g.backupPaths, restored...)
	for _, n := range restored {
		n.flags = append(n.flags, "--restore-without", leftOut.name)
	}
	startNodes(t, restored...)
	waitUntilReady(t, restored...)
	next := g.publishAfterRestore(t)

	startNodes(t, leftOut)
	leftOut.waitForProblem(t, "upgrade_pending")
	terminateNode(t, leftOut)
	startNodes(t, leftOut)
	waitUntilReady(t, leftOut)
	leftOut.waitForRecords(t, g.before, next)
	checkProblem(t, leftOut.sendRequest(g.after.getPath(), ""), http.StatusGone, "not_stored")
	applyUpgrade(t, leftOut, g.protocol)
	waitForProtocol(t, g.protocol, g.nodes...)
	leftOut.waitForRecords(t, g.publishAfterRestore(t))
}
