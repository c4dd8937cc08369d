package api

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

// sendRawRequest sends the head of a request on a new connection, and returns the status of the first response.
// The connection then stays open and unread until the test ends.
func (f *fixture) sendRawRequest(line, token, headers string) (net.Conn, int) {
	f.t.Helper()
	socket := requireValue(net.Dial("tcp", f.server.GetAddress()))(f.t)
	f.t.Cleanup(func() { socket.Close() })
	_, _ = fmt.Fprintf(socket, "%s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n%s\r\n", line, token, headers)
	response, err := http.ReadResponse(bufio.NewReaderSize(socket, 16), nil) //nolint:bodyclose // The client stalls.
	if err != nil {
		return socket, 0
	}
	return socket, response.StatusCode
}

func (f *fixture) waitForSuccess(line, token string) {
	f.t.Helper()
	waitUntil(f.t, line+" gets 200", func() bool {
		_, status := f.sendRawRequest(line, token, "")
		return status == 200
	})
}

// openStalledStreams connects subscribers that read nothing of a history that exceeds the socket buffers.
func (f *fixture) openStalledStreams(streamCount int) {
	f.t.Helper()
	for range 32 {
		f.deliverTexts(1, "", strings.Repeat("x", evidence.MaxBodySize))
	}
	for range streamCount {
		_, status := f.sendRawRequest("GET /v1/stream?from=start", readToken, "")
		expectEqual(f.t, "status of a stream", status, 200)
	}
}

func (f *fixture) hasStreamCount(count int) bool {
	return strings.Contains(string(f.sendRequest("GET /metrics", "").body), fmt.Sprintf("\nquorate_open_streams %d\n", count))
}

func TestRevocationEndsStalledStreams(t *testing.T) {
	f := startFixture(t)
	f.openStalledStreams(8)
	expectEqual(t, "the streams are open", f.hasStreamCount(8), true)
	writeFile(t, f.config.ReadTokenFile, "a-replacement-token-of-tests\n")
	waitUntil(t, "the streams have ended", func() bool { return f.hasStreamCount(0) })
}

func TestStalledStreamsYieldTheirSlots(t *testing.T) {
	f := startFixture(t)
	f.openStalledStreams(512)
	f.waitForSuccess("GET /v1/stream?from=now", publishToken)
}

func TestIdleConnectionsLockNobodyOut(t *testing.T) {
	for name, line := range map[string]string{"without a token": "GET /healthz", "with a token": "GET /v1/bulletins/node-0/1"} {
		t.Run(name, func(t *testing.T) {
			f := startFixture(t).deliverSample()
			for range 8192 {
				f.sendRawRequest(line, readToken, "")
			}
			f.waitForSuccess("GET /healthz", "")
			f.waitForSuccess("GET /v1/status", readToken)
		})
	}
}

func TestStalledUploadsYieldTheirMemory(t *testing.T) {
	f, startedAt := startFixture(t), time.Now()
	for range 2 {
		headers := fmt.Sprintf("Content-Length: %d\r\nExpect: 100-continue\r\n", client.MaxBatchSize)
		socket, status := f.sendRawRequest(batchLine, publishToken, headers)
		expectEqual(t, "status of an upload", status, 100)
		go func() {
			for _, err := io.WriteString(socket, " "); err == nil; _, err = io.WriteString(socket, " ") {
				time.Sleep(10 * time.Millisecond) // A trickle is a stall too.
			}
		}()
	}
	large := formatBatch(`{"body":""}`, 1) + strings.Repeat(" ", 2*smallRequestSize)
	waitUntil(t, "a large request is accepted", func() bool { return f.sendRequest(batchLine, large).status == 201 })
	if time.Since(startedAt) >= transferTimeout {
		t.Error("the request was accepted only after the uploads had timed out, expected it to end them")
	}
}

func TestUnreadResponsesHoldBoundedMemory(t *testing.T) {
	f := startFixture(t)
	f.deliverTexts(1, "", strings.Repeat("\x01", evidence.MaxBodySize), "small") // JSON takes six bytes for each.
	const line = "GET /v1/bulletins/node-1/1/proof"
	refusedCount := 0
	for index := 0; index < 100 && refusedCount == 0; index++ {
		if _, status := f.sendRawRequest(line, readToken, ""); status == 429 {
			refusedCount++
		}
	}
	expectEqual(t, "refusals of 100 unread proofs of 1.5 MiB", refusedCount, 1)
	f.sendRequest("GET /v1/bulletins/node-1/2/proof", "").requireStatus(200)
	f.waitForSuccess(line, readToken)
}
