package acceptance

import (
	"crypto/rand"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
)

func TestOnlyAnEmptyNodeSkipsAnEpoch(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	n, peer := c.nodes[0], c.nodes[1]
	// An export of epoch 1 exceeds the part of a response that the server holds back.
	var body strings.Builder
	for body.Len() < 40_000 {
		body.WriteString(rand.Text())
	}
	var early []record
	for index := range 3 {
		early = append(early, peer.publishBulletin(t, object{"id": fmt.Sprint("early", index), "body": body.String()}, http.StatusCreated))
	}
	n.waitForRecords(t, early...)
	killNodes(n)
	changeRoster := func(epoch int) {
		applyRoster(t, peer, signSuccessor(t, peer, listKeyDirectories(c.nodes...), "--max-stamp-width", fmt.Sprintf("%ds", 20+epoch)))
		waitForEpoch(t, epoch, c.nodes[1:]...)
	}
	changeRoster(2)
	items := slices.Repeat([]object{{"body": "x"}}, 1500)
	peer.sendUntilAccepted(t, "/v1/bulletins/batch", encodeJSON(object{"bulletins": items}))
	publishLinks(t, "last", 3, peer)
	changeRoster(3)

	n.flags = append(n.flags, "--catch-up-limit", "1000", "--fetch-history=false")
	startNodes(t, n)
	waitForEpoch(t, 3, n)
	waitUntilReady(t, n)
	checkEqual(t, "unfetched count of a node that missed an epoch", getUnfetchedCount(t, n), 0)

	wipeNode(t, c, n)
	waitForEpoch(t, 3, n)
	waitUntilReady(t, n)
	n.waitForRecords(t, early...)
	checkEqual(t, "an empty node skips an epoch", getUnfetchedCount(t, n) > 0, true)
	for _, path := range []string{"/v1/export", "/v1/stream?from=start"} {
		checkProblem(t, n.sendRequest(path, ""), http.StatusGone, "not_stored")
	}
}
