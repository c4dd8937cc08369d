package acceptance

import (
	"net/http"
	"strings"
	"testing"
	"time"
)

// The upstream needs more than the maximal lag to begin a response, as with a slow archive_dir or behind a buffering proxy.
func TestFollowerCatchesUpFromASlowUpstream(t *testing.T) {
	t.Parallel()
	for _, suffix := range []string{"links", "roster"} {
		t.Run(suffix, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, 4)
			published := c.nodes[0].publishBulletin(t, object{"body": "halt"}, http.StatusCreated)
			slow := startFaultyUpstream(t, c.nodes[1], func(_ *faultyUpstream, _ http.ResponseWriter, request *http.Request) bool {
				if strings.HasSuffix(request.URL.Path, suffix) && request.URL.Query().Get("stream") != "true" {
					time.Sleep(3 * time.Second)
				}
				return false
			})
			slow.startFault()
			startFollower(t, c, "follower", slow.node).waitForRecords(t, published)
		})
	}
}
