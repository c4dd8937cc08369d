package acceptance

import (
	"context"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

// A loaded machine can make the other members slow too, so the test asserts nothing about them.
func TestStatusNamesMembersThatArePausedMostOfTheTime(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 7)
	observer, paused := c.nodes[0], c.nodes[4:]
	ctx, cancel := context.WithCancel(t.Context())
	var pauser sync.WaitGroup
	defer pauser.Wait()
	defer cancel()
	pauser.Go(func() {
		for ctx.Err() == nil {
			signalNodes(syscall.SIGSTOP, paused...)
			time.Sleep(90 * time.Millisecond)
			signalNodes(syscall.SIGCONT, paused...)
			time.Sleep(10 * time.Millisecond)
		}
	})
	observer.publishBulletin(t, object{"body": "x"}, http.StatusCreated)
	paused[0].waitForProblem(t, "host_starved")
	waitUntil(t, "the status names the paused members", func() bool {
		output := runCommand(t, 0, "status", "--config", observer.getPath("config.toml"))
		return strings.Contains(output, "Every quorum includes a slow member") && !slices.ContainsFunc(paused, func(n *node) bool {
			return !regexp.MustCompile(`(?m)^` + n.name + ` .* but slow`).MatchString(output)
		})
	})
	metrics := observer.waitForSuccess(t, "/metrics?totals=true").body
	for _, pattern := range []string{
		`peer_slow\{member="node-6"\} 1`, `storage_sync_duration_seconds_count [1-9]`,
		`vote_delay_seconds_count [1-9]`, `peer_round_trip_seconds_count [1-9]`,
	} {
		checkEqual(t, "/metrics matches "+pattern, regexp.MustCompile("quorate_"+pattern).Match(metrics), true)
	}
}
