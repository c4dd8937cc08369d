package acceptance

import (
	"fmt"
	"net/http"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// startForkedCluster returns a group that has started anew without a mark, and an upstream that answers each fetch of epoch 1
// with the first sender's links from before that: an opening entry and one bulletin. beforeFork, unless it is nil, runs after that one.
func startForkedCluster(t *testing.T, beforeFork func(*cluster, record)) (*cluster, *faultyUpstream) {
	t.Helper()
	c := startCluster(t, 4)
	if published := c.nodes[0].publishBulletin(t, object{"body": "forged"}, http.StatusCreated); beforeFork != nil {
		beforeFork(c, published)
	}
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
	var deceived *node
	c, forging := startForkedCluster(t, func(c *cluster, forged record) {
		deceived = startFollower(t, c, "deceived", c.nodes[0])
		deceived.waitForRecords(t, forged)
		killNodes(deceived)
	})
	sender := c.nodes[0]
	var records []record
	for range 10 { // They fill several frames, so the honest links need a trace too.
		records = append(records, sender.publishBulletin(t, object{"body": strings.Repeat("x", 250<<10)}, http.StatusCreated))
	}
	retireLastKeys(t, c)
	runCommand(t, 0, sender.addConnectionFlags("roster", "fetch", "--output", c.rosterPath)...)
	openGoFeed(t, client.SubscribeOptions{Roster: parseRoster(t, c.rosterPath)}, forging.node, sender).checkRecords(t, records...)
	startFollower(t, c, "follower", forging.node, sender).waitForRecords(t, records...)

	startNodes(t, deceived)
	waitUntil(t, "the deceived follower is in epoch 3", func() bool { return deceived.getEpochStatus(t).Epoch == 3 })
	checkProblem(t, deceived.sendRequest(records[0].getPath(), ""), http.StatusServiceUnavailable, "catching_up")
}

func TestFollowerStoresNoBranchThatItsAttestationContradicts(t *testing.T) {
	t.Parallel()
	c, forging := startForkedCluster(t, nil)
	genuine := c.nodes[0].publishBulletin(t, object{"body": "genuine"}, http.StatusCreated)
	startFollower(t, c, "follower", forging.node, c.nodes[0]).waitForRecords(t, genuine)
}

// The discarded branch ends below the attested head, so no digest contradicts it until the next fetch.
func TestVerifiedFeedRefusesAShortBranchOfAnUnmarkedRollback(t *testing.T) {
	t.Parallel()
	c, forging := startForkedCluster(t, nil)
	for range 2 {
		c.nodes[0].publishBulletin(t, object{"body": "genuine"}, http.StatusCreated)
	}
	actual, err := openGoFeed(t, client.SubscribeOptions{Roster: parseRoster(t, c.rosterPath)}, forging.node, c.nodes[0]).readRecord()
	requireNoError(t, err)
	var violation error
	if string(actual.Body) != "genuine" {
		violation = fmt.Errorf("the first body is %q, expected genuine", actual.Body)
	}
	knownbug.ExpectFailure(t, "F3", violation)
}
