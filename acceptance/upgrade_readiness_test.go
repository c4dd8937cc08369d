package acceptance

import (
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
