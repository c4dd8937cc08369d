package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/localcluster"
)

func TestArchiveDirectoryProvesAPeriodWithoutANode(t *testing.T) {
	t.Parallel()
	options := newClusterOptions(t)
	options.Settings = map[string]any{"archive_dir": "archive", "archive_period": "1s"}
	cluster := startReadyClusterWithOptions(t, options)
	directory := filepath.Join(filepath.Dir(localcluster.GetConfigPath(options.Directory, 0)), "archive")
	runQuorate(t, 0, "archive", "init", directory)
	// The first checkpoint follows the first bulletin, so every earlier period needs that bulletin.
	instant := time.Now().UTC().Add(-time.Minute).Format(time.RFC3339)
	publishHalts(t, cluster, 1)
	arguments := []string{
		"verify", "--roster", localcluster.GetRosterPath(options.Directory),
		"--require-complete", "--from-time", instant, "--to-time", instant, directory,
	}
	var output []byte
	var err error
	if !waitUntil(func() bool {
		output, err = exec.CommandContext(t.Context(), "quorate", arguments...).CombinedOutput()
		return err == nil
	}) || !strings.Contains(string(output), "have 1 bulletin ") {
		t.Fatalf("verify ended with %v and printed %s, expected 1 bulletin", err, output)
	}
	cluster.Stop()
	writeTestFile(t, filepath.Join(directory, "a.lost"), "")
	writeTestFile(t, filepath.Join(directory, "lost_000000000007-000000000009.export"), "") // An operator has given up that file.
	runQuorate(t, 0, arguments...)
	runQuorate(t, exitCodeUsage, append(arguments[:3:3], directory)...)

	paths, _ := filepath.Glob(filepath.Join(directory, "epoch-*", "*", "*.export"))
	for _, damage := range []func(string) error{
		func(path string) error { return os.Truncate(path, 300) }, func(path string) error { return os.Truncate(path, 0) }, os.Remove,
	} {
		for _, path := range paths {
			if err := damage(path); err != nil {
				t.Fatal(err)
			}
		}
		const expected = "no valid file has sequences 1 to 1 of node-0"
		if output := runQuorate(t, exitCodeFailure, arguments...); !strings.Contains(output, expected) {
			t.Errorf("verify printed %q, expected %q", output, expected)
		}
	}
}
