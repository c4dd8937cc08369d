package acceptance

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"
)

// consumerStarter starts a consumer of topic "halt" at nodes. hasHalt reports whether that has consumed a record.
type consumerStarter func(t *testing.T, nodes ...*node) (hasHalt func(record) bool)

func startCommandConsumer(t *testing.T, nodes ...*node) func(record) bool {
	t.Helper()
	outputPath := filepath.Join(t.TempDir(), "halts.jsonl")
	arguments := []string{"subscribe", "--json", "--topic", "halt", "--output", outputPath}
	for _, n := range nodes {
		arguments = n.addConnectionFlags(arguments...)
	}
	command := newCommand(t.Context(), t, arguments...)
	requireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context kills it.
	return func(halt record) bool {
		output, _ := os.ReadFile(outputPath) // The command may not have created it yet.
		return strings.Contains(string(output), halt.Digest)
	}
}

func (language languageClient) startConsumer(t *testing.T, nodes ...*node) func(record) bool {
	t.Helper()
	h := &haltConsumer{commandLine: language.consumer, databasePath: filepath.Join(t.TempDir(), "halts.db")}
	for _, n := range nodes {
		h.nodeArguments = append(h.nodeArguments, n.url+"="+n.getPath("api-token"))
	}
	h.startProcess(t)
	t.Cleanup(func() { _ = h.process.Wait() }) // The end of the test's context kills it.
	return func(halt record) bool { return h.hasHalt(t, halt) }
}

func serveForeignPage(status int) upstreamFault {
	return func(_ *faultyUpstream, response http.ResponseWriter, _ *http.Request) bool {
		response.WriteHeader(status)
		_, _ = io.WriteString(response, "<!doctype html>\n<title>Maintenance</title>\n")
		return true
	}
}

// serveLaggingStream sends a progress line that is not live before each record of member. It sends one record a second.
func serveLaggingStream(member *node) upstreamFault {
	return func(_ *faultyUpstream, response http.ResponseWriter, request *http.Request) bool {
		forwarded, _ := http.NewRequestWithContext(request.Context(), http.MethodGet, member.url+request.RequestURI, nil)
		forwarded.Header = request.Header
		stream, err := http.DefaultClient.Do(forwarded)
		if err != nil {
			return false
		}
		defer stream.Body.Close()
		for lines := bufio.NewScanner(stream.Body); lines.Scan() && request.Context().Err() == nil; {
			if !strings.Contains(lines.Text(), `"progress"`) {
				fmt.Fprintf(response, "%s\n%s\n", `{"progress":{"cursor":"","live":false}}`, lines.Text())
				_ = http.NewResponseController(response).Flush()
				time.Sleep(time.Second)
			}
		}
		return true
	}
}

// checkFailureCases runs one table against a client. Each case has a proxy of member, which fails.
func checkFailureCases(t *testing.T, startConsumer consumerStarter) {
	t.Helper()
	member := startCluster(t, 1).nodes[0]
	publishHalt := func(t *testing.T) record {
		t.Helper()
		return member.publishBulletin(t, object{"topic": "halt", "body": "halt"}, http.StatusCreated)
	}
	startProxy := func(t *testing.T, fault upstreamFault) *faultyUpstream {
		t.Helper()
		proxy := startFaultyUpstream(t, member, fault)
		proxy.directory = member.directory
		return proxy
	}
	for _, status := range []int{http.StatusOK, http.StatusNotFound, http.StatusBadGateway} {
		t.Run(fmt.Sprint("fails over from a foreign ", status), func(t *testing.T) {
			proxy, halt := startProxy(t, serveForeignPage(status)), publishHalt(t)
			proxy.startFault()
			hasHalt := startConsumer(t, proxy.node, member)
			waitUntil(t, "the consumer has the halt", func() bool { return hasHalt(halt) })
		})
		t.Run(fmt.Sprint("outlasts a foreign ", status), func(t *testing.T) {
			var requestCount atomic.Int64
			proxy := startProxy(t, func(u *faultyUpstream, response http.ResponseWriter, request *http.Request) bool {
				return requestCount.Add(1) <= 3 && serveForeignPage(status)(u, response, request)
			})
			halt, hasHalt := publishHalt(t), startConsumer(t, proxy.node)
			waitUntil(t, "the consumer has the first halt", func() bool { return hasHalt(halt) })
			proxy.startFault()
			halt = publishHalt(t)
			waitUntil(t, "the consumer has the second halt", func() bool { return hasHalt(halt) })
		})
	}
	t.Run("leaves a node that delivers and is not live", func(t *testing.T) {
		// At the proxy's rate, the backlog outlasts waitTimeout.
		backlog := slices.Repeat([]object{{"topic": "halt", "body": "old"}}, 2*int(waitTimeout/time.Second))
		member.sendRequest("/v1/bulletins/batch", encodeJSON(object{"bulletins": backlog}))
		halt := publishHalt(t)
		checkEqual(t, "the backlog is delivered", halt.Sequence > len(backlog), true)
		proxy := startProxy(t, serveLaggingStream(member))
		proxy.startFault()
		hasHalt := startConsumer(t, proxy.node, member)
		waitUntil(t, "the consumer has the last halt", func() bool { return hasHalt(halt) })
	})
}

func TestClientsSurviveTheSameFailures(t *testing.T) {
	t.Parallel()
	t.Run("Go", func(t *testing.T) {
		t.Parallel()
		checkFailureCases(t, startCommandConsumer)
	})
	runForEachLanguage(t, func(t *testing.T, language languageClient) {
		t.Helper()
		checkFailureCases(t, language.startConsumer)
	})
}
