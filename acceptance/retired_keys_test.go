package acceptance

import (
	"net/http"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
)

// startForkedCluster returns a group that has started anew without a mark, and an upstream that answers each fetch of epoch 1
// with the first sender's links from before that: an opening entry and one bulletin.
func startForkedCluster(t *testing.T) (*cluster, *faultyUpstream) {
	t.Helper()
	c := startCluster(t, 4)
	c.nodes[0].publishBulletin(t, object{"body": "forged"}, http.StatusCreated)
	forged := c.nodes[0].sendRequest("/v1/evidence/links?epoch=1&heights=0,,,", "")
	checkEqual(t, "status of the forged links", forged.status, http.StatusOK)
	killNodes(c.nodes...)
	for _, n := range c.nodes {
		replaceData(t, n, "")
	}
	startNodes(t, c.nodes...)
	waitUntilReady(t, c.nodes...)
	forging := startFaultyUpstream(t, c.nodes[1], func(_ *faultyUpstream, response http.ResponseWriter, request *http.Request) bool {
		isForged := strings.HasSuffix(request.URL.Path, "/links") && request.URL.Query().Get("epoch") == "1"
		if isForged {
			_, _ = response.Write(forged.body)
		}
		return isForged
	})
	forging.startFault()
	return c, forging
}

// The earlier run stands for a thief with the keys of epoch 1, of which the group then retires two.
func TestRetiredKeysDeceiveNoFollowerOrVerifiedFeed(t *testing.T) {
	t.Parallel()
	c, forging := startForkedCluster(t)
	sender := c.nodes[0]
	var records []record
	for range 10 { // They fill several frames, so the honest links need a trace too.
		records = append(records, sender.publishBulletin(t, object{"body": strings.Repeat("x", 250<<10)}, http.StatusCreated))
	}
	retireLastKeys(t, c)
	runCommand(t, 0, sender.addConnectionFlags("roster", "fetch", "--output", c.rosterPath)...)
	openGoFeed(t, client.SubscribeOptions{Roster: parseRoster(t, c.rosterPath)}, forging.node, sender).checkRecords(t, records...)
	startFollower(t, c, "follower", forging.node, sender).waitForRecords(t, records...)
}

func TestFollowerStoresNoBranchThatItsAttestationContradicts(t *testing.T) {
	t.Parallel()
	c, forging := startForkedCluster(t)
	genuine := c.nodes[0].publishBulletin(t, object{"body": "genuine"}, http.StatusCreated)
	startFollower(t, c, "follower", forging.node, c.nodes[0]).waitForRecords(t, genuine)
}
