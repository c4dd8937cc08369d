package acceptance

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strconv"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// A file at the path of the log's directory keeps the line unwritten until the crash, as a stalled write does.
func TestAcknowledgedPublishHasAnAuditLineAfterACrash(t *testing.T) {
	t.Parallel()
	member := startCluster(t, 4).nodes[0]
	terminateNode(t, member)
	auditPath := member.getPath("data/audit")
	requireNoError(t, os.RemoveAll(auditPath))
	requireNoError(t, os.WriteFile(auditPath, nil, 0o600))
	startNodes(t, member)
	member.addToken(t, "equities").publishBulletin(t, object{"body": "halt"}, http.StatusCreated)
	killNodes(member)
	requireNoError(t, os.Remove(auditPath))
	startNodes(t, member)
	terminateNode(t, member)
	var violation error
	if !slices.Contains(member.readAuditLog(t), auditEntry{Event: "publish", Token: "equities", FirstSequence: 1, LastSequence: 1}) {
		violation = errors.New("the audit log has no publish line for sequence 1, which got 201")
	}
	knownbug.ExpectFailure(t, "K170", violation)
}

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
