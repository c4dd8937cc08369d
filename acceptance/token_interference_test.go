package acceptance

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// publishAfterCall runs call between the arrival of the request and that of its body, and returns the status and the response's body.
func publishAfterCall(t *testing.T, n *node, body string, call func()) (int, string) {
	t.Helper()
	socket, err := net.Dial("tcp", strings.TrimPrefix(n.url, "http://"))
	requireNoError(t, err)
	defer socket.Close()
	input := bufio.NewReader(socket)
	exchangeMessages := func(text string) (int, string) {
		_, err := io.WriteString(socket, text)
		requireNoError(t, err)
		reply, err := http.ReadResponse(input, nil)
		requireNoError(t, err)
		defer reply.Body.Close()
		data, err := io.ReadAll(reply.Body)
		requireNoError(t, err)
		return reply.StatusCode, string(data)
	}
	const head = "POST /v1/bulletins HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n" +
		"Content-Length: %d\r\nExpect: 100-continue\r\n\r\n"
	if status, text := exchangeMessages(fmt.Sprintf(head, n.token, len(body))); status != http.StatusContinue {
		return status, text
	}
	call()
	return exchangeMessages(body)
}

func TestReadTokenBlocksNoPublish(t *testing.T) {
	t.Parallel()
	n := initCluster(t, 1).nodes[0]
	reader := &node{name: "reader", url: n.url, token: "read-token-of-another-desk"}
	n.flags = append(n.flags, "--read-token-file", writeTemporaryFile(t, []byte(reader.token+"\n")))
	startNodes(t, n)
	waitUntilReady(t, n)
	reader.sendUntilAccepted(t, "/v1/outcome?id=unused", "").requireState(t, "dropped")
	var id string
	waitUntil(t, "a publish is accepted after an outcome request has waited for it", func() (hasWaited bool) {
		id += "halt"
		status, text := publishAfterCall(t, n, encodeJSON(object{"id": id, "body": "halt"}), func() {
			// The node refuses once the upload has outlasted its wait, since the upload may have the id.
			outcome := reader.sendRequest("/v1/outcome?id="+id, "")
			if hasWaited = strings.Contains(string(outcome.body), "still being uploaded"); !outcome.isRefusal() {
				t.Fatalf("the outcome during the upload is %s, expected a refusal", outcome.body)
			}
		})
		if strings.Contains(text, "reported as dropped") {
			t.Fatalf("the publish has status %d: %s", status, text)
		}
		return hasWaited && status == http.StatusCreated
	})
	reader.sendUntilAccepted(t, "/v1/outcome?id="+id, "").requireState(t, "delivered")
}

// The upload's token gains the other ids while it lasts, after one of them was reported as dropped.
func TestUploadDelaysNoOutcomeOfAnotherIDPrefix(t *testing.T) {
	t.Parallel()
	n := initCluster(t, 1).nodes[0]
	desk := &node{name: "desk", url: n.url, token: "token-of-the-equities-desk"}
	reader := &node{name: "reader", url: n.url, token: "read-token-of-another-desk"}
	setLimits := func(limits string) {
		requireNoError(t, os.WriteFile(n.getPath("new-token"), []byte(n.token+"\n"+desk.token+" name=equities"+limits+"\n"), 0o600))
		requireNoError(t, os.Rename(n.getPath("new-token"), n.getPath("api-token")))
	}
	setLimits(" id-prefix=eq-")
	n.flags = append(n.flags, "--read-token-file", writeTemporaryFile(t, []byte(reader.token+"\n")))
	startNodes(t, n)
	waitUntilReady(t, n)
	status, text := publishAfterCall(t, desk, encodeJSON(object{"id": "fx-halt", "body": "halt"}), func() {
		reader.sendUntilAccepted(t, "/v1/outcome?id=fx-halt", "").requireState(t, "dropped")
		setLimits("")
		waitUntil(t, "the token has all ids", func() bool {
			return desk.sendRequest("/v1/bulletins", encodeJSON(object{"id": "fx-other", "body": "halt"})).status/100 == 2
		})
	})
	if status != http.StatusServiceUnavailable || !strings.Contains(text, "id-prefix has changed") {
		t.Errorf("the publish has status %d: %s, expected a refusal", status, text)
	}
}

