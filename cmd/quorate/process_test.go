package main

import (
	"bufio"
	"io"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/localcluster"
)

func newClusterOptions(t *testing.T) localcluster.Options {
	t.Helper()
	const nodeCount = 4
	basePort, err := localcluster.FindBasePort(nodeCount)
	if err != nil {
		t.Fatal(err)
	}
	return localcluster.Options{Directory: t.TempDir(), NodeCount: nodeCount, BasePort: basePort}
}

// startProcess runs quorate, and returns once its standard output or error has a line that contains readyText.
func startProcess(t *testing.T, readyText string, arguments ...string) *exec.Cmd {
	t.Helper()
	process := exec.CommandContext(t.Context(), "quorate", arguments...)
	output, err := process.StdoutPipe()
	if err != nil {
		t.Fatal(err)
	}
	process.Stderr = process.Stdout
	if err := process.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = process.Wait() }) // The end of the test's context has killed it.
	for lines := bufio.NewScanner(output); lines.Scan(); {
		t.Log(lines.Text())
		if strings.Contains(lines.Text(), readyText) {
			// A full pipe would block the stack dump of a crash, and with it the exit.
			go func() { _, _ = io.Copy(io.Discard, output) }()
			return process
		}
	}
	t.Fatalf("process ended with %v before it printed %q", process.Wait(), readyText)
	return nil
}

// startLoneNode runs one node of a new cluster, without its peers and its time source.
func startLoneNode(t *testing.T) (localcluster.Options, *exec.Cmd) {
	t.Helper()
	options := newClusterOptions(t)
	if err := localcluster.Write(options); err != nil {
		t.Fatal(err)
	}
	return options, startProcess(t, "node started", "node", "--config", localcluster.GetConfigPath(options.Directory, 0))
}

func assertExitCode(t *testing.T, process *exec.Cmd, signal os.Signal, expected int) {
	t.Helper()
	if err := process.Process.Signal(signal); err != nil {
		t.Fatal(err)
	}
	if err := process.Wait(); process.ProcessState.ExitCode() != expected {
		t.Errorf("the process ended with %v on %s, expected exit code %d", err, signal, expected)
	}
}

func TestNodeStopsCleanlyWithoutPeers(t *testing.T) {
	t.Parallel()
	_, process := startLoneNode(t)
	assertExitCode(t, process, syscall.SIGTERM, 0)
}

func TestDevStopsItsNodes(t *testing.T) {
	t.Parallel()
	for signal, expectedExitCode := range map[os.Signal]int{syscall.SIGTERM: 0, syscall.SIGHUP: 0, syscall.SIGKILL: -1} {
		t.Run(signal.String(), func(t *testing.T) {
			t.Parallel()
			options := newClusterOptions(t)
			process := startProcess(t, "Press Ctrl-C", "dev", "--dir", options.Directory, "--base-port", strconv.Itoa(options.BasePort))
			assertExitCode(t, process, signal, expectedExitCode)
			if !waitUntil(func() bool { return options.CheckPorts() == nil }) {
				t.Errorf("a node still runs: %v", options.CheckPorts())
			}
		})
	}
}

func TestDevResumesAfterStampAheadOfHostClock(t *testing.T) {
	t.Parallel()
	options := newClusterOptions(t)
	options.MinTime = time.Now().Add(time.Hour)
	cluster := startReadyClusterWithOptions(t, options)
	configPath := localcluster.GetConfigPath(options.Directory, 0)
	runQuorate(t, 0, "publish", "--config", configPath, "first")
	cluster.Stop()
	process := startProcess(t, "Press Ctrl-C", "dev", "--dir", options.Directory)
	runQuorate(t, 0, "publish", "--config", configPath, "second")
	assertExitCode(t, process, syscall.SIGTERM, 0)
}

func TestDevReportsWhyNodeExited(t *testing.T) {
	t.Parallel()
	options := newClusterOptions(t)
	if err := localcluster.Write(options); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(localcluster.GetConfigPath(options.Directory, 2), []byte("datadir = 'x'"), 0o600); err != nil {
		t.Fatal(err)
	}
	output, err := exec.CommandContext(t.Context(), "quorate", "dev", "--dir", options.Directory).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "node-2 exited") || !strings.Contains(string(output), `unknown key "datadir"`) {
		t.Errorf("dev ended with %v and printed %q, expected the error of node-2", err, output)
	}
	if err := options.CheckPorts(); err != nil {
		t.Errorf("a node still runs: %v", err)
	}
}
