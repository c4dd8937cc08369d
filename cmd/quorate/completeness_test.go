package main

import (
	"bytes"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/localcluster"
)

// runAtFirstNode is runQuorate for a client command of node 0, whose output must contain expected.
func runAtFirstNode(t *testing.T, cluster *localcluster.Cluster, expectedExitCode int, expected string, arguments ...string) string {
	t.Helper()
	output := runQuorate(t, expectedExitCode, append(arguments, "--config", localcluster.GetConfigPath(cluster.Directory, 0))...)
	if !strings.Contains(output, expected) {
		t.Fatalf("quorate %q printed %q, expected %q", arguments, output, expected)
	}
	return output
}

// waitForOutput repeats a command that a node on a busy machine can refuse, until it succeeds.
func waitForOutput(t *testing.T, cluster *localcluster.Cluster, index int, arguments ...string) string {
	t.Helper()
	var output []byte
	var err error
	arguments = append(arguments, "--config", localcluster.GetConfigPath(cluster.Directory, index))
	if !waitUntil(func() bool {
		output, err = exec.CommandContext(t.Context(), "quorate", arguments...).CombinedOutput()
		return !bytes.Contains(output, []byte("HTTP 503"))
	}) || err != nil {
		t.Fatalf("quorate %q ended with %v: %s", arguments, err, output)
	}
	return string(output)
}

func publishHalts(t *testing.T, cluster *localcluster.Cluster, count int) {
	t.Helper()
	for index := range count {
		runAtFirstNode(t, cluster, 0, "Published", "publish", "--retry-timeout", "1m", "--topic", "halt", fmt.Sprint("halt ", index+1))
	}
}

func signalNodes(t *testing.T, cluster *localcluster.Cluster, signal syscall.Signal, indexes ...int) {
	t.Helper()
	for _, index := range indexes {
		if err := syscall.Kill(cluster.GetProcessID(index), signal); err != nil {
			t.Fatal(err)
		}
	}
}

func writeTestFile(t *testing.T, path, text string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func TestResumedNodeNeverDeniesWhatItMissed(t *testing.T) {
	t.Parallel()
	cluster, exportPath := startReadyCluster(t), filepath.Join(t.TempDir(), "export")
	defer signalNodes(t, cluster, syscall.SIGCONT, 3)
	for index, arguments := range [][]string{{"query"}, {"get", "node-0", "40"}, {"export", "--output", exportPath}} {
		signalNodes(t, cluster, syscall.SIGSTOP, 3)
		publishHalts(t, cluster, 20)
		signalNodes(t, cluster, syscall.SIGCONT, 3)
		expected := []string{"node-0 20 ", "node-0 40\n", "Wrote 60 bulletins"}[index]
		if output := waitForOutput(t, cluster, 3, arguments...); !strings.Contains(output, expected) {
			t.Errorf("quorate %q printed %q, expected %q", arguments, output, expected)
		}
	}
}

func TestNodeWithoutAQuorumRefusesUnlessStaleAnswersAreAllowed(t *testing.T) {
	t.Parallel()
	cluster, exportPath := startReadyCluster(t), filepath.Join(t.TempDir(), "export")
	publishHalts(t, cluster, 1)
	defer signalNodes(t, cluster, syscall.SIGCONT, 1, 2, 3)
	signalNodes(t, cluster, syscall.SIGSTOP, 1, 2, 3)
	// The node has not yet noticed that its peers are gone.
	for _, arguments := range [][]string{{"query", "--topic", "other"}, {"get", "node-1", "1"}, {"export", "--output", exportPath}} {
		runAtFirstNode(t, cluster, exitCodeFailure, "--allow-stale) (HTTP 503", arguments...)
	}
	runAtFirstNode(t, cluster, 0, "halt 1", "get", "node-0", "1")
	runAtFirstNode(t, cluster, 0, "0 matching bulletins at this node; "+partialNotice, "query", "--topic", "other", "--allow-stale")
	runAtFirstNode(t, cluster, exitCodeFailure, "other nodes may have it", "get", "node-1", "1", "--allow-stale")
	runAtFirstNode(t, cluster, 0, `"bulletin_count":1,"may_be_partial":true`, "export", "--output", exportPath, "--allow-stale", "--json")
	report := runQuorate(t, 0, "verify", "--json", "--roster", localcluster.GetRosterPath(cluster.Directory), exportPath)
	if !strings.Contains(report, `"may_be_partial":true`) {
		t.Errorf("verify printed %q, expected may_be_partial", report)
	}
}

// A live node also states may_be_partial, if it has skipped or lost bulletins that the search may select.
func TestPartialNoticeNamesMissingBulletinsAsACause(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		response.Header().Set("Content-Type", "application/json")
		_, _ = io.WriteString(response, `{"bulletins":[],"next_page_token":"","may_be_partial":true}`)
	}))
	defer server.Close()
	tokenPath := filepath.Join(t.TempDir(), "token")
	writeTestFile(t, tokenPath, "0123456789abcdef\n")
	output := runQuorate(t, 0, "query", "--allow-stale", "--url", server.URL, "--token-file", tokenPath)
	if expected := "is not live or lacks bulletins"; !strings.Contains(output, expected) {
		t.Errorf("query printed %q, expected %q", output, expected)
	}
}

