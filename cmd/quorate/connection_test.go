package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/localcluster"
)

func startReadyCluster(t *testing.T) *localcluster.Cluster {
	t.Helper()
	return startReadyClusterWithOptions(t, newClusterOptions(t))
}

func startReadyClusterWithOptions(t *testing.T, options localcluster.Options) *localcluster.Cluster {
	t.Helper()
	if err := localcluster.Write(options); err != nil {
		t.Fatal(err)
	}
	cluster, err := localcluster.Start("quorate", options)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Stop)
	if err := cluster.WaitUntilReady(t.Context()); err != nil {
		t.Fatal(err)
	}
	return cluster
}

// runQuorate returns standard output and error.
func runQuorate(t *testing.T, expectedExitCode int, arguments ...string) string {
	t.Helper()
	process := exec.CommandContext(t.Context(), "quorate", arguments...)
	output, err := process.CombinedOutput()
	if process.ProcessState.ExitCode() != expectedExitCode {
		t.Fatalf("quorate %q ended with %v, expected exit code %d: %s", arguments, err, expectedExitCode, output)
	}
	return string(output)
}

// TestAPIDocumentExamplesRun runs the sh blocks of docs/api.md in order, in one shell.
func TestAPIDocumentExamplesRun(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("curl"); err != nil {
		t.Skip("curl is not installed")
	}
	document, err := os.ReadFile("../../docs/api.md")
	if err != nil {
		t.Fatal(err)
	}
	// An error status fails the script. Exit code 28 is the --max-time that ends a stream.
	script := "set -eu\ncurl() { command curl --fail-with-body --silent --show-error \"$@\" || [ $? = 28 ]; }\n"
	for _, match := range regexp.MustCompile("(?s)```sh\n(.*?)```").FindAllSubmatch(document, -1) {
		script += string(match[1])
	}
	cluster := startReadyCluster(t)
	script = strings.NewReplacer("http://127.0.0.1:7001", cluster.GetAPIURL(0), "cluster/", cluster.Directory+"/").Replace(script)
	shell := exec.CommandContext(t.Context(), "sh", "-c", script)
	shell.Dir = t.TempDir()
	output, err := shell.CombinedOutput()
	for _, expected := range []string{
		`"body":"XYZ halted"`, `{"progress":`, "\ndata: {", `"next_page_token"`, `"round":`, `"fault_margin"`, "VALID",
	} {
		if err != nil || !bytes.Contains(output, []byte(expected)) {
			t.Fatalf("the examples ended with %v, expected success with %q in the output:\n%s", err, expected, output)
		}
	}
}

func TestClientsSurviveLossOfTheirNodeAndItsDisk(t *testing.T) {
	t.Parallel()
	cluster := startReadyCluster(t)
	configPath, cursorPath := localcluster.GetConfigPath(cluster.Directory, 3), filepath.Join(t.TempDir(), "cursor")
	publish := func(index int, body string) {
		runQuorate(t, 0, "publish", "--config", localcluster.GetConfigPath(cluster.Directory, index), "--retry-timeout",
			"1m", "--id", body, body)
	}
	ctx, cancel := context.WithTimeout(t.Context(), conditionTimeout)
	defer cancel()
	var output bytes.Buffer
	subscriber := exec.CommandContext(ctx, "quorate", "subscribe", "--config", configPath, "--allow-loss", "--cursor-file", cursorPath)
	subscriber.Stdout = &output
	if err := subscriber.Start(); err != nil {
		t.Fatal(err)
	}
	waitForPosition := func(expected string) {
		if !waitUntil(func() bool {
			text, _ := os.ReadFile(cursorPath)
			return bytes.Contains(text, []byte(expected))
		}) {
			t.Fatalf("the cursor file never had %s", expected)
		}
	}
	publish(3, "first")
	waitForPosition(`{"node-3":1}`)

	if err := syscall.Kill(cluster.GetProcessID(3), syscall.SIGKILL); err != nil {
		t.Fatal(err)
	}
	<-cluster.Exits
	publish(0, "second")
	if err := os.RemoveAll(filepath.Join(localcluster.GetNodeDirectory(cluster.Directory, 3), "data")); err != nil {
		t.Fatal(err)
	}
	startProcess(t, "node started", "node", "--config", configPath)
	publish(3, "first")
	publish(3, "third")
	waitForPosition(`{"node-0":1,"node-3":2}`)

	assertExitCode(t, subscriber, syscall.SIGTERM, 0)
	for _, body := range []string{"first", "second", "third"} {
		if strings.Count(output.String(), body) != 1 || strings.Count(output.String(), "\n") != 3 {
			t.Fatalf("the subscriber printed %q, expected each of three bulletins once", output.String())
		}
	}
}

func TestUnknownOutcomeAndTruncatedExport(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodGet {
			fmt.Fprint(response, strings.Repeat("x", 1<<20))
		}
		panic(http.ErrAbortHandler)
	}))
	defer server.Close()
	t.Setenv("QUORATE_URL", server.URL)
	t.Setenv("QUORATE_TOKEN", "token")
	output := runQuorate(t, exitCodeOutcomeUnknown, "publish", "--retry-timeout", "0", "text")
	if !regexp.MustCompile(`--id \w{26}\n`).MatchString(output) {
		t.Errorf("the message is %q, expected the generated id", output)
	}
	directory := t.TempDir()
	runQuorate(t, exitCodeFailure, "export", "--output", filepath.Join(directory, "export"))
	if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
		t.Errorf("a truncated export left %v, %v", entries, err)
	}
}

func TestTokenGoesOnlyToItsHost(t *testing.T) {
	const ownURL, otherURL = "http://127.0.0.1:7001", "http://127.0.0.2:7001"
	directory := t.TempDir()
	configPath, tokenPath := filepath.Join(directory, "config.toml"), filepath.Join(directory, "api-token")
	if err := errors.Join(os.WriteFile(configPath, []byte(`api_listen = "127.0.0.1:7001"`), 0o600),
		keyfile.CreateTokenFile(tokenPath)); err != nil {
		t.Fatal(err)
	}
	for name, test := range map[string]struct {
		flags      connection
		variables  map[string]string
		isAccepted bool
	}{
		"settings":                {connection{configPath: configPath, url: ownURL}, nil, true},
		"settings and other host": {connection{configPath: configPath, url: otherURL}, nil, false},
		"variable of settings":    {connection{}, map[string]string{"QUORATE_CONFIG": configPath, "QUORATE_URL": otherURL}, false},
		"token of another URL":    {connection{url: otherURL}, map[string]string{"QUORATE_URL": ownURL, "QUORATE_TOKEN": "own"}, false},
		"token without a URL":     {connection{url: otherURL}, map[string]string{"QUORATE_TOKEN": "other"}, true},
		"fallback":                {connection{urls: []string{ownURL, otherURL}, tokenFiles: []string{tokenPath}}, nil, false},
		"fallback with a token":   {connection{urls: []string{ownURL, otherURL}, tokenFiles: []string{tokenPath, tokenPath}}, nil, true},
	} {
		for _, variable := range []string{"QUORATE_CONFIG", "QUORATE_URL", "QUORATE_TOKEN", "QUORATE_TOKEN_FILE"} {
			t.Setenv(variable, test.variables[variable])
		}
		if _, err := test.flags.newClients(nil); (err == nil) != test.isAccepted {
			t.Errorf("%s: error is %v, expected a client: %t", name, err, test.isAccepted)
		}
	}
}
