package main

import (
	"errors"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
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
	var violation error
	output, _ := exec.CommandContext(t.Context(), "quorate", append(member, follow, invalidSource)...).CombinedOutput()
	if !strings.Contains(string(output), "time_source") {
		violation = errors.New("the check does not name time_source: " + string(output))
	}
	knownbug.ExpectFailure(t, "F498", violation)
}
