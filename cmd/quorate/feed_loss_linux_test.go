package main

import (
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// checkFeedLine returns an error unless feed has the record with sequence as a whole line.
func checkFeedLine(feed string, sequence uint64) error {
	if !slices.Contains(slices.Collect(strings.Lines(feed)), formatStreamLine(sequence)) {
		return fmt.Errorf("no line of the feed is the record with sequence %d", sequence)
	}
	return nil
}

func TestCursorFileRefusesAPipe(t *testing.T) {
	t.Parallel()
	output := runFeedScript(t, t.TempDir(), "(subscribe --count 2 2>&1; echo code $?) | cat && test ! -e cursor")
	for _, expected := range []string{"--output", "--exec", "--allow-loss", "code 2"} {
		if !strings.Contains(output, expected) {
			t.Errorf("the output is %q, expected %q in it", output, expected)
		}
	}
}

func TestCursorFileRefusesADestinationThatDiscardsLines(t *testing.T) {
	t.Parallel()
	for _, destination := range []string{"> /dev/null", ">&-", "--exec ' '"} {
		runFeedScript(t, t.TempDir(), "subscribe --count 1 "+destination+"; test $? = 2 && test ! -e cursor")
	}
}

func TestCommandOfAKilledRunPrecedesThoseOfTheNextRun(t *testing.T) {
	t.Parallel()
	feed := runFeedScript(t, t.TempDir(), `
		subscribe --exec 'line=$(cat); kill -KILL $PPID; until test -s log; do sleep 0.01; done; echo "$line"'
		subscribe --count 2 --exec cat 2> log; echo end >> log`)
	if feed != formatStreamLine(1)+formatStreamLine(1)+formatStreamLine(2) {
		t.Errorf("the feed is %q, expected the sequences 1, 1 and 2", feed)
	}
}

func TestTimeoutAfterASignalEndsTheChildrenOfTheCommand(t *testing.T) {
	t.Parallel()
	feed := runFeedScript(t, t.TempDir(), `subscribe --exec 'kill $PPID; (sleep 60; echo late); true' && subscribe --count 1 --exec cat`)
	if feed != formatStreamLine(1) {
		t.Errorf("the feed is %q, expected only sequence 1", feed)
	}
}

func TestDaemonOfACommandDelaysNoLaterCommand(t *testing.T) {
	t.Parallel()
	runFeedScript(t, t.TempDir(), `subscribe --count 2 --exec 'sleep 60 >&- & echo $! >> pids' 2> log && kill $(cat pids) && test ! -s log`)
}

func TestOutputBufferDoesNotSplitABatchOfTheCommand(t *testing.T) {
	t.Parallel()
	var output strings.Builder
	command := newSubscribeCommand()
	command.SetOut(&output)
	printer := newRecordPrinter(&execWriter{ctx: t.Context(), command: command, script: "wc -l"}, true)
	for range 1000 {
		requireNoError(t, printer.writeLine([]byte(formatStreamLine(1))))
	}
	if requireNoError(t, printer.Flush()); output.String() != "1000\n" {
		t.Errorf("the line counts of the runs are %q, expected 1000", output.String())
	}
}

func TestLinesThatTheCommandDoesNotAcknowledgeAreRepeated(t *testing.T) {
	t.Parallel()
	for arguments, expectedSequences := range map[string][]uint64{
		`--exec-batch 2 --exec 'sed -n 1p; kill -KILL $$'`: {1, 1, 2},
		`--exec 'grep -v c2'`:                              {1, 2, 3},
		`--exec 'cat; kill -KILL $PPID'`:                   {1, 1, 2},
		`--exec ./missing`:                                 {1, 2},
	} {
		feed := runFeedScript(t, t.TempDir(), "! subscribe "+arguments+" && subscribe --count 2 --exec cat")
		var expected strings.Builder
		for _, sequence := range expectedSequences {
			expected.WriteString(formatStreamLine(sequence))
		}
		if feed != expected.String() {
			t.Errorf("with %s the feed is %q, expected the sequences %d", arguments, feed, expectedSequences)
		}
	}
}

func TestCommandCanAcknowledgeAfterASignal(t *testing.T) {
	t.Parallel()
	feed := runFeedScript(t, t.TempDir(), `subscribe --count 1 --exec 'kill $PPID; sleep 0.2; cat' && subscribe --count 1 --exec cat`)
	if feed != formatStreamLine(1)+formatStreamLine(2) {
		t.Errorf("the feed is %q, expected the sequences 1 and 2", feed)
	}
}

func TestOutputFileContinuesAfterATornLine(t *testing.T) {
	t.Parallel()
	feed := runFeedScript(t, t.TempDir(), `subscribe --count 1 --output feed && printf '{"sen' >> feed &&
		subscribe --count 2 --output feed && ! subscribe --output cursor && mkfifo fifo && ! subscribe --output fifo && cat feed`)
	if feed != formatStreamLine(1)+formatStreamLine(2)+formatStreamLine(3) {
		t.Errorf("the feed is %q, expected the sequences 1 to 3", feed)
	}
}

func TestCursorFileDoesNotPassTheUnreadLinesOfATCPSocket(t *testing.T) {
	t.Parallel()
	listener, err := net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	defer listener.Close()
	connection, err := net.DialTCP("tcp", nil, listener.Addr().(*net.TCPAddr))
	requireNoError(t, err)
	defer connection.Close()
	socket, err := connection.File()
	requireNoError(t, err)
	defer socket.Close()
	server := httptest.NewServer(http.HandlerFunc(serveStream))
	defer server.Close()

	subscriber := exec.CommandContext(t.Context(), "quorate", "subscribe", "--json", "--cursor-file", "cursor", "--count", "1")
	subscriber.Dir, subscriber.Stdout = t.TempDir(), socket
	subscriber.Env = append(os.Environ(), "QUORATE_URL="+server.URL, "QUORATE_TOKEN=token")
	if err := subscriber.Run(); subscriber.ProcessState.ExitCode() != exitCodeUsage {
		t.Errorf("subscribe ends with %v, expected a usage error", err)
	}
	requireNoError(t, checkFeedLine(runFeedScript(t, subscriber.Dir, "subscribe --count 1 --exec cat"), 1))
}

// runWithoutCapabilities calls run in a thread to which file modes apply, also if the user is root.
func runWithoutCapabilities(t *testing.T, run func()) {
	t.Helper()
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	header := &unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var original [2]unix.CapUserData
	requireNoError(t, unix.Capget(header, &original[0]))
	reduced := original
	reduced[0].Effective, reduced[1].Effective = 0, 0
	requireNoError(t, unix.Capset(header, &reduced[0]))
	defer func() { requireNoError(t, unix.Capset(header, &original[0])) }()
	run()
}

func TestFirstRecordDoesNotJoinATornLineOfAWriteOnlyFile(t *testing.T) {
	t.Parallel()
	path, line := filepath.Join(t.TempDir(), "feed"), formatStreamLine(1)
	requireNoError(t, os.WriteFile(path, []byte(line[:100]), 0o200))
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_APPEND, 0)
	requireNoError(t, err)
	defer file.Close()
	output := newFeedOutput(t.Context(), file)
	runWithoutCapabilities(t, func() { requireNoError(t, output.repairLastLine(0)) })
	_, err = output.Write([]byte(line))
	requireNoError(t, err)
	requireNoError(t, file.Chmod(0o600))
	feed, err := os.ReadFile(path)
	requireNoError(t, err)
	requireNoError(t, checkFeedLine(string(feed), 1))
}

func TestWriteOnlyFileGetsNoEmptyLineAfterACleanStop(t *testing.T) {
	t.Parallel()
	directory, restriction := t.TempDir(), ""
	if os.Geteuid() == 0 {
		restriction = "setpriv --bounding-set -all --inh-caps -all "
	}
	subscribe := restriction + "quorate subscribe --json --cursor-file cursor --count 1 >> feed"
	feed := runFeedScript(t, directory, strings.Join([]string{
		"touch feed", "chmod 200 feed", subscribe, subscribe, "printf torn >> feed", subscribe, "chmod 600 feed", "cat feed",
	}, " && "))
	if expected := formatStreamLine(1) + formatStreamLine(2) + "torn\n" + formatStreamLine(3); feed != expected {
		t.Errorf("the feed is %q, expected %q", feed, expected)
	}
}
