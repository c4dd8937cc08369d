package timekeeper

import (
	"fmt"
	"math"
	"os"
	"path/filepath"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/knownbug"
)

func TestExportStatesRoundsThatWereRemovedWhole(t *testing.T) {
	cluster := startCluster(t, 1, 1)
	cluster.waitForTime(t)
	for name, removeRounds := range map[string]func(path string, size int64) error{
		"deleted segment":          func(path string, _ int64) error { return os.Remove(path) },
		"cut at a record boundary": os.Truncate,
	} {
		exporter := New(newTestConfig(t, cluster.group, 0, cluster.hosts[0]))
		writer := segmentWriter{directory: exporter.config.LogDirectory}
		appendFreshRound := func() {
			answer, err := cluster.keepers[0].WaitForFreshTime(t.Context())
			if err == nil {
				err = writer.appendRound(answer.Round)
			}
			if err != nil {
				t.Fatal(err)
			}
		}
		appendFreshRound()
		paths, _ := filepath.Glob(filepath.Join(writer.directory, "*"+segmentSuffix))
		info, err := os.Stat(paths[0])
		if err != nil {
			t.Fatal(err)
		}
		appendFreshRound()
		if err := removeRounds(paths[0], info.Size()); err != nil {
			t.Fatal(err)
		}
		var violation error
		if roundIDs, gaps := exportRounds(t, exporter, 0, math.MaxInt64); len(roundIDs) < 2 && len(gaps) == 0 {
			violation = fmt.Errorf("%s: the export has %d of 2 rounds, and no gap", name, len(roundIDs))
		}
		knownbug.ExpectFailure(t, "F124", violation)
	}
}
