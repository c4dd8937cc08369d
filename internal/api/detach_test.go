package api

import (
	"bufio"
	"bytes"
	"crypto/tls"
	"fmt"
	"io"
	"net"
	"net/http"
	"path/filepath"
	"runtime"
	"strings"
	"testing"
)

// dialCrowdedServer starts a server with more than maxAttachedCount connections, and returns the last one.
func dialCrowdedServer(t *testing.T, hasTLS bool) (*fixture, net.Conn) {
	t.Helper()
	return dialServer(t, hasTLS, maxAttachedCount)
}

// dialServer starts a server, and returns a connection that follows idleCount others.
func dialServer(t *testing.T, hasTLS bool, idleCount int) (*fixture, net.Conn) {
	t.Helper()
	f, dial := newFixture(t), net.Dial
	if hasTLS {
		f.config.TLSCertificateFile, f.config.TLSKeyFile = filepath.Join(t.TempDir(), "certificate"), filepath.Join(t.TempDir(), "key")
		dial = (&tls.Dialer{Config: f.installCertificate().Transport.(*http.Transport).TLSClientConfig}).Dial
	}
	f.startServer()
	for range idleCount {
		idle := requireValue(net.Dial("tcp", f.server.GetAddress()))(t)
		t.Cleanup(func() { idle.Close() })
	}
	socket := requireValue(dial("tcp", f.server.GetAddress()))(t)
	t.Cleanup(func() { socket.Close() })
	return f, socket
}

func formatPublish(path, headers, body string) string {
	return fmt.Sprintf("POST %s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n%sContent-Length: %d\r\n\r\n%s",
		path, publishToken, headers, len(body), body)
}

func expectResponse(t *testing.T, reader *bufio.Reader, status int, text string) {
	t.Helper()
	response, err := http.ReadResponse(reader, nil)
	requireNoError(t, err)
	defer response.Body.Close()
	if body := requireValue(io.ReadAll(response.Body))(t); response.StatusCode != status || !strings.Contains(string(body), text) {
		t.Fatalf("the response is %d %.200s, expected %d with %q", response.StatusCode, body, status, text)
	}
}

func TestDetachedConnectionLosesNoPipelinedByte(t *testing.T) {
	for _, hasTLS := range []bool{false, true} {
		f, socket := dialCrowdedServer(t, hasTLS)
		reader, large := bufio.NewReader(socket), strings.Repeat("x", 2*writeThreshold)
		for _, splitSize := range []int{0, 1, 3, 40, 5000} {
			first := formatPublish("/v1/bulletins", "", `{"topic":"t","body":"first"}`)
			rest := "\r\n" + formatPublish("/v1/bulletins/batch", "", `{"bulletins":[{"topic":"t","body":"second"}]}`) +
				formatPublish("/v1/bulletins", "", `{"unknown":1}`) +
				formatPublish("/v1/bulletins/batch", "", `{"bulletins":[{"topic":"t","body":"`+large+`"}]}`)
			requireValue(io.WriteString(socket, first+rest[:splitSize]))(t)
			expectResponse(t, reader, http.StatusCreated, "first")
			requireValue(io.WriteString(socket, rest[splitSize:]))(t)
			expectResponse(t, reader, http.StatusCreated, "second")
			expectResponse(t, reader, http.StatusBadRequest, "unknown")
			expectResponse(t, reader, http.StatusCreated, large)
		}
		requireValue(io.WriteString(socket, formatPublish("/v1/bulletins", "Connection: close\r\n", `{"topic":"t","body":"last"}`)))(t)
		expectResponse(t, reader, http.StatusCreated, "last")
		expectEqual(t, "the size after the last response", len(requireValue(io.ReadAll(reader))(t)), 0)
		expectEqual(t, "the delivered bulletins", f.heads[0].LastSequence, 16)
	}
}

func TestUnreadBodyIsNoRequestOfADetachedConnection(t *testing.T) {
	_, socket := dialCrowdedServer(t, false)
	valid, reader := formatPublish("/v1/bulletins", "", `{"topic":"t","body":"valid"}`), bufio.NewReader(socket)
	requireValue(io.WriteString(socket, valid+formatPublish("/v1/bulletins?unknown=1", "", valid)+formatPublish("/v1/time", "", "")))(t)
	expectResponse(t, reader, http.StatusCreated, "valid")
	expectResponse(t, reader, http.StatusBadRequest, "unknown")
	expectResponse(t, reader, http.StatusMethodNotAllowed, "GET")
}

func TestCrowdedServerKeepsAnIdlePublisherOutsideOfItsHandlers(t *testing.T) {
	_, socket := dialCrowdedServer(t, false)
	requireValue(io.WriteString(socket, formatPublish("/v1/bulletins", "", `{"topic":"t","body":"valid"}`)))(t)
	expectResponse(t, bufio.NewReader(socket), http.StatusCreated, "valid")
	stacks := make([]byte, 16<<20)
	waitUntil(t, "the connection is detached", func() bool {
		return bytes.Contains(stacks[:runtime.Stack(stacks, true)], []byte("waitForRequest"))
	})
}
