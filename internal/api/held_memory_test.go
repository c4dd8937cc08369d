package api

import (
	"bufio"
	"encoding/base64"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestFollowersGetSmallFramesWhileLargeOnesAreStalled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for range 60 {
			f.deliverTexts(1, "", strings.Repeat("x", 20_000))
		}
		var followers sync.WaitGroup
		var frameCount, smallCount atomic.Int64
		sendRequest, resumed := f.newSocketlessClient(), make(chan struct{})
		for range evidenceLimits.capacity {
			followers.Go(func() {
				status := sendRequest("GET /v1/evidence/links?epoch=1&heights=0,0,0,0", func(size int) {
					if frameCount.Add(1); size > 20_000 && size <= writeThreshold {
						smallCount.Add(1)
					}
					<-resumed
				})
				expectEqual(t, "status", status, http.StatusOK)
			})
		}
		time.Sleep(readStallTimeout / 2)
		expectEqual(t, "frames", frameCount.Load(), evidenceLimits.capacity)
		expectEqual(t, "large frames", frameCount.Load()-smallCount.Load(), frameLimits.capacity/wire.MaxSupplyBytes)
		close(resumed)
		followers.Wait()
		expectEqual(t, "leases afterwards", f.server.frames.countLeases(), 0)
	})
}

func TestStreamOfLargeLinksOutlastsAnExhaustedFrameLimit(t *testing.T) {
	f := startFixture(t)
	response := f.openLinkStream()
	blocker := f.server.frames.newLease(new(connection))
	requireNoError(t, blocker.acquireUnits(t.Context(), frameLimits.capacity))
	f.deliverTexts(1, "", strings.Repeat("x", evidence.MaxBodySize))
	time.AfterFunc(2*slotTimeout, blocker.releaseUnits)
	requireValue(io.CopyN(io.Discard, response.Body, evidence.MaxBodySize))(t)
	requireNoError(t, response.Body.Close())
}

func (f *fixture) openLinkStream() *http.Response {
	f.t.Helper()
	return requireValue(http.DefaultClient.Do(f.newRequest("GET /v1/evidence/links?epoch=1&heights=0,0,0,0&stream=true", http.NoBody)))(f.t)
}

func TestEscapesOfAResponseCountAsItsRequest(t *testing.T) {
	const bodySize = 90_000
	f := startFixture(t)
	blocker := f.server.uploads.newLease(new(connection))
	requireNoError(t, blocker.acquireUnits(t.Context(), uploadLimits.capacity-3*bodySize))
	publishBody := func(character string) int {
		body := base64.StdEncoding.EncodeToString([]byte(strings.Repeat(character, bodySize)))
		return f.sendRequest("POST /v1/bulletins", `{"body_base64":"`+body+`"}`).status
	}
	expectEqual(t, "status with escapes", publishBody("\x00"), http.StatusTooManyRequests)
	expectEqual(t, "status without escapes", publishBody("x"), http.StatusCreated)
	blocker.releaseUnits()
	expectEqual(t, "status with escapes and capacity", publishBody("\x00"), http.StatusCreated)
}

func formatPaddedRead(path string, paddingSize int) string {
	return fmt.Sprintf("GET %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nX-Padding: %s\r\n\r\n",
		path, publishToken, strings.Repeat("x", paddingSize))
}

func TestTLSConnectionWithALargeBufferStaysOpenOnlyWithinTheLimit(t *testing.T) {
	large := `{"body":"` + strings.Repeat("x", 60_000) + `"}`
	for _, test := range []struct {
		name, request                    string
		isExhausted, isAnnounced, isKept bool
	}{
		{name: "with capacity", request: formatPublish("/v1/bulletins", "", large), isKept: true},
		{name: "small", request: formatPublish("/v1/bulletins", "", `{"body":"x"}`), isExhausted: true, isKept: true},
		{name: "large", request: formatPublish("/v1/bulletins", "", large), isExhausted: true, isAnnounced: true},
		{name: "unread with capacity", request: formatPublish("/v1/unknown", "", large), isKept: true},
		{name: "unread", request: formatPublish("/v1/unknown", "", large), isExhausted: true, isAnnounced: true},
		{name: "large header", request: formatPaddedRead("/healthz", 15_000), isExhausted: true, isAnnounced: true},
		{name: "small header", request: formatPaddedRead("/healthz", 10), isExhausted: true, isKept: true},
	} {
		t.Run(test.name, func(t *testing.T) {
			f, socket := dialServer(t, true, 0)
			buffers, reader := f.server.listener.(*limitedListener).tlsBuffers, bufio.NewReader(socket)
			if test.isExhausted {
				expectEqual(t, "the limit is taken", buffers.newLease(new(connection)).tryToCover(tlsBufferLimits.capacity), true)
			}
			requireValue(io.WriteString(socket, test.request))(t)
			response, err := http.ReadResponse(reader, nil)
			requireNoError(t, err)
			requireValue(io.Copy(io.Discard, response.Body))(t)
			requireNoError(t, response.Body.Close())
			expectEqual(t, "Connection: close", response.Close, test.isAnnounced)
			_, _ = fmt.Fprint(socket, "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n") // The read fails too after an error.
			_, err = reader.ReadByte()
			expectEqual(t, "the next request is answered", err == nil, test.isKept)
			if socket.Close(); !test.isExhausted {
				waitUntil(t, "the lease is released", func() bool { return buffers.countLeases() == 0 })
			}
		})
	}
}

