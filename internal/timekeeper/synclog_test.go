package timekeeper

import (
	"bytes"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// exportRounds returns the ids of the rounds in the keeper's verified export of [from, to].
func exportRounds(t *testing.T, keeper *Keeper, from, to evidence.Time) (roundIDs []evidence.Digest) {
	t.Helper()
	var file bytes.Buffer
	if err := keeper.config.WriteSyncLog(&file, from, to); err != nil {
		t.Fatal(err)
	}
	if _, err := keeper.config.Roster.VerifySyncLog(&file, func(round *evidence.Round) error {
		roundIDs = append(roundIDs, round.ID)
		return nil
	}); err != nil {
		t.Fatal(err)
	}
	return roundIDs
}

func TestFirstRoundIsArchived(t *testing.T) {
	keeper := startCluster(t, 4, 4).keepers[0]
	waitUntil(t, "the log has a round", func() bool { return len(exportRounds(t, keeper, math.MinInt64, math.MaxInt64)) > 0 })
}

func TestExportSelectsRangeAndOmitsDamage(t *testing.T) {
	cluster := startCluster(t, 1, 1)
	cluster.waitForTime(t)
	exporter := New(newTestConfig(t, cluster.group, 0, cluster.hosts[0]))
	writer := segmentWriter{directory: exporter.config.LogDirectory}
	var rounds []Round
	for index := range 4 {
		time.Sleep(5 * time.Millisecond)
		answer, err := cluster.keepers[0].WaitForFreshTime(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if index == 3 {
			writer.start = 0 // A restart begins a new segment.
		}
		if err := writer.appendRound(answer.Round); err != nil {
			t.Fatal(err)
		}
		rounds = append(rounds, answer.Round)
	}
	check := func(from, to evidence.Time, expected ...evidence.Digest) {
		t.Helper()
		if roundIDs := exportRounds(t, exporter, from, to); !slices.Equal(roundIDs, expected) {
			t.Errorf("export has the rounds %v, expected %v", roundIDs, expected)
		}
	}
	check(rounds[0].Interval.Latest+1, rounds[3].Interval.Earliest-1, rounds[1].ID, rounds[2].ID)
	check(0, 1)

	paths, _ := filepath.Glob(filepath.Join(writer.directory, "*"+segmentSuffix))
	data, err := os.ReadFile(paths[0])
	if err != nil {
		t.Fatal(err)
	}
	data[20] ^= 1
	if err := os.WriteFile(paths[0], data[:len(data)-1], 0o600); err != nil {
		t.Fatal(err)
	}
	check(0, math.MaxInt64, rounds[1].ID, rounds[3].ID)
}
