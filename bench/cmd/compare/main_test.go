package main

import (
	"bytes"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/bench/internal/build"
	"github.com/hillcrest-clearing/quorate/bench/internal/cluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/load"
)

// TestMain lets the test executable run the nodes.
func TestMain(m *testing.M) {
	if len(os.Args) > 1 && os.Args[1] == nodeCommandName {
		main()
		return
	}
	m.Run()
}

func runCompare(t *testing.T, arguments ...string) (string, error) {
	t.Helper()
	var output bytes.Buffer
	command := newRootCommand()
	command.SetArgs(arguments)
	command.SetOut(&output)
	command.SetErr(t.Output())
	err := command.ExecuteContext(t.Context())
	return output.String(), err
}

func TestEachSystemDeliversWithAnAbsentNode(t *testing.T) {
	baselineBinary, err := build.CompileWorkingTree(t.Context(), "quorate", t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	output, err := runCompare(t, "--nodes=4", "--absent=1", "--rate=100", "--duration=1s", "--runs=1", "--baseline-binary", baselineBinary)
	if err != nil {
		t.Fatal(err)
	}
	for _, name := range allSystemNames {
		if !regexp.MustCompile(`(?m)^` + name + ` +1( +[\d.]+){6} +0 +0$`).MatchString(output) {
			t.Errorf("the table has no row for %s with finite values and no failure:\n%s", name, output)
		}
	}
}

func TestErrorsNameTheirCause(t *testing.T) {
	for arguments, expected := range map[string]string{
		"--systems raft":       `--systems has "raft"`,
		"--systems baseline":   "set --baseline or --baseline-binary",
		"--nodes 3":            "--nodes is 3",
		"--nodes 4 --absent 2": "--absent is 2, expected 0 to 1",
		"--runs 0":             "--runs is 0",
		"--nodes 4 --runs 1 --systems all-to-all --all-to-all-setting x=1": `all-to-all setting is "x=1"`,
	} {
		if _, err := runCompare(t, strings.Fields(arguments)...); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("compare %s: error is %v, expected %q", arguments, err, expected)
		}
	}
}

func TestCellHasMedianAndRange(t *testing.T) {
	var results []cluster.Result
	for _, p50 := range []load.Latency{load.Infinite, load.Latency(1500 * time.Microsecond), load.Latency(120 * time.Millisecond)} {
		results = append(results, cluster.Result{Latency: load.Distribution{P50: p50}})
	}
	if cell := columns[0].formatCell(results); cell != "120 (1.5-inf)" {
		t.Errorf("cell is %q, expected %q", cell, "120 (1.5-inf)")
	}
}