func (r response) requireState(t *testing.T, state string) {
	t.Helper()
	if !strings.Contains(string(r.body), `"state":"`+state+`"`) {
		t.Fatalf("the outcome has status %d and is %s, expected the state %s", r.status, r.body, state)
	}
}

func TestRefusedPublishesAddNoSubmitLine(t *testing.T) {
	t.Parallel()
	n := initCluster(t, 1).nodes[0]
	desk := &node{name: "desk", url: n.url, token: "token-of-the-equities-desk"}
	requireNoError(t, os.WriteFile(n.getPath("api-token"), []byte(n.token+"\n"+desk.token+" name=equities\n"), 0o600))
	startNodes(t, n)
	waitUntilReady(t, n)
	countLines := func() (count int) {
		for _, path := range listMatches(t, n.getPath("data/audit/*.jsonl")) {
			count += strings.Count(string(readFile(t, path)), `"event":"submit"`)
		}
		return count
	}
	desk.sendUntilAccepted(t, "/v1/bulletins", encodeJSON(object{"id": "halt", "body": "first"}))
	acceptedCount := countLines()
	for body, expected := range map[string]int{"first": http.StatusOK, "second": http.StatusConflict} {
		if actual := desk.sendUntilAccepted(t, "/v1/bulletins", encodeJSON(object{"id": "halt", "body": body})); actual.status != expected {
			t.Fatalf("the repetition with the body %s has status %d, expected %d", body, actual.status, expected)
		}
	}
	expired := encodeJSON(object{"id": "late", "body": "halt", "not_after": "2020-01-01T00:00:00Z"})
	if actual := desk.sendUntilAccepted(t, "/v1/bulletins", expired); actual.status != http.StatusGone {
		t.Fatalf("the expired bulletin has status %d, expected %d", actual.status, http.StatusGone)
	}
	if count := countLines(); acceptedCount == 0 || count != acceptedCount {
		t.Errorf("the log has %d submit lines after the bulletin, and %d after a retry, a conflict and an expiry", acceptedCount, count)
	}
}

func TestFileWithAForbiddenTopicPublishesNothing(t *testing.T) {
	t.Parallel()
	n := initCluster(t, 1).nodes[0]
	const deskToken = "token-of-the-equities-desk"
	requireNoError(t, os.WriteFile(n.getPath("api-token"), []byte(n.token+"\n"+deskToken+" name=equities publish-topic=eq.\n"), 0o600))
	startNodes(t, n)
	waitUntilReady(t, n)
	// The valid lines exceed one batch.
	lines := strings.Repeat(encodeJSON(object{"topic": "eq.halt", "body": strings.Repeat("x", evidence.MaxBodySize)})+"\n", 9) +
		encodeJSON(object{"topic": "qe.halt", "body": "x"})
	exitCode, _, stderr := captureCommand(t, "publish", "--url", n.url, "--token-file", writeTemporaryFile(t, []byte(deskToken+"\n")),
		"--retry-timeout", waitTimeout.String(), "--jsonl", writeTemporaryFile(t, []byte(lines)))
	if exitCode != 3 || !strings.Contains(stderr, "qe.halt") || !strings.Contains(stderr, "line 10") {
		t.Fatalf("publish has exit code %d and printed %q, expected a refusal of the topic in line 10", exitCode, stderr)
	}
	if first := n.sendUntilAccepted(t, "/v1/bulletins/node-0/1", ""); first.status != http.StatusNotFound {
		t.Errorf("sequence 1 has status %d, expected 404: %s", first.status, stderr)
	}
}
