package acceptance

import (
	"net/http"
	"regexp"
	"testing"
)

var timeLapsePattern = regexp.MustCompile(`msg="refusing time"`)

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
	setSilent(false)
	n.waitForSuccess(t, "/readyz")
	checkEqual(t, "records", queryRecords(t, n, "limit=10"), []record{published})
}
