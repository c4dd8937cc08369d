package main

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testauthority"
)

func expectQuorateOutput(t *testing.T, expectedExitCode int, expected string, arguments ...string) {
	t.Helper()
	if output := runQuorate(t, expectedExitCode, arguments...); !strings.Contains(output, expected) {
		t.Errorf("quorate %q printed %q, expected %q", arguments, output, expected)
	}
}

// verifyChainWithOpenSSL runs the commands of docs/auditing.md on the tokens in directory.
func verifyChainWithOpenSSL(t *testing.T, authority *testauthority.Authority, directory string, expectedTokenCount int) {
	t.Helper()
	command := exec.CommandContext(t.Context(), "sh", "-ec",
		`sha256sum --check */SHA256SUMS; for n in *; do openssl ts -verify -data $n/SHA256SUMS -in $n/token.tsr -CAfile "$0"; done`,
		authority.RootPath)
	command.Dir = directory
	if output, err := command.CombinedOutput(); err != nil || strings.Count(string(output), "Verification: OK") != expectedTokenCount {
		t.Errorf("the check of %s ended with %v, expected %d valid tokens: %s", directory, err, expectedTokenCount, output)
	}
}

func TestExportCarriesRenewableTokens(t *testing.T) {
	t.Parallel()
	authority, foreign := testauthority.Start(t, testauthority.Options{}), testauthority.Start(t, testauthority.Options{})
	cluster, directory := startReadyCluster(t), t.TempDir()
	path := filepath.Join(directory, "day.export")
	publishHalts(t, cluster, 1)
	waitForOutput(t, cluster, 0, "export", "--output", path, "--timestamp-url", authority.URL, "--timestamp-ca", authority.RootPath)
	verify := func(expectedExitCode int, expected string, arguments ...string) {
		t.Helper()
		expectQuorateOutput(t, expectedExitCode, expected,
			append([]string{"verify", "--roster", localcluster.GetRosterPath(cluster.Directory)}, arguments...)...)
	}
	verify(0, "Not checked", path)
	verify(0, "000001/token.tsr, with 0 renewals", "--timestamp-ca", authority.RootPath, path)
	verify(exitCodeFailure, "unknown authority", "--timestamp-ca", foreign.RootPath, path)
	verify(exitCodeUsage, "no PEM certificate", "--timestamp-ca", path, path)
	verify(exitCodeUsage, "needs a regular file", "--timestamp-ca", authority.RootPath, "-")

	expectQuorateOutput(t, 0, "0 new files and 1 earlier token", "renew", "--timestamp-url", authority.URL, path)
	expectQuorateOutput(t, 0, `"earlier_token_count":2`, "renew", "--json", "--timestamp-url", authority.URL, directory)
	verify(0, `000001/token.tsr","authority":"CN=Test signer","renewal_count":2,`, "--json", "--timestamp-ca", authority.RootPath, path)
	verifyChainWithOpenSSL(t, authority, path+".timestamps", 3)

	publishHalts(t, cluster, 1)
	failing := httptest.NewServer(http.NotFoundHandler())
	defer failing.Close()
	if !waitUntil(func() bool { // A node on a busy machine can refuse the export.
		output, err := exec.CommandContext(t.Context(), "quorate", "export", "--output", path, "--timestamp-url", failing.URL,
			"--config", localcluster.GetConfigPath(cluster.Directory, 0)).CombinedOutput()
		return err != nil && strings.Contains(string(output), "was written without a timestamp token")
	}) {
		t.Fatal("export did not report the missing token")
	}
	verify(exitCodeFailure, `"valid":false,"error":"no valid timestamp token covers`, "--json", "--timestamp-ca", authority.RootPath, path)

	runAtFirstNode(t, cluster, exitCodeUsage, "stored beside a file", "export", "--output", "-", "--timestamp-url", authority.URL)
	runAtFirstNode(t, cluster, exitCodeUsage, "--timestamp-url is missing",
		"export", "--output", path, "--timestamp-ca", authority.RootPath)
	expectQuorateOutput(t, exitCodeUsage, "timestamp-url", "renew", path)
	expectQuorateOutput(t, exitCodeFailure, "status is 404", "renew", "--timestamp-url", failing.URL, path)
	expectQuorateOutput(t, exitCodeFailure, "has no *.export", "renew", "--timestamp-url", authority.URL, t.TempDir())
}

func TestArchivedPeriodCarriesOneToken(t *testing.T) {
	t.Parallel()
	authority, options := testauthority.Start(t, testauthority.Options{}), newClusterOptions(t)
	options.Settings = map[string]any{"archive_dir": "archive", "archive_period": "1s"}
	cluster := startReadyClusterWithOptions(t, options)
	directory := filepath.Join(filepath.Dir(localcluster.GetConfigPath(options.Directory, 0)), "archive")
	runQuorate(t, 0, "archive", "init", directory)
	instant := time.Now().UTC().Add(-time.Minute).Format(time.RFC3339)
	publishHalts(t, cluster, 1)
	buildVerify := func(arguments ...string) []string {
		return append([]string{
			"verify", "--roster", localcluster.GetRosterPath(options.Directory),
			"--require-complete", "--from-time", instant, "--to-time", instant,
		}, arguments...)
	}
	if !waitUntil(func() bool {
		return exec.CommandContext(t.Context(), "quorate", buildVerify(directory)...).Run() == nil
	}) {
		t.Fatal("the archive does not prove the period")
	}
	cluster.Stop()
	expectQuorateOutput(t, exitCodeFailure, "no valid timestamp token", buildVerify("--timestamp-ca", authority.RootPath, directory)...)
	for range 2 {
		runQuorate(t, 0, "renew", "--timestamp-url", authority.URL, "--timestamp-ca", authority.RootPath, directory)
	}
	copyPath := filepath.Join(t.TempDir(), "copy")
	if err := os.CopyFS(copyPath, os.DirFS(directory)); err != nil {
		t.Fatal(err)
	}
	expectQuorateOutput(t, 0, "000001/token.tsr, with 1 renewal", buildVerify("--timestamp-ca", authority.RootPath, copyPath)...)
	verifyChainWithOpenSSL(t, authority, filepath.Join(copyPath, "quorate.timestamps"), 2)
}

func TestRenewalOfADirectoryIncludesTheTokensOfEveryKindOfFile(t *testing.T) {
	t.Parallel()
	authority, directory := testauthority.Start(t, testauthority.Options{}), t.TempDir()
	paths := []string{filepath.Join(directory, "week.synclog"), filepath.Join(directory, "proofs", "proof.json")}
	for _, path := range paths {
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(path), 0o600)); err != nil {
			t.Fatal(err)
		}
		runQuorate(t, 0, "renew", "--timestamp-url", authority.URL, path)
	}
	runQuorate(t, 0, "renew", "--timestamp-url", authority.URL, directory)
	for _, path := range paths {
		verifyChainWithOpenSSL(t, authority, path+".timestamps", 2)
	}
}
