package main

import (
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

const streamedRecordCount = 3

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func formatStreamLine(sequence uint64) string {
	record := evidence.Record{Sender: "a", Sequence: sequence, Content: evidence.Content{Body: []byte(strings.Repeat("x", 400))}}
	return fmt.Sprintf("{%s,\"cursor\":\"c%d\"}\n", record.AppendJSONMembers(nil), sequence)
}

// serveStream sends the records after the request's sequence, a progress line that is not live, and then nothing.
func serveStream(response http.ResponseWriter, request *http.Request) {
	after, _ := client.ParseSequences(request.FormValue("after"))
	for sequence := after["a"] + 1; sequence <= streamedRecordCount; sequence++ {
		fmt.Fprint(response, formatStreamLine(sequence))
	}
	fmt.Fprintln(response, `{"progress":{"cursor":"p","live":false}}`)
	_ = http.NewResponseController(response).Flush()
	<-request.Context().Done()
}

// runFeedScript runs script in directory, where `subscribe` has a cursor file and reads from serveStream.
func runFeedScript(t *testing.T, directory, script string) string {
	t.Helper()
	server := httptest.NewServer(http.HandlerFunc(serveStream))
	defer server.Close()
	shell := exec.CommandContext(t.Context(), "sh", "-c", "subscribe() { quorate subscribe --json --cursor-file cursor \"$@\"; }\n"+script)
	shell.Dir, shell.Env = directory, append(os.Environ(), "QUORATE_URL="+server.URL, "QUORATE_TOKEN=token")
	output, err := shell.Output()
	requireNoError(t, err)
	return string(output)
}

func TestShortWriteLeavesNoPartialLine(t *testing.T) {
	t.Parallel()
	// The limit of 1,024 bytes admits one line.
	feed := runFeedScript(t, t.TempDir(), `(trap '' XFSZ; ulimit -f 2; ! subscribe --count 3 >> feed) && cat feed`)
	if feed != formatStreamLine(1) {
		t.Errorf("the feed is %q, expected the first line", feed)
	}
}

func TestFirstRecordDoesNotJoinATornLine(t *testing.T) {
	t.Parallel()
	line := formatStreamLine(1)
	for existing, expected := range map[string]string{
		"kept\n" + line[:100]: "kept\n", line[:100] + "\x00\x00": "", line[:len(line)-1]: line, "title": "title\n", "kept\n": "kept\n",
	} {
		directory := t.TempDir()
		requireNoError(t, os.WriteFile(filepath.Join(directory, "feed"), []byte(existing), 0o600))
		if feed := runFeedScript(t, directory, "subscribe --count 1 >> feed && cat feed"); feed != expected+line {
			t.Errorf("the feed after %q is %q, expected %q", existing, feed, expected+line)
		}
	}
}

func TestCursorFileDoesNotPassTheUnreadLinesOfAPipe(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	// The first reader ends within the first line, and the second reads it.
	runFeedScript(t, directory, "subscribe --allow-loss --count 1 | dd bs=1 count=1")
	for sequence := uint64(1); sequence <= 2; sequence++ {
		if feed := runFeedScript(t, directory, "subscribe --allow-loss --count 1 | (sleep 0.2; cat)"); feed != formatStreamLine(sequence) {
			t.Fatalf("the feed is %q, expected sequence %d", feed, sequence)
		}
	}
}

func TestSignalDuringTheFirstConnectionExitsWithZero(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	subscriber := exec.CommandContext(t.Context(), "quorate", "subscribe", "--url", "http://"+listener.Addr().String())
	subscriber.Env = append(os.Environ(), "QUORATE_TOKEN=token")
	requireNoError(t, subscriber.Start())
	connection, err := listener.Accept()
	requireNoError(t, err)
	defer connection.Close()
	assertExitCode(t, subscriber, syscall.SIGTERM, 0)
}

// renewCertificate writes a new self-signed certificate to path, and returns a configuration that serves it.
func renewCertificate(t *testing.T, path string) *tls.Config {
	t.Helper()
	publicKey, privateKey, err := ed25519.GenerateKey(nil)
	requireNoError(t, err)
	template := &x509.Certificate{IPAddresses: []net.IP{net.IPv4(127, 0, 0, 1)}, NotAfter: time.Now().Add(time.Hour)}
	certificate, err := x509.CreateCertificate(rand.Reader, template, template, publicKey, privateKey)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: certificate}), 0o600))
	return &tls.Config{Certificates: []tls.Certificate{{Certificate: [][]byte{certificate}, PrivateKey: privateKey}}}
}

func TestSubscriberTrustsARenewedCertificate(t *testing.T) {
	t.Parallel()
	path := filepath.Join(t.TempDir(), "api.crt")
	var served atomic.Pointer[tls.Config]
	var requestCount atomic.Uint64
	served.Store(renewCertificate(t, path))
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		served.Store(renewCertificate(t, path))
		response.Header().Set("Connection", "close")
		fmt.Fprint(response, formatStreamLine(requestCount.Add(1)))
	}))
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) { return served.Load(), nil }}
	server.StartTLS()
	defer server.Close()
	subscriber := exec.CommandContext(t.Context(), "quorate", "subscribe", "--url", server.URL, "--ca-file", path, "--count", "2")
	subscriber.Env = append(os.Environ(), "QUORATE_TOKEN=token")
	if output, err := subscriber.CombinedOutput(); err != nil {
		t.Errorf("the subscriber ended with %v, expected two records: %s", err, output)
	}
}

func TestReplacedFileKeepsItsMode(t *testing.T) {
	path := filepath.Join(t.TempDir(), "export")
	requireNoError(t, os.WriteFile(path, nil, 0o600))
	for _, mode := range []os.FileMode{0o600, 0o640, 0o666} {
		requireNoError(t, os.Chmod(path, mode))
		requireNoError(t, replaceFile(path, func(*os.File) error { return nil }))
		info, err := os.Stat(path)
		if requireNoError(t, err); info.Mode() != mode {
			t.Errorf("mode is %v, expected %v", info.Mode(), mode)
		}
	}
}
