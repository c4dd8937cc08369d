package timekeeper

import (
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func TestExportStatesRoundsThatWereRemovedWhole(t *testing.T) {
	cluster := startCluster(t, 1, 1)
	cluster.waitForTime(t)
	for name, removeRounds := range map[string]func(path string, size int64) error{
		"deleted segment":          func(path string, _ int64) error { return os.Remove(path) },
		"cut at a record boundary": os.Truncate,
		"unreadable segment":       func(path string, _ int64) error { return errors.Join(os.Remove(path), os.Mkdir(path, 0o700)) },
		"segment of an earlier release": func(path string, size int64) error {
			return errors.Join(os.Remove(getSizePath(path)), StoreMissingSizes(t.Context(), filepath.Dir(path)), os.Truncate(path, size))
		},
	} {
		exporter := New(newTestConfig(t, cluster.group, 0, cluster.hosts[0]))
		writer := segmentWriter{directory: exporter.config.LogDirectory}
		appendFreshRound := func() Round {
			answer, err := cluster.keepers[0].WaitForFreshTime(t.Context())
			if err == nil {
				err = writer.appendRound(answer.Round)
			}
			if err != nil {
				t.Fatal(err)
			}
			return answer.Round
		}
		appendFreshRound()
		path, size := getSegmentPath(writer.directory, writer.start), writer.size
		removed := appendFreshRound()
		if roundIDs, gaps := exportRounds(t, exporter, 0, math.MaxInt64); len(roundIDs) != 2 || len(gaps) > 0 {
			t.Errorf("%s: the intact log has %d rounds and the gaps %v, expected 2 and none", name, len(roundIDs), gaps)
		}
		if err := removeRounds(path, size); err != nil {
			t.Fatal(err)
		}
		checkExport := func() []evidence.Digest {
			roundIDs, gaps := exportRounds(t, exporter, 0, math.MaxInt64)
			if !slices.ContainsFunc(gaps, removed.Interval.Overlaps) {
				t.Errorf("%s: the export has %d rounds and the gaps %v, expected a gap at %v", name, len(roundIDs), gaps, removed.Interval)
			}
			return roundIDs
		}
		checkExport()
		if later := appendFreshRound(); !slices.Contains(checkExport(), later.ID) {
			t.Errorf("%s: the export lacks the round that follows the gap", name)
		}
	}
}
