package acceptance

import (
	"net/http"
	"regexp"
	"slices"
	"testing"
	"time"
)

// maxTimeLapseAge is how long after its end a lapse of trusted time explains a refusal, since the node must become live again.
const maxTimeLapseAge = 5 * time.Second

var timeLapsePattern = regexp.MustCompile(`msg="refusing time"`)

var timeLapseEndPattern = regexp.MustCompile(timeLapsePattern.String() + `(?s:.*?)\ntime=(\S+) level=INFO msg="trusted time is available"`)

// hasRecentTimeLapse reports whether n refuses time, or has done so within maxTimeLapseAge.
func (n *node) hasRecentTimeLapse(t *testing.T) bool {
	t.Helper()
	isRecent := func(match [][]byte) bool {
		loggedAt, err := time.Parse(time.RFC3339, string(match[1]))
		requireNoError(t, err)
		return time.Since(loggedAt) < maxTimeLapseAge
	}
	if n.sendRequest("/v1/time", "").code == "time_unavailable" {
		return true
	}
	text := readFile(t, n.directory+".log")
	isEndUnlogged := timeLapsePattern.Match(timeLapseEndPattern.ReplaceAll(text, nil))
	return isEndUnlogged || slices.ContainsFunc(timeLapseEndPattern.FindAllSubmatch(text, -1), isRecent)
}

// sendSearch repeats a refused search only after a lapse of trusted time, which a busy machine causes by delaying the NTP replies.
func (n *node) sendSearch(t *testing.T, path string) (result response) {
	t.Helper()
	waitUntil(t, n.name+" has trusted time for "+path, func() bool {
		result = n.sendRequest(path, "")
		return result.code != "catching_up" || !n.hasRecentTimeLapse(t)
	})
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
