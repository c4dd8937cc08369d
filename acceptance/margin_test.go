package acceptance

import (
	"math"
	"net/http"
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
