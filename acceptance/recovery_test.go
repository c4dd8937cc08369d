package acceptance

import (
	"math"
	"net/http"
	"strings"
	"syscall"
	"testing"
)

func TestLoneRestartedNodeServesItsDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	n, content := c.nodes[0], object{"id": "a", "body": "x"}
	records := append([]record{n.publishBulletin(t, content, http.StatusCreated)}, publishAlternately(t, c, 3)...)
	_, cursors := n.openStream(t, "from=start").readRecords(t, len(records))
	killNodes(c.nodes...)
	startNodes(t, n)

	for _, expected := range records {
		checkEqual(t, "record", decodeResponse[record](t, n.sendRequest(expected.getPath(), ""), http.StatusOK), expected)
		runCommand(t, 0, "verify", "--roster", c.rosterPath, saveProof(t, n, expected))
	}
	for _, path := range []string{"/v1/bulletins/node-0/9", "/v1/bulletins/node-3/1/proof", "/v1/bulletins",
		"/v1/bulletins?sender=node-0&id=a"} {
		checkProblem(t, n.sendRequest(path, ""), http.StatusServiceUnavailable, "catching_up")
	}
	checkProblem(t, n.sendRequest("/v1/time", ""), http.StatusServiceUnavailable, "time_unavailable")
	checkProblem(t, n.sendRequest("/v1/time?fresh=true", ""), http.StatusServiceUnavailable, "time_unavailable")
	checkProblem(t, n.sendRequest("/v1/bulletins", `{"body":"refused"}`), http.StatusServiceUnavailable, "catching_up", "no_quorum")
	checkEqual(t, "/readyz status", n.sendRequest("/readyz", "").status, http.StatusServiceUnavailable)
	checkEqual(t, "/metrics status", n.sendRequest("/metrics", "").status, http.StatusOK)
	checkEqual(t, "fault_margin < 0", getFaultMargin(t, n) < 0, true)
	feed := n.openStream(t, formatCursorQuery(cursors[1]))
	checkEqual(t, "live", *feed.readLine(t).Progress.Live, false)
	feed.checkRecords(t, "records after the cursor", records[2:]...)
	checkEqual(t, "live at the end of the disk", *feed.readLine(t).Progress.Live, false)
	// A restore that the node has missed may have given the record up.
	checkProblem(t, n.sendRequest("/v1/bulletins", encodeJSON(content)), http.StatusServiceUnavailable, "no_quorum")

	startNodes(t, c.nodes[1:3]...)
	feed.waitUntilLive(t)
	checkEqual(t, "retry with a quorum", n.publishBulletin(t, content, http.StatusOK), records[0])
	checkEqual(t, "next sequence", n.publishBulletin(t, object{"body": "x"}, http.StatusCreated).Sequence, 4)
	terminateNode(t, n) // with the stream still open
}

func TestNodeIsNotReadyAfterPartitionUntilItHasCaughtUp(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	n := c.nodes[2]
	n.link.isStalled.Store(true)
	waitUntil(t, "the node has no quorum", func() bool { return n.sendRequest("/readyz", "").code == "no_quorum" })
	n.link.isReset.Store(true)
	n.link.isStalled.Store(false)
	missed := c.nodes[0].publishBulletin(t, object{"body": "x"}, http.StatusCreated)
	c.nodes[1].waitForRecords(t, missed)
	c.nodes[3].waitForRecords(t, missed)

	n.link.isReset.Store(false)
	waitUntilReady(t, n)
	checkEqual(t, "record", decodeResponse[record](t, n.sendRequest(missed.getPath(), ""), http.StatusOK), missed)
}

