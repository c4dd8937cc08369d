package main

import (
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hillcrest-clearing/quorate/internal/localcluster"
)

// openLogPipe returns the write end of a pipe whose reader has closed it, or has let it fill.
func openLogPipe(t *testing.T, isClosed bool) *os.File {
	t.Helper()
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { reader.Close(); writer.Close() })
	capacity, err := unix.FcntlInt(writer.Fd(), unix.F_GETPIPE_SZ, 0)
	if err == nil {
		_, err = writer.Write(make([]byte, capacity))
	}
	if err != nil {
		t.Fatal(err)
	}
	if isClosed {
		reader.Close()
	}
	return writer
}

func TestLogReaderAndHangupDoNotStopNode(t *testing.T) {
	t.Parallel()
	for name, isClosed := range map[string]bool{"closed reader": true, "stalled reader": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			options := newClusterOptions(t)
			if err := localcluster.Write(options); err != nil {
				t.Fatal(err)
			}
			configPath := localcluster.GetConfigPath(options.Directory, 0)
			startNode := func() *exec.Cmd {
				process := exec.CommandContext(t.Context(), "quorate", "node", "--config", configPath)
				process.Stderr = openLogPipe(t, isClosed)
				if err := process.Start(); err != nil {
					t.Fatal(err)
				}
				timeout := time.AfterFunc(2*conditionTimeout, func() { _ = process.Process.Kill() })
				t.Cleanup(func() { timeout.Stop(); _ = process.Wait() })
				return process
			}
			isServing := func() bool {
				return exec.CommandContext(t.Context(), "quorate", "status", "--config", configPath).Run() == nil
			}
			process := startNode()
			if !waitUntil(isServing) {
				t.Fatal("the node does not answer")
			}
			if err := process.Process.Signal(syscall.SIGHUP); err != nil || !isServing() {
				t.Fatalf("the node does not answer after SIGHUP, whose error is %v", err)
			}
			if second := startNode(); second.Wait() == nil || second.ProcessState.ExitCode() != exitCodeFailure {
				t.Errorf("a second node ends with %v, expected exit code 1", second.ProcessState)
			}
			assertExitCode(t, process, syscall.SIGTERM, 0)
		})
	}
}

// SIGQUIT takes the Go runtime's path for a panic and for a failed allocation.
func TestUnitRestartsCrashedNode(t *testing.T) {
	t.Parallel()
	unit, err := os.ReadFile("../../packaging/quorate.service")
	if err != nil {
		t.Fatal(err)
	}
	_, process := startLoneNode(t)
	if err := process.Process.Signal(syscall.SIGQUIT); err != nil {
		t.Fatal(err)
	}
	state, err := process.Process.Wait()
	if err != nil {
		t.Fatal(err)
	}
	exclusion := regexp.MustCompile(`(?m)^RestartPreventExitStatus=.*\b` + strconv.Itoa(state.ExitCode()) + `\b`)
	if exclusion.Match(unit) || !strings.Contains(string(unit), "\nRestart=always\n") {
		t.Errorf("the unit does not restart a node that ends with %v", state)
	}
}
