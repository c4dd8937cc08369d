package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/localcluster"
)

func TestPublishNamesItsIDWhenItsOutputFails(t *testing.T) {
	configPath := localcluster.GetConfigPath(startReadyCluster(t).Directory, 0)
	linesPath := filepath.Join(t.TempDir(), "lines.jsonl")
	writeTestFile(t, linesPath, `{"body": "ABC halted"}`+"\n")
	reader, closedPipe, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer closedPipe.Close()
	reader.Close()
	for _, arguments := range [][]string{{"XYZ halted"}, {"--json", "XYZ halted"}, {"--json", "--jsonl", linesPath}} {
		var errorOutput strings.Builder
		process := exec.CommandContext(t.Context(), "quorate", append([]string{"publish", "--config", configPath}, arguments...)...)
		process.Stdout, process.Stderr = closedPipe, &errorOutput
		err := process.Run()
		if hasID := regexp.MustCompile(`--id \w+`).MatchString(errorOutput.String()); !hasID || process.ProcessState.ExitCode() != 4 {
			t.Errorf("publish %q ends with %v and %q, expected exit code 4 and the id", arguments, err, errorOutput.String())
		}
	}
}
