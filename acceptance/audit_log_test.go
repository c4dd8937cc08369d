package acceptance

import (
	"crypto/sha256"
	"fmt"
	"net/http"
	"os"
	"slices"
	"testing"
)

// A file at the path of the log's directory makes each write of the log fail.
func TestAcknowledgedPublishHasAnAuditLineAfterACrash(t *testing.T) {
	t.Parallel()
	member := startCluster(t, 4).nodes[0]
	terminateNode(t, member)
	auditPath := member.getPath("data/audit")
	requireNoError(t, os.RemoveAll(auditPath))
	requireNoError(t, os.WriteFile(auditPath, nil, 0o600))
	startNodes(t, member)
	desk := member.addToken(t, "equities")
	member.publishBulletin(t, object{"body": "no name"}, http.StatusCreated)
	checkProblem(t, desk.sendRequest("/v1/bulletins", `{"body":"refused"}`), http.StatusServiceUnavailable, "storage_unavailable")
	requireNoError(t, os.Remove(auditPath))
	published := desk.publishBulletin(t, object{"id": "eq-1", "topic": "eq.halt", "body": "halt"}, http.StatusCreated)
	killNodes(member)
	checkEqual(t, "sequence after the refused request", published.Sequence, 2)
	expected := auditBulletin{ID: "eq-1", Topic: "eq.halt", BodySHA256: fmt.Sprintf("%x", sha256.Sum256([]byte("halt")))}
	checkEqual(t, "the log has the submit line", slices.ContainsFunc(member.readAuditLog(t), func(entry auditEntry) bool {
		return entry.Event == "submit" && entry.Token == "equities" && entry.Bulletins[0] == expected
	}), true)
}

type auditBulletin struct {
	ID, Topic  string
	BodySHA256 string `json:"body_sha256"`
}
