package acceptance

import (
	"net/http"
	"regexp"
	"slices"
	"testing"
	"time"
)

// maxTimeLapseAge is how long after its start a lapse of trusted time explains a refusal. It includes the return to being live.
const maxTimeLapseAge = 5 * time.Second

var timeLapsePattern = regexp.MustCompile(`(?m)^time=(\S+) level=WARN msg="refusing time"`)

// hasRecentTimeLapse reports whether n refuses time, or has begun to within maxTimeLapseAge.
func (n *node) hasRecentTimeLapse(t *testing.T) bool {
	t.Helper()
	isRecent := func(match [][]byte) bool {
		loggedAt, err := time.Parse(time.RFC3339, string(match[1]))
		requireNoError(t, err)
		return time.Since(loggedAt) < maxTimeLapseAge
	}
	return n.sendRequest("/v1/time", "").code == "time_unavailable" ||
		slices.ContainsFunc(timeLapsePattern.FindAllSubmatch(readFile(t, n.directory+".log"), -1), isRecent)
}

// sendSearch repeats a refused search only after a lapse of trusted time, which a busy machine causes by delaying the NTP replies.
func (n *node) sendSearch(t *testing.T, path string) response {
	t.Helper()
	result := n.sendRequest(path, "")
	if result.code == "catching_up" && n.hasRecentTimeLapse(t) {
		t.Logf("repeating after a lapse of trusted time: %v", result)
		return n.sendUntilAccepted(t, path, "")
	}
	return result
}

func TestSearchIsCompleteAfterALapseOfTrustedTime(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	n := c.nodes[0]
	published := n.publishBulletin(t, object{"body": "x"}, http.StatusCreated)
	setSilent := func(isSilent bool) {
		for _, member := range c.nodes {
			member.source.isSilent.Store(isSilent)
		}
	}
	setSilent(true)
	waitUntil(t, "the node logs the lapse and refuses a search", func() bool {
		return timeLapsePattern.Match(readFile(t, n.directory+".log")) && n.sendRequest("/v1/bulletins", "").code == "catching_up"
	})
	time.AfterFunc(time.Second, func() { setSilent(false) })
	checkEqual(t, "records", queryRecords(t, n, "limit=10"), []record{published})
}