// capturingResponse records the first byte of each write, by address.
type capturingResponse struct {
	observedResponse
	addresses map[*byte]bool
}

func (r capturingResponse) Write(data []byte) (int, error) {
	r.addresses[&data[0]] = true
	return len(data), nil
}

func TestRosterResponsesInProgressShareTheirBody(t *testing.T) {
	f := startFixture(t)
	held := requireValue(f.server.rosterText.encodeText(f.GetRosterFile().Encode))(t)
	response := capturingResponse{observedResponse{ResponseRecorder: httptest.NewRecorder()}, map[*byte]bool{}}
	for range 3 {
		requireNoError(t, f.server.handleGetRoster(response, nil, nil))
	}
	expectEqual(t, "the only body is the held one", len(response.addresses) == 1 && response.addresses[&(*held)[0]], true)
	changed := requireValue(f.server.rosterText.encodeText(func() ([]byte, error) { return []byte("changed"), nil }))(t)
	expectEqual(t, "a changed text", string(*changed), "changed")
}

func TestLargeHeadersShareALimit(t *testing.T) {
	formatRequest := func(headerSize int) string {
		padding := "X-Padding: " + strings.Repeat("x", headerSize) + "\r\n"
		return formatPublish("/v1/bulletins", padding, `{"body":"`+strings.Repeat("y", 9000)+`"}`)
	}
	for _, hasTLS := range []bool{false, true} {
		for _, isFirstRequest := range []bool{false, true} {
			f, socket := dialServer(t, hasTLS, 0)
			headers, reader := f.server.listener.(*limitedListener).headers, bufio.NewReader(socket)
			if !isFirstRequest {
				requireValue(io.WriteString(socket, formatRequest(20_000)))(t)
				expectResponse(t, reader, http.StatusCreated, "yyy")
			}
			blocker := headers.newLease(new(connection))
			waitUntil(t, "the whole limit is free", func() bool { return blocker.tryToCover(headerLimits.capacity) })
			large := formatRequest(20_000)
			if !isFirstRequest {
				requireValue(io.WriteString(socket, formatRequest(3000)))(t)
				expectResponse(t, reader, http.StatusCreated, "yyy")
				large = large[:15_000] // The refusal needs no end of the header.
			}
			requireValue(io.WriteString(socket, large))(t)
			expectResponse(t, reader, http.StatusTooManyRequests, `"code":"overloaded"`)
		}
	}
}

func TestStreamOnAReusedConnectionHoldsOnlyTheSizeOfItsHeader(t *testing.T) {
	const paddingSize = 17_000
	f, socket := dialServer(t, false, 0)
	reader := bufio.NewReader(socket)
	requireValue(io.WriteString(socket, formatPaddedRead("/v1/roster", 1)))(t)
	expectResponse(t, reader, http.StatusOK, "members")
	requireValue(io.WriteString(socket, formatPaddedRead("/v1/stream", paddingSize)))(t)
	expectEqual(t, "status line", requireValue(reader.ReadString('\n'))(t), "HTTP/1.1 200 OK\r\n")
	rest := f.server.listener.(*limitedListener).headers.newLease(new(connection))
	expectEqual(t, "the rest of the limit is free", rest.tryToCover(headerLimits.capacity-paddingSize-200), true)
	expectEqual(t, "the header's part is free", rest.tryToCover(headerLimits.capacity-paddingSize), false)
}

func TestTLSConnectionHoldsNoLeaseAfterASmallBody(t *testing.T) {
	for _, path := range []string{"/v1/bulletins", "/v1/unknown"} {
		f, socket := dialServer(t, true, 0)
		requireValue(io.WriteString(socket, formatPublish(path, "", `{"body":"x"}`)))(t)
		requireValue(bufio.NewReader(socket).ReadByte())(t)
		waitUntil(t, "the lease is released", func() bool { return f.server.listener.(*limitedListener).tlsBuffers.countLeases() == 0 })
	}
}

func TestDetachedReaderLosesNoPipelinedRequest(t *testing.T) {
	const requests = "GET /healthz HTTP/1.1\r\nHost: node\r\n\r\nGET /v1/roster HTTP/1.1\r\nHost: node\r\n\r\n"
	for _, hasTLS := range []bool{false, true} {
		_, socket := dialCrowdedServer(t, hasTLS)
		reader := bufio.NewReader(socket)
		for range 20 {
			requireValue(io.WriteString(socket, requests))(t)
			expectResponse(t, reader, http.StatusOK, "ok")
			expectResponse(t, reader, http.StatusUnauthorized, "unauthorized")
		}
	}
}

func TestReaderWithALargeTLSBufferIsNotDetachedBeyondTheLimit(t *testing.T) {
	f, socket := dialCrowdedServer(t, true)
	blocker, reader := f.server.listener.(*limitedListener).tlsBuffers.newLease(new(connection)), bufio.NewReader(socket)
	expectEqual(t, "the limit is taken", blocker.tryToCover(tlsBufferLimits.capacity), true)
	request := "GET /healthz HTTP/1.1\r\nHost: node\r\nX-Padding: " + strings.Repeat("x", 30_000) + "\r\n\r\n"
	requireValue(io.WriteString(socket, request))(t)
	expectResponse(t, reader, http.StatusOK, "ok")
	_, _ = io.WriteString(socket, request) // The read fails too after an error.
	_, err := reader.ReadByte()
	expectEqual(t, "the next request is answered", err == nil, false)
}
