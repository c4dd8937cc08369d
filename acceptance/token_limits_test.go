package acceptance

import (
	"fmt"
	"net/http"
	"strconv"
	"testing"
)

func TestStreamDoesNotConfirmTheChecksumOfAnUnreadableTopic(t *testing.T) {
	t.Parallel()
	member := startCluster(t, 4).nodes[0]
	hidden := member.publishBulletin(t, object{"topic": "fx.halt", "body": "hidden"}, http.StatusCreated)
	checksum, err := strconv.ParseUint(hidden.Digest[:12], 16, 64)
	requireNoError(t, err)
	desk := member.addToken(t, "equities", "--read-topic", "eq.")
	for _, guess := range []uint64{checksum, checksum ^ 1} {
		reply, err := desk.openRequest(t.Context(), "/v1/stream?after=node-0:1", "", "Quorate-Checksums", fmt.Sprint("node-0:", guess))
		requireNoError(t, err)
		checkEqual(t, fmt.Sprint("status for checksum ", guess), reply.StatusCode, http.StatusGone)
		requireNoError(t, reply.Body.Close())
	}
}
