package acceptance

import (
	"net/http"
	"strings"
	"testing"
)

func TestMembersWithoutHistoryCountAndKeepItsHoldersInTheRoster(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	holder := c.nodes[2]
	old := publishLinks(t, "old", 100, holder)
	for index, n := range c.nodes[:2] {
		wipeNode(t, &cluster{nodes: c.nodes[index:]}, n, "--catch-up-limit", "1", "--fetch-history=false")
		waitUntilReady(t, c.nodes...)
		checkProblem(t, n.sendRequest(old[0].getPath(), ""), http.StatusGone, "not_stored")
		holder.waitForProblem(t, "peer_history_incomplete")
		checkEqual(t, "the fault margin counts "+n.name, getFaultMargin(t, n) <= -index, true)
	}

	successor := signSuccessor(t, holder, listKeyDirectories(c.nodes[:3]...), "--remove", c.nodes[3].name)
	waitUntil(t, "the successor is refused for its history", func() bool {
		result := holder.sendRequest("/v1/roster", string(readFile(t, successor)))
		if !result.isRefusal() {
			t.Fatalf("the answer is %v, expected a refusal", result)
		}
		return strings.Contains(string(result.body), "1 of the hosts that stay hold the whole history")
	})

	n := c.nodes[0]
	killNodes(n)
	n.flags = append(n.flags, "--fetch-history=true")
	startNodes(t, n)
	applyRoster(t, holder, successor)
	waitForEpoch(t, 2, c.nodes[:3]...)
	n.waitForRecords(t, old...)
}
