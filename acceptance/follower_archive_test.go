package acceptance

import (
	"context"
	"fmt"
	"net/http"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

const checkpointPattern = "archive/checkpoints/*/*.checkpoint"

// waitForFile returns an error if no path matches pattern within 8 passes of n's maintenance, which runs each second.
func waitForFile(t *testing.T, n *node, pattern string) error {
	t.Helper()
	const timeout = 8 * time.Second
	ctx, cancel := context.WithTimeout(t.Context(), timeout)
	defer cancel()
	if !wait.ForCondition(ctx, 100*time.Millisecond, func() bool { return len(listMatches(t, n.getPath(pattern))) > 0 }) {
		return fmt.Errorf("%s has no file %s after %s", n.name, pattern, timeout)
	}
	return nil
}

// The follower has fresh attestations, and lacks a link of a later period, as during a catch-up.
func TestFollowerAppliesRetentionBeforeItIsLive(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	upstream := startFaultyUpstream(t, c.nodes[1], withholdFirstSender)
	n, old := startFollower(t, c, "follower", upstream.node), c.nodes[1].publishBulletin(t, object{"body": "old"}, http.StatusCreated)
	n.waitForRecords(t, old)
	terminateNode(t, n)
	time.Sleep(2 * time.Second) // It exceeds archive_period.
	upstream.startFault()
	c.nodes[1].waitForRecords(t, c.nodes[0].publishBulletin(t, object{"body": "withheld"}, http.StatusCreated))
	enableRetention(t, n)
	startNodes(t, n)
	n.waitForProblem(t, "upstream_failed")
	knownbug.ExpectFailure(t, "F464", waitForFile(t, n, "archive/*/*/*.export"))
	upstream.isFaulty.Store(false)
	waitUntilArchived(t, c, n, old)
}

func TestFollowerArchivesCheckpoints(t *testing.T) {
	t.Parallel()
	c := initCluster(t, 1)
	member := c.nodes[0]
	n := newFollower(t, c, "follower", member)
	enableRetention(t, member, n)
	startNodes(t, member)
	published := member.publishBulletin(t, object{"body": "halt"}, http.StatusCreated)
	waitUntil(t, "the member's archive has a checkpoint", func() bool { return len(listMatches(t, member.getPath(checkpointPattern))) > 0 })
	startNodes(t, n)
	waitUntilArchived(t, c, n, published)
	knownbug.ExpectFailure(t, "F490", waitForFile(t, n, checkpointPattern))
}
