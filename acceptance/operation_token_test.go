package acceptance

import (
	"io"
	"net/http"
	"net/http/httptrace"
	"slices"
	"testing"
)

func TestOperationNeedsItsTokenUntilItsRequestHasArrived(t *testing.T) {
	t.Parallel()
	member := startCluster(t, 1).nodes[0]
	revoked := member.addToken(t, "operator")
	body, upload := io.Pipe()
	isReading := make(chan struct{})
	ctx := httptrace.WithClientTrace(t.Context(), &httptrace.ClientTrace{Got100Continue: func() { close(isReading) }})
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, member.url+"/v1/time/reset", body)
	requireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+revoked.token)
	request.Header.Set("Expect", "100-continue")
	request.TransferEncoding = []string{"chunked"}
	statuses := make(chan int, 1)
	go func() {
		defer close(statuses)
		if response, err := http.DefaultClient.Do(request); err == nil && response.Body.Close() == nil {
			statuses <- response.StatusCode
		}
	}()
	<-isReading
	current := member.addToken(t, "operator")
	runCommand(t, 0, "token", "prune", member.getPath("api-token"), "--name", "operator")
	waitUntil(t, "the token is revoked", func() bool { return revoked.sendRequest("/v1/status", "").status == http.StatusUnauthorized })
	requireNoError(t, upload.Close())
	checkEqual(t, "status of the reset", <-statuses, http.StatusUnauthorized)

	// The line precedes the change, so it does not depend on the result.
	checkProblem(t, current.sendRequest("/v1/upgrade?protocol=99&timeout=1ms", "{}"), http.StatusBadRequest, "invalid_request")
	attempts := slices.DeleteFunc(member.readAuditLog(t), func(entry auditEntry) bool { return entry.Event != "attempt" })
	checkEqual(t, "attempts", attempts, []auditEntry{{Event: "attempt", Token: "operator"}})
}
