package main

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"github.com/hillcrest-clearing/quorate/bench/internal/cluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/load"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/process"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/report"
)

// quorateSystem runs a quorate executable through quorate-harness.
type quorateSystem struct{ harnessBinary, nodeBinary string }

// formatScenario returns the scenario file of workload. The first absent node is the relay.
func formatScenario(workload cluster.Workload) string {
	scenario := fmt.Sprintf("nodes = %d\nrate = %f\nduration = %q\nseed = %d\n",
		workload.NodeCount, workload.Rate, workload.Duration, workload.Seed)
	if workload.AbsentCount > 0 {
		scenario += fmt.Sprintf("[[event]]\nat = \"0s\"\naction = \"kill\"\ncount = %d\n", workload.AbsentCount)
	}
	return scenario + "[expect]\nallow_overload = true\n" // as for the other systems, a refusal only has infinite latency
}

// Run implements system. process.Start gives the harness, and so its nodes, the default priority.
func (s quorateSystem) Run(ctx context.Context, workload cluster.Workload, directory string) (cluster.Result, error) {
	scenarioPath, outputPath := filepath.Join(directory, "scenario.toml"), filepath.Join(directory, "output")
	if err := os.WriteFile(scenarioPath, []byte(formatScenario(workload)), 0o600); err != nil {
		return cluster.Result{}, err
	}
	exited := make(chan struct{})
	harness, err := process.Start(process.Command{
		Arguments: []string{
			s.harnessBinary, "run", scenarioPath, "--json", "--quorate", s.nodeBinary, "--dir",
			filepath.Join(directory, "cluster"),
		},
		LogPath: outputPath, HandleCrash: func(*os.ProcessState) { close(exited) },
	})
	if err != nil {
		return cluster.Result{}, err
	}
	defer harness.Kill()
	select {
	case <-ctx.Done():
		return cluster.Result{}, ctx.Err()
	case <-exited:
	}
	output, err := os.ReadFile(outputPath)
	if err != nil {
		return cluster.Result{}, err
	}
	return parseHarnessOutput(output)
}

// parseHarnessOutput reads the JSON report, which starts a line between the harness's log lines.
func parseHarnessOutput(output []byte) (cluster.Result, error) {
	reportStart := bytes.Index(output, []byte("\n{"))
	if reportStart < 0 {
		return cluster.Result{}, fmt.Errorf("quorate-harness printed no report: %s", output)
	}
	var parsed report.Report
	decoder := jsontext.NewDecoder(bytes.NewReader(output[reportStart:]))
	if err := json.UnmarshalDecode(decoder, &parsed, json.WithUnmarshalers(json.UnmarshalFunc(parseLatency))); err != nil {
		return cluster.Result{}, fmt.Errorf("parse the report of quorate-harness: %w", err)
	}
	result := cluster.Result{
		Latency: parsed.Load.Latency, WorstSenderP99: parsed.Load.WorstSenderLatency.P99, FailedCount: parsed.Load.FailedCount,
		MessagesPerBulletin: parsed.Resources.MessagesPerBulletin.Total, BytesPerBulletin: parsed.Resources.BytesPerBulletin.Total,
		CoreCount: parsed.Resources.NodeCores.Total,
	}
	for _, violation := range parsed.Violations {
		result.Violations = append(result.Violations,
			fmt.Sprintf("%s, %d times: %s", violation.Rule, violation.Count, strings.Join(violation.Examples, "; ")))
	}
	return result, nil
}

// parseLatency is the inverse of load.Latency.MarshalJSON.
func parseLatency(encoded []byte, latency *load.Latency) error {
	if string(encoded) == `"infinite"` {
		*latency = load.Infinite
		return nil
	}
	milliseconds, err := strconv.ParseFloat(string(encoded), 64)
	*latency = load.Latency(milliseconds * float64(time.Millisecond))
	return err
}
