package acceptance

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"net/http"
	"os"
	"syscall"
	"testing"
	"time"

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
	requireNoError(t, waitForFile(t, n, "archive/*/*/*.export"))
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
	requireNoError(t, waitForFile(t, n, checkpointPattern))
}

// The full disk can store neither the standby's mark nor the group's new roster, whose attestations alone give the time.
func TestRetentionFreesTheFullDiskOfAStandbyThatHasMissedAnEpoch(t *testing.T) {
	t.Parallel()
	const bulletinCount, bodySize = 128, 192 << 10
	c := startCluster(t, 4)
	n := newFollower(t, c, "standby", c.nodes[1])
	requireNoError(t, os.Mkdir(n.getPath("data"), 0o700))
	if err := syscall.Mount("tmpfs", n.getPath("data"), "tmpfs", 0, "size=64m,mode=700"); err != nil {
		t.Skipf("needs the right to mount a tmpfs: %v", err)
	}
	t.Cleanup(func() { requireNoError(t, syscall.Unmount(n.getPath("data"), syscall.MNT_DETACH)) })
	n.flags = []string{"--standby-for", c.nodes[3].name}
	startNodes(t, n)
	var records []record
	for body := make([]byte, bodySize); len(records) < bulletinCount; {
		rand.Read(body)
		records = append(records, c.nodes[0].publishBulletin(t, object{"body_base64": body}, http.StatusCreated))
	}
	n.waitForRecords(t, records[bulletinCount-1])
	terminateNode(t, n)
	if err := os.WriteFile(n.getPath("data/filler"), make([]byte, 64<<20), 0o600); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the write of the filler has the error %v, expected ENOSPC", err)
	}
	applyRoster(t, c.nodes[0], signSuccessor(t, c.nodes[0], listKeyDirectories(c.nodes...), "--window-bytes", "4194304"))
	waitForEpoch(t, 2, c.nodes...)
	later := c.nodes[0].publishBulletin(t, object{"body": "later"}, http.StatusCreated)
	enableRetention(t, n)
	startNodes(t, n)
	n.waitForRecords(t, records[0], later)
}
