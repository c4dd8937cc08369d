package acceptance

import (
	"net/http"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
)

// discardFirstRun returns a stopped group without data, its only bulletin from before that, and a frame with the links of that
// sender: an opening entry and the bulletin. beforeFork, unless it is nil, runs after the publish.
func discardFirstRun(t *testing.T, beforeFork func(*cluster, record)) (_ *cluster, published record, frame []byte) {
	t.Helper()
	c := startCluster(t, 4)
	if published = c.nodes[0].publishBulletin(t, object{"body": "forged"}, http.StatusCreated); beforeFork != nil {
		beforeFork(c, published)
	}
	forged := c.nodes[0].sendRequest("/v1/evidence/links?epoch=1&heights=0,,,", "")
	checkEqual(t, "status of the forged links", forged.status, http.StatusOK)
	killNodes(c.nodes...)
	for _, n := range c.nodes {
		replaceData(t, n, "")
	}
	return c, published, forged.body
}

// startForkedCluster starts the group of discardFirstRun anew, without a mark. The upstream answers each fetch of epoch 1 with its frame.
func startForkedCluster(t *testing.T, beforeFork func(*cluster, record)) (*cluster, *faultyUpstream) {
	t.Helper()
	c, _, frame := discardFirstRun(t, beforeFork)
	startNodes(t, c.nodes...)
	waitUntilReady(t, c.nodes...)
	forging := startFaultyUpstream(t, c.nodes[1], func(_ *faultyUpstream, response http.ResponseWriter, request *http.Request) bool {
		isForged := strings.HasSuffix(request.URL.Path, "/links") && request.URL.Query().Get("epoch") == "1"
		if isForged {
			_, _ = response.Write(frame)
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

// The discarded branch ends below the attested head, so only a trace from that head contradicts it.
func TestVerifiedFeedRefusesAShortBranchOfAnUnmarkedRollback(t *testing.T) {
	t.Parallel()
	c, forging := startForkedCluster(t, nil)
	var records []record
	for range 2 {
		records = append(records, c.nodes[0].publishBulletin(t, object{"body": "genuine"}, http.StatusCreated))
	}
	openGoFeed(t, client.SubscribeOptions{Roster: parseRoster(t, c.rosterPath)}, forging.node, c.nodes[0]).checkRecords(t, records...)
	startFollower(t, c, "follower", forging.node, c.nodes[0]).waitForRecords(t, records...)
}

// The first sender stays down after the rollback, so its discarded links extend its attested head.
func TestStreamOfADiscardedBranchIsRefused(t *testing.T) {
	t.Parallel()
	c, discarded, frame := discardFirstRun(t, nil)
	startNodes(t, c.nodes[1:]...)
	waitUntilReady(t, c.nodes[1:]...)
	var streamCount atomic.Int32
	forging := startFaultyUpstream(t, c.nodes[1], func(_ *faultyUpstream, response http.ResponseWriter, request *http.Request) bool {
		isStream := request.URL.Query().Get("stream") == "true"
		if isStream {
			_, _ = response.Write(frame)
			_ = http.NewResponseController(response).Flush()
			streamCount.Add(1)
			<-request.Context().Done()
		}
		return isStream
	})
	forging.startFault()

	follower := startFollower(t, c, "follower", forging.node)
	isServed := func() bool { return follower.sendRequest(discarded.getPath(), "").status == http.StatusOK }
	waitUntil(t, "the follower has judged a stream", func() bool { return streamCount.Load() >= 2 || isServed() })
	genuine := c.nodes[1].publishBulletin(t, object{"body": "genuine"}, http.StatusCreated)
	if isServed() {
		t.Fatal("the follower serves the discarded record")
	}
	follower.waitForRecords(t, genuine)
	killNodes(follower)

	feed := openGoFeed(t, client.SubscribeOptions{Roster: parseRoster(t, c.rosterPath)}, forging.node)
	feed.checkRecords(t, genuine)
	feed.waitForLive(t, true)
	feed.waitForLive(t, false)
}
