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
	status, text := publishAfterCall(t, n, encodeJSON(object{"id": "halt", "body": "halt"}), func() {
		// The node refuses once the upload has outlasted its wait, since the upload may have the id.
		if outcome := reader.sendRequest("/v1/outcome?id=halt", ""); !outcome.isRefusal() {
			t.Errorf("the outcome during the upload is %s, expected a refusal", outcome.body)
		}
	})
	if strings.Contains(text, "reported as dropped") {
		t.Fatalf("the publish has status %d: %s", status, text)
	}
	n.sendUntilAccepted(t, "/v1/bulletins", encodeJSON(object{"id": "halt", "body": "halt"}))
	reader.sendUntilAccepted(t, "/v1/outcome?id=halt", "").requireState(t, "delivered")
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
	if count := countLines(); acceptedCount == 0 || count != acceptedCount {
		t.Errorf("the log has %d submit lines after the bulletin, and %d after a retry and a conflict", acceptedCount, count)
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
