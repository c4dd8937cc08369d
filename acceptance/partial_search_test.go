package acceptance

import (
	"net/http"
	"net/url"
	"testing"
)

// A client takes the completeness of the last page for that of the whole result.
func TestSearchThatSkippedUnfetchedBulletinsStaysPartial(t *testing.T) {
	t.Parallel()
	type page struct {
		recordList
		MayBePartial bool `json:"may_be_partial"`
	}
	const path = "/v1/bulletins?allow_stale=true&limit=10&page_token="
	c := startCluster(t, 4)
	n := c.nodes[0]
	publishLinks(t, "old", 100, c.nodes[1])
	wipeNode(t, c, n, "--catch-up-limit", "1", "--fetch-history=false")
	waitUntilReady(t, n)
	n.waitForRecords(t, publishLinks(t, "new", 30, c.nodes[1])...)
	current := decodeResponse[page](t, n.sendRequest(path, ""), http.StatusOK)
	checkEqual(t, "the first page skips bulletins", current.Bulletins[0].Sequence > 1, true)

	killNodes(n)
	n.flags = append(n.flags, "--fetch-history=true")
	startNodes(t, n)
	waitUntilReady(t, n)
	waitUntil(t, "the node has fetched everything", func() bool { return getUnfetchedCount(t, n) == 0 })
	strictPath := "/v1/bulletins?page_token=" + url.QueryEscape(current.NextPageToken)
	checkProblem(t, n.sendUntilAccepted(t, strictPath, ""), http.StatusBadRequest, "invalid_request")
	for current.NextPageToken != "" {
		current = decodeResponse[page](t, n.sendRequest(path+url.QueryEscape(current.NextPageToken), ""), http.StatusOK)
		checkEqual(t, "may_be_partial of a later page", current.MayBePartial, true)
	}
}
