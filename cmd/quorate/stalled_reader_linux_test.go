package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// longRecord exceeds the capacity of a stalledPipe.
var longRecord = evidence.Record{Sender: "a", Sequence: 1, Content: evidence.Content{ID: "x-1", Body: bytes.Repeat([]byte("x"), 200_000)}}

var longLine = fmt.Sprintf("{%s,\"cursor\":\"c1\"}\n", longRecord.AppendJSONMembers(nil))

// stalledPipe is the standard output of commands whose server answers with longRecord.
type stalledPipe struct {
	t              *testing.T
	reader, writer *os.File
	directory, url string
	// hasErrorOutput makes it the standard error too.
	hasErrorOutput bool
}

func newStalledPipe(t *testing.T) *stalledPipe {
	t.Helper()
	reader, writer, err := os.Pipe()
	requireNoError(t, err)
	t.Cleanup(func() { reader.Close(); writer.Close() })
	_, err = unix.FcntlInt(writer.Fd(), unix.F_SETPIPE_SZ, 1)
	requireNoError(t, err)
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPost {
			response.WriteHeader(http.StatusCreated)
			fmt.Fprintf(response, "{\"bulletins\":[{%s}]}", longRecord.AppendJSONMembers(nil))
			return
		}
		fmt.Fprint(response, longLine)
		_ = http.NewResponseController(response).Flush()
		<-request.Context().Done()
	}))
	t.Cleanup(server.Close)
	return &stalledPipe{t: t, reader: reader, writer: writer, directory: t.TempDir(), url: server.URL}
}

func (p *stalledPipe) startCommand(arguments ...string) *exec.Cmd {
	p.t.Helper()
	command := exec.CommandContext(p.t.Context(), "quorate", arguments...)
	command.Dir, command.Stdin, command.Stdout, command.Stderr = p.directory, strings.NewReader(`{"body":"x"}`), p.writer, &bytes.Buffer{}
	if p.hasErrorOutput {
		command.Stderr = p.writer
	}
	command.Env = append(os.Environ(), "QUORATE_URL="+p.url, "QUORATE_TOKEN=token")
	requireNoError(p.t, command.Start())
	return command
}

// stopInsideLine sends signal to a command that has written a part of its line, and returns the command after its exit.
func (p *stalledPipe) stopInsideLine(signal os.Signal, arguments ...string) *exec.Cmd {
	p.t.Helper()
	command := p.startCommand(arguments...)
	timer := time.AfterFunc(time.Minute, func() { _ = command.Process.Kill() })
	defer timer.Stop()
	_, err := p.reader.Read(make([]byte, 1))
	requireNoError(p.t, err)
	requireNoError(p.t, command.Process.Signal(signal))
	_ = command.Wait() // The caller checks the exit code.
	return command
}

// readFeed runs subscribe for one record, and returns all that the pipe has.
func (p *stalledPipe) readFeed() string {
	p.t.Helper()
	command := p.startCommand("subscribe", "--json", "--allow-loss", "--cursor-file", "cursor", "--count", "1")
	requireNoError(p.t, p.writer.Close())
	feed, err := io.ReadAll(p.reader)
	requireNoError(p.t, err)
	requireNoError(p.t, command.Wait())
	return string(feed)
}

func TestFirstRecordDoesNotJoinATornLineOfAPipe(t *testing.T) {
	t.Parallel()
	for signal, expectedCode := range map[os.Signal]int{syscall.SIGKILL: -1, syscall.SIGTERM: 0} {
		pipe := newStalledPipe(t)
		command := pipe.stopInsideLine(signal, "subscribe", "--json", "--allow-loss", "--cursor-file", "cursor")
		if code := command.ProcessState.ExitCode(); code != expectedCode {
			t.Errorf("the exit code after the signal %q is %d, expected %d: %s", signal, code, expectedCode, command.Stderr)
		}
		if !strings.HasSuffix(pipe.readFeed(), "\n"+longLine) {
			t.Errorf("after the signal %q, the record has no line of its own", signal)
		}
	}
}

func TestNewPipeGetsNoEmptyLineAfterATornLine(t *testing.T) {
	t.Parallel()
	torn, next := newStalledPipe(t), newStalledPipe(t)
	torn.stopInsideLine(syscall.SIGKILL, "subscribe", "--json", "--allow-loss", "--cursor-file", "cursor")
	next.directory, next.url = torn.directory, torn.url
	if feed := next.readFeed(); feed != longLine {
		t.Errorf("the feed begins with %.20q, expected only the record", feed)
	}
}

func TestPublishNamesItsIDAfterASignalIfItsReaderStalls(t *testing.T) {
	t.Parallel()
	command := newStalledPipe(t).stopInsideLine(syscall.SIGTERM, "publish", "--json", "--jsonl", "-", "--id", "x")
	if code := command.ProcessState.ExitCode(); code != exitCodeOutcomeUnknown || !strings.Contains(fmt.Sprint(command.Stderr), "--id x") {
		t.Errorf("publish exits with %d and %q, expected %d and its id", code, command.Stderr, exitCodeOutcomeUnknown)
	}
}

func TestSignalEndsACommandWhoseErrorOutputIsStalledToo(t *testing.T) {
	t.Parallel()
	for arguments, expectedCode := range map[string]int{"subscribe --json": 0, "publish --json --jsonl - --id x": exitCodeOutcomeUnknown} {
		t.Run(arguments, func(t *testing.T) {
			t.Parallel()
			pipe := newStalledPipe(t)
			pipe.hasErrorOutput = true
			if code := pipe.stopInsideLine(syscall.SIGTERM, strings.Fields(arguments)...).ProcessState.ExitCode(); code != expectedCode {
				t.Errorf("the exit code is %d, expected %d", code, expectedCode)
			}
		})
	}
}
