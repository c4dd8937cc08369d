package acceptance

import (
	"errors"
	"math"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestFaultMarginExcludesMembersThatCannotVote(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 7)
	observer, failed := c.nodes[0], c.nodes[5:]
	waitUntil(t, "the fault margin is 2", func() bool { return getFaultMargin(t, observer) == 2 })
	for _, n := range failed {
		setFileSizeLimit(t, n, 0)
	}
	observer.publishBulletin(t, object{"body": "x"}, http.StatusCreated)
	waitUntil(t, "the status of another member names both", func() bool {
		output := runCommand(t, 0, "status", "--config", observer.getPath("config.toml"))
		return strings.Contains(output, "0 of 2") && strings.Contains(output, "The node of node-5, node-6 cannot write to its disk")
	})
	for _, n := range failed {
		setFileSizeLimit(t, n, math.MaxUint64)
	}
	waitUntil(t, "the fault margin is restored", func() bool { return getFaultMargin(t, observer) == 2 })
}

// Members that are wiped in turn, each as soon as the previous one is ready, would lose the skipped bulletins.
func TestFaultMarginExcludesMemberThatFetchesItsHistory(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	n, observer := c.nodes[0], c.nodes[1]
	publishLinks(t, "old", 100, observer)
	wipeNode(t, c, n, "--catch-up-limit", "1", "--fetch-history=false")
	waitUntil(t, "the node has its checkpoint", func() bool { return getUnfetchedCount(t, n) > 0 })
	killNodes(n)
	// A file in place of the older store's directory blocks the fetch.
	paths, err := filepath.Glob(n.getPath("data/older-*"))
	requireNoError(t, err)
	requireNoError(t, errors.Join(os.RemoveAll(paths[0]), os.WriteFile(paths[0], nil, 0o600)))
	n.flags = append(n.flags, "--fetch-history=true")
	startNodes(t, n)
	waitUntilReady(t, n)
	observer.waitForProblem(t, "peer_fetching_history")
	checkEqual(t, "fault margin of the node", getFaultMargin(t, n) < 1, true)
	checkEqual(t, "fault margin of its peer", getFaultMargin(t, observer) < 1, true)

	requireNoError(t, os.Remove(paths[0]))
	waitUntil(t, "the fault margin is restored", func() bool { return getFaultMargin(t, observer) == 1 })
	checkEqual(t, "unfetched_count", getUnfetchedCount(t, n), 0)
}
