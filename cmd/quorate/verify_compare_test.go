package main

import (
	"path/filepath"
	"strconv"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/localcluster"
)

func TestCompareOrdersTwoProofs(t *testing.T) {
	t.Parallel()
	cluster, directory := startReadyCluster(t), t.TempDir()
	first, second := filepath.Join(directory, "first.json"), filepath.Join(directory, "second.json")
	compare := []string{"verify", "--roster", localcluster.GetRosterPath(cluster.Directory), "--compare"}
	publishProof := func(path, id string) string {
		runAtFirstNode(t, cluster, 0, "Published", "publish", "--retry-timeout", "1m", "--id", id, "halt")
		proof := runAtFirstNode(t, cluster, 0, "", "get", "--proof", "node-0", id)
		writeTestFile(t, path, proof)
		return proof
	}
	proof, sequence := publishProof(first, "1"), 1
	if !waitUntil(func() bool {
		sequence++
		publishProof(second, strconv.Itoa(sequence))
		return strings.Contains(runQuorate(t, 0, append(compare, first, second)...), "node-0 1 is before node-0")
	}) {
		t.Fatal("no later bulletin is after the first")
	}
	for expected, paths := range map[string][]string{`"order":"after"`: {second, first}, `"order":"overlapping"`: {first, first}} {
		if output := runQuorate(t, 0, append(compare, "--json", paths[0], paths[1])...); !strings.Contains(output, expected) {
			t.Errorf("verify printed %q, expected %q", output, expected)
		}
	}
	runQuorate(t, exitCodeUsage, append(compare, first)...)
	writeTestFile(t, first, strings.Replace(proof, `"halt"`, `"resume"`, 1))
	runQuorate(t, exitCodeFailure, append(compare, second, first)...)
}
