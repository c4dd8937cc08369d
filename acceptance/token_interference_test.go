package acceptance

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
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
	var violation error
	attemptCount := 0
	waitUntil(t, "a publish is accepted, or refused because of the outcome request", func() bool {
		attemptCount++
		id := fmt.Sprint("halt-", attemptCount)
		var outcomeResponse response
		status, text := publishAfterCall(t, n, encodeJSON(object{"id": id, "body": "halt"}), func() {
			outcomeResponse = reader.sendRequest("/v1/outcome?id="+id, "")
		})
		if strings.Contains(text, "reported as dropped") {
			violation = errors.New(text)
		}
		return violation != nil || status == http.StatusCreated && !outcomeResponse.isRefusal()
	})
	knownbug.ExpectFailure(t, "F486", violation)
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
