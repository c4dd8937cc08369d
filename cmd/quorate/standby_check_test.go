package main

import (
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/localcluster"
)

func TestCheckOfAStandbyFindsAnInvalidTimeSource(t *testing.T) {
	t.Parallel()
	options := newClusterOptions(t)
	requireNoError(t, localcluster.Write(options))
	path := localcluster.GetConfigPath(options.Directory, 0)
	member := []string{"node", "--check", "--config", path, "--standby-for", "node-0"}
	follow := "--follow=" + options.GetAPIURL(1) + "=" + filepath.Join(filepath.Dir(path), "api-token")
	const invalidSource = "--time-source=npt://127.0.0.1"
	runQuorate(t, 0, append(member, follow)...)
	runQuorate(t, exitCodeUsage, append(member, invalidSource)...)
	otherKey := "--node-key-file=" + filepath.Join(localcluster.GetNodeDirectory(options.Directory, 1), "node.key")
	for flag, expected := range map[string]string{invalidSource: "time_source", otherKey: "the key of node-1", "--log-format=text": ""} {
		output, err := exec.CommandContext(t.Context(), "quorate", append(member, follow, flag)...).CombinedOutput()
		_, warning, hasWarning := strings.Cut(string(output), "WARNING")
		if err != nil || hasWarning != (expected != "") || !strings.Contains(warning, expected) {
			t.Errorf("the check with %s returns %v and prints %q, expected the warning %q", flag, err, output, expected)
		}
	}
}
