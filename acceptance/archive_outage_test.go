package acceptance

import (
	"context"
	"fmt"
	"net/http"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/s3server"
)

// restartWithoutBucket leaves n with no cached segment, and with a bucket that fails.
func restartWithoutBucket(t *testing.T, server *s3server.Server, n *node) {
	t.Helper()
	terminateNode(t, n)
	server.SetFault(s3server.ResetConnection)
	startNodes(t, n)
	waitUntilReady(t, n)
}

// resumeSubscription runs the command until it has printed count records after the position in cursorPath.
func resumeSubscription(t *testing.T, n *node, cursorPath string, count int, flags ...string) error {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	arguments := n.addConnectionFlags("subscribe", "--allow-loss", "--cursor-file", cursorPath, "--count", strconv.Itoa(count))
	if output, err := newCommand(ctx, t, append(arguments, flags...)...).CombinedOutput(); err != nil {
		return fmt.Errorf("%w: %.500s", err, output)
	}
	return nil
}

// The position is of a member, so the follower must compare its checksums.
func TestFollowerResumesAPositionWhoseRecordsAreInAFailedBucket(t *testing.T) {
	t.Parallel()
	server, c, cursorPath := s3server.Start(t), startCluster(t, 4), filepath.Join(t.TempDir(), "cursor")
	follower := newFollower(t, c, "follower", c.nodes[0])
	enableBucket(t, server, follower)
	startNodes(t, follower)
	records := publishLinks(t, "first", 1, c.nodes...)
	requireNoError(t, resumeSubscription(t, c.nodes[0], cursorPath, len(records)))
	follower.waitForRecords(t, records...)
	waitUntil(t, "the bucket has a file", func() bool { return len(server.ListKeys(t, ".export")) > 0 })
	waitUntilInBucket(t, follower)
	restartWithoutBucket(t, server, follower)
	checkProblem(t, follower.sendRequest(records[0].getPath(), ""), http.StatusServiceUnavailable, "storage_unavailable")
	follower.waitForRecords(t, publishLinks(t, "second", 1, c.nodes[0])...)
	requireNoError(t, resumeSubscription(t, follower, cursorPath, 1))
}

func TestVerifiedSubscriptionResumesAPositionWhoseRecordsAreInAFailedBucket(t *testing.T) {
	t.Parallel()
	server, c, records := startClusterWithBucket(t)
	n, cursorPath := c.nodes[0], filepath.Join(t.TempDir(), "cursor")
	requireNoError(t, resumeSubscription(t, n, cursorPath, len(records), "--roster", c.rosterPath))
	restartWithoutBucket(t, server, n)
	n.waitForRecords(t, publishLinks(t, "second", 1, n)...)
	requireNoError(t, resumeSubscription(t, n, cursorPath, 1, "--roster", c.rosterPath))
}
