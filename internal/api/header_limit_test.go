package api

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestHeaderLimitAdmitsThePositionOfAGrownGroup(t *testing.T) {
	f := startFixture(t)
	f.sendRequest("GET /v1/status", "").requireStatus(200) // The connection precedes the growth.
	names := make([]string, 250)
	for index := range names {
		names[index] = fmt.Sprintf("firm-%058d", index)
	}
	first := testroster.Epoch{Group: f.group, File: f.group.NewRosterFile()}
	requireNoError(t, f.history.AddEpochs(first.Adopt(first.NewSuccessor(nil, names), f.heads, f.now).File))
	t.Cleanup(func() { f.history.GetLastPart().Store.Close() })

	position := strings.Join(names, ":0,") + ":0"
	request := f.newRequest("GET /v1/stream?after="+position, nil, client.ChecksumsHeader, position)
	response, err := http.DefaultClient.Do(request)
	requireNoError(t, err)
	defer response.Body.Close()
	expectEqual(t, "the status of the stream", response.StatusCode, http.StatusOK)
}

func TestHeaderLimitAppliesToEachRequestAndNotToItsBody(t *testing.T) {
	for _, scheme := range []string{"http", "https"} {
		f, httpClient := newFixture(t), http.DefaultClient
		if scheme == "https" {
			f.config.TLSCertificateFile, f.config.TLSKeyFile = filepath.Join(t.TempDir(), "certificate"), filepath.Join(t.TempDir(), "key")
			httpClient = f.installCertificate()
		}
		f.startServer()
		for _, paddingSize := range append(slices.Repeat([]int{baseHeaderSize}, 5), 3*baseHeaderSize) {
			body := strings.NewReader(strings.Repeat(" ", 4*baseHeaderSize))
			request := requireValue(http.NewRequestWithContext(t.Context(), http.MethodGet, scheme+"://"+f.server.GetAddress(), body))(t)
			request.Header.Set("Padding", strings.Repeat("x", paddingSize))
			response, err := httpClient.Do(request)
			requireNoError(t, err)
			requireValue(io.Copy(io.Discard, response.Body))(t)
			response.Body.Close()
			expectEqual(t, fmt.Sprintf("the refusal of %d bytes over %s", paddingSize, scheme),
				response.StatusCode == http.StatusRequestHeaderFieldsTooLarge, paddingSize > baseHeaderSize)
		}
	}
}

func TestHeaderFieldsAreLimitedAndLinesOfABodyAreNot(t *testing.T) {
	formatFields := func(count int) (fields string) {
		for index := range count - 3 { // formatPublish adds three.
			fields += fmt.Sprintf("%x:\r\n", index)
		}
		return fields
	}
	accepted := formatPublish("/v1/bulletins", formatFields(maxHeaderFieldCount), strings.Repeat("\n", 100_000)+`{"body": "text"}`)
	// No refused header ends, so only a limit that applies during its reading can refuse it.
	for name, requests := range map[string][]string{
		"alone":     {"GET / HTTP/1.1\r\n" + formatFields(maxHeaderFieldCount+5)},
		"pipelined": {accepted, accepted, "GET / HTTP/1.1\r\n" + formatFields(3*maxHeaderFieldCount)},
	} {
		for _, hasTLS := range []bool{false, true} {
			t.Run(fmt.Sprint(name, ", TLS ", hasTLS), func(t *testing.T) {
				_, socket := dialServer(t, hasTLS, 0)
				requireValue(io.WriteString(socket, strings.Join(requests, "")))(t)
				reader := bufio.NewReader(socket)
				for range len(requests) - 1 {
					expectResponse(t, reader, http.StatusCreated, `"body":"text"`)
				}
				expectResponse(t, reader, http.StatusRequestHeaderFieldsTooLarge, "")
			})
		}
	}
}

// net/http ignores the error of a read that follows a field. It would parse the unread rest, and call the handler.
func TestNoReadSucceedsAfterTheRefusalOfAHeader(t *testing.T) {
	socket, peer := net.Pipe()
	defer peer.Close()
	holder := &connection{raw: socket}
	stream := &resumedStream{duplexStream: holder, holder: holder, unread: []byte("a:\r\n\r\n")}
	holder.header = headerLimiter{stream: socket, lineCount: maxHeaderLineCount}
	for range 2 {
		if size, err := stream.Read(make([]byte, 100)); size > 0 || err == nil {
			t.Fatalf("the read returns %d bytes and the error %v, expected only an error", size, err)
		}
	}
}

func TestPlainRequestToATLSPortGetsTheReason(t *testing.T) {
	socket := requireValue(net.Dial("tcp", newTLSFixture(t).startServer().server.GetAddress()))(t)
	defer socket.Close()
	requireValue(io.WriteString(socket, "GET / HTTP/1.1\r\nHost: node\r\n\r\n"))(t)
	expectResponse(t, bufio.NewReader(socket), http.StatusBadRequest, "HTTP request to an HTTPS server")
}