func TestReplacedDiskKeepsIDsAndRefusesCursors(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	n, content := c.nodes[0], object{"id": "a", "body": "x"}
	publishAlternately(t, c, 2)
	terminateNode(t, n)
	backupPath := backUpData(t, n)
	startNodes(t, n)
	first := n.publishBulletin(t, content, http.StatusCreated)
	nextSequence := first.Sequence + 1

	for _, replacement := range []string{backupPath, ""} {
		waitUntilReady(t, c.nodes...)
		records := publishAlternately(t, c, 4)
		nextSequence += 2
		cursor := n.openStream(t, "from=now").readLine(t).Progress.Cursor
		killNodes(n)
		replaceData(t, n, replacement)
		startNodes(t, n)
		waitUntil(t, "the node serves its last bulletin", func() bool {
			result := n.sendRequest(records[2].getPath(), "")
			if result.status != http.StatusOK {
				checkProblem(t, result, http.StatusServiceUnavailable, "catching_up")
			}
			return result.status == http.StatusOK
		})
		checkEqual(t, "retry", n.publishBulletin(t, content, http.StatusOK), first)
		checkProblem(t, n.sendUntilAccepted(t, "/v1/bulletins", `{"id":"a","body":"y"}`), http.StatusConflict, "id_conflict")
		next := n.publishBulletin(t, object{"body": "x"}, http.StatusCreated)
		checkEqual(t, "next sequence", next.Sequence, nextSequence)
		nextSequence++

		// The API allows either answer: 410, or exactly the records after the cursor.
		reply, err := n.openRequest(t.Context(), "/v1/stream?"+formatCursorQuery(cursor), "")
		requireNoError(t, err)
		reply.Body.Close()
		if reply.StatusCode == http.StatusOK {
			n.openStream(t, formatCursorQuery(cursor)).checkRecords(t, "records after the old cursor", next)
		} else {
			checkProblem(t, n.sendRequest("/v1/stream?"+formatCursorQuery(cursor), ""), http.StatusGone, "cursor_invalid")
		}
		n.openStream(t, formatAfterQuery(map[string]int{"node-0": records[2].Sequence,
			"node-1": records[3].Sequence})).checkRecords(t, "after", next)
	}
	waitUntil(t, "no member counts as faulty", func() bool { return getFaultMargin(t, c.nodes[1]) == 1 })
}

func TestUnknownOutcomeIsResolvedByRetry(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	n, content := c.nodes[3], object{"id": "a", "body": "x"}
	waitUntil(t, "a publish is accepted and times out", func() bool {
		waitUntilReady(t, n)
		c.nodes[0].link.isStalled.Store(true)
		c.nodes[1].link.isStalled.Store(true)
		defer c.nodes[0].link.isStalled.Store(false)
		defer c.nodes[1].link.isStalled.Store(false)
		result := n.sendRequest("/v1/bulletins?timeout=300ms", encodeJSON(content))
		if !result.isRefusal() {
			checkProblem(t, result, http.StatusGatewayTimeout, "outcome_unknown")
			signalNodes(syscall.SIGSTOP, n)
		}
		return !result.isRefusal()
	})
	killNodes(n)
	replaceData(t, n, "")
	startNodes(t, n)
	result := n.sendUntilAccepted(t, "/v1/bulletins?timeout=80s", encodeJSON(content))
	checkEqual(t, "sequence of the retry", decodeResponse[record](t, result, result.status).Sequence, 1)
	checkEqual(t, "next sequence", n.publishBulletin(t, object{"body": "x"}, http.StatusCreated).Sequence, 2)
}

func TestUnwritableDiskRefusesPublishesUntilRepair(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	n, records := c.nodes[2], publishAlternately(t, c, 1)
	setFileSizeLimit(t, n, 0)
	records = append(records, c.nodes[0].publishBulletin(t, object{"body": "x"}, http.StatusCreated))
	waitUntil(t, "/readyz reports the disk", func() bool { return n.sendRequest("/readyz", "").code == "storage_unavailable" })
	checkProblem(t, n.sendRequest("/v1/bulletins", `{"body":"refused"}`), http.StatusServiceUnavailable, "storage_unavailable")
	checkProblem(t, n.sendRequest(records[1].getPath(), ""), http.StatusServiceUnavailable, "catching_up")
	runCommand(t, 0, "verify", "--roster", c.rosterPath, saveProof(t, n, records[0]))
	waitUntil(t, "status reports a quorum, since only the disk has failed", func() bool {
		return strings.Contains(string(n.sendRequest("/v1/status", "").body), `"has_quorum":true`)
	})

	setFileSizeLimit(t, n, math.MaxUint64)
	n.waitForRecords(t, records...)
	checkEqual(t, "first sequence", n.publishBulletin(t, object{"body": "x"}, http.StatusCreated).Sequence, 1)
}

func getFaultMargin(t *testing.T, n *node) int {
	t.Helper()
	return *decodeResponse[struct {
		FaultMargin *int `json:"fault_margin"`
	}](t, n.sendRequest("/v1/status", ""), http.StatusOK).FaultMargin
}