func TestDateNamesTheWholeDay(t *testing.T) {
	t.Parallel()
	cluster, exportPath := startReadyCluster(t), filepath.Join(t.TempDir(), "export")
	_, interval, _ := strings.Cut(runAtFirstNode(t, cluster, 0, "", "publish", "--retry-timeout", "1m", "halt"), "Interval  ")
	for _, span := range []string{interval[:len("2027-01-06")], interval[:len("2027-01-06T14:30:00")] + "Z"} {
		output := waitForOutput(t, cluster, 0, "export", "--output", exportPath, "--from-time", span, "--to-time", span)
		if !strings.Contains(output, "Wrote 1 bulletin ") {
			t.Errorf("the export of %s printed %q, expected 1 bulletin", span, output)
		}
	}
}

func TestCursorFileIsRefusedWhereItWouldSkipOrRepeat(t *testing.T) {
	t.Parallel()
	first, second, cursorPath := startReadyCluster(t), startReadyCluster(t), filepath.Join(t.TempDir(), "cursor")
	subscribe := []string{"subscribe", "--allow-loss", "--cursor-file", cursorPath, "--count", "1"}
	publishHalts(t, first, 1)
	publishHalts(t, second, 4)
	runAtFirstNode(t, first, 0, "halt 1", subscribe...)
	runAtFirstNode(t, second, exitCodeFailure, "position is of cluster", subscribe...)

	writeTestFile(t, cursorPath, "")
	runAtFirstNode(t, second, exitCodeUsage, "is empty", subscribe...)

	// The first release wrote this file, which names no cluster.
	const releasedFile = `{"cursor":"AAAAAAAAAAcAAAAAO1NKimws6y4","after":{"node-0":3}}` + "\n"
	writeTestFile(t, cursorPath, releasedFile)
	runAtFirstNode(t, first, exitCodeFailure, "the group has delivered only 1", subscribe...)
	writeTestFile(t, cursorPath, releasedFile)
	if output := runAtFirstNode(t, second, 0, "halt 4", subscribe...); !strings.Contains(output, "names no cluster") {
		t.Errorf("subscribe printed %q, expected a notice that the file names no cluster", output)
	}
	runAtFirstNode(t, first, exitCodeFailure, "position is of cluster", subscribe...)
}

func TestTruncatedExportThroughAnHTTP10ProxyKeepsTheOldFile(t *testing.T) {
	t.Parallel()
	cluster, exportPath := startReadyCluster(t), filepath.Join(t.TempDir(), "export")
	publishHalts(t, cluster, 1)
	waitForOutput(t, cluster, 0, "export", "--output", exportPath)
	valid, err := os.ReadFile(exportPath)
	if err != nil {
		t.Fatal(err)
	}
	// The proxy cannot tell that the node failed, so it ends its own response cleanly.
	proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.CopyN(response, bytes.NewReader(valid), int64(len(valid)/2))
	}))
	defer proxy.Close()
	runAtFirstNode(t, cluster, exitCodeFailure, "ended before the file's signature", "export", "--output", exportPath, "--url", proxy.URL)
	if kept, err := os.ReadFile(exportPath); err != nil || !bytes.Equal(kept, valid) {
		t.Errorf("the file has %d bytes, %v, expected the %d of the valid export", len(kept), err, len(valid))
	}
}

func TestJSONAndErrorsEscapeControlCharacters(t *testing.T) {
	t.Parallel()
	const controls = "\u2028\u2029\u0085\u009b\u007f\x1b"
	cluster := startReadyCluster(t)
	for _, output := range []string{
		runAtFirstNode(t, cluster, 0, "", "publish", "--json", "--retry-timeout", "1m", "--topic", controls, controls),
		runAtFirstNode(t, cluster, 0, "", "get", "--json", "node-0", "1"),
		runAtFirstNode(t, cluster, 0, "", "get", "--proof", "node-0", "1"),
		runAtFirstNode(t, cluster, 0, "", "query", "--json", "--allow-stale"),
		runAtFirstNode(t, cluster, 0, "", "subscribe", "--json", "--count", "1"),
		runAtFirstNode(t, cluster, exitCodeUsage, "", "publish", "--file", controls),
	} {
		if strings.ContainsAny(output, controls) || !strings.Contains(output, `\u2028\u2029\u0085`) {
			t.Errorf("the output is %.300q, expected %q only as escapes", output, controls)
		}
	}
}
