package acceptance

import (
	"net/http"
	"os"
	"strings"
	"testing"
)

// Two members are a quorum of three, but trusted time needs all.
func TestUpgradeNeedsTheMembersThatTimeNeeds(t *testing.T) {
	t.Parallel()
	later, _ := buildLaterBinary(t, 1)
	c := startCluster(t, 3)
	stageBinary(t, later, c.nodes[:2]...)
	c.nodes[0].waitForUpgradeStates(t, "staged", "staged", "not_staged")
	checkCommandError(t, 1, "expected at least 3 of 3", c.nodes[0].addConnectionFlags("upgrade", "apply")...)
}

func TestMemberIsStagedOnlyWhileItsCheckPassesAndItsSourceAnswers(t *testing.T) {
	t.Parallel()
	later, _ := buildLaterBinary(t, 1)
	c := startCluster(t, 4)
	first, last := c.nodes[0], c.nodes[3]
	stageBinary(t, later, c.nodes...)
	first.waitForUpgradeStates(t, "staged", "staged", "staged", "staged")
	requireNoError(t, os.Chmod(c.nodes[2].getPath("node.key"), 0o644))
	killNodes(last)
	last.flags = append(last.flags, "--time-source", "ntp://"+strings.TrimPrefix(last.url, "http://")) // Nothing answers there over UDP.
	startNodes(t, last)
	waitUntilReady(t, last)
	first.waitForUpgradeStates(t, "staged", "staged", "unusable", "not_voting")
	checkCommandError(t, 1, "2 voting members", first.addConnectionFlags("upgrade", "apply")...)
}

// A node delivers without its archive, so an outage that starts after its consent must not keep it from the upgrade.
func TestUpgradeContinuesDuringAnOutageOfAnArchive(t *testing.T) {
	t.Parallel()
	later, protocol := buildLaterBinary(t, 1)
	c := startCluster(t, 4)
	first, affected := c.nodes[0], c.nodes[2]
	killNodes(affected)
	enableRetention(t, affected)
	startNodes(t, affected)
	stageBinary(t, later, c.nodes[:3]...)
	first.waitForUpgradeStates(t, "staged", "staged", "staged", "not_staged")
	requireNoError(t, os.Rename(affected.getPath("archive"), affected.getPath("unmounted")))
	applyUpgrade(t, first, protocol)
	waitForProtocol(t, protocol, c.nodes[:3]...)
	affected.waitForRecords(t, first.publishBulletin(t, object{"body": "resumed"}, http.StatusCreated))
}
