package timekeeper

import (
	"bytes"
	"errors"
	"log/slog"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// exportRounds returns the ids of the rounds in the keeper's verified export of [from, to], and its gaps.
func exportRounds(t *testing.T, keeper *Keeper, from, to evidence.Time) (roundIDs []evidence.Digest, gaps []evidence.Interval) {
	t.Helper()
	var file bytes.Buffer
	config := keeper.config
	export := SyncLogExport{
		Roster: config.Roster, Directory: config.LogDirectory, Span: evidence.Interval{Earliest: from, Latest: to},
		ExporterFile: &evidence.RosterFile{Roster: config.Roster}, Exporter: config.Self, Signer: config.Signer, Logger: config.Logger,
	}
	if err := export.Write(&file); err != nil {
		t.Fatal(err)
	}
	summary, err := config.Roster.VerifySyncLog(&file, func(round *evidence.Round) error {
		roundIDs = append(roundIDs, round.ID)
		return nil
	})
	if err != nil {
		t.Fatal(err)
	}
	return roundIDs, summary.Gaps
}

func TestFirstRoundIsArchived(t *testing.T) {
	keeper := startCluster(t, 4, 4).keepers[0]
	waitUntil(t, "the log has a round", func() bool {
		roundIDs, _ := exportRounds(t, keeper, math.MinInt64, math.MaxInt64)
		return len(roundIDs) > 0
	})
}

func TestExportSelectsRangeAndStatesDamage(t *testing.T) {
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
	var expectedGaps []evidence.Interval
	check := func(from, to evidence.Time, expected ...evidence.Digest) {
		t.Helper()
		if roundIDs, gaps := exportRounds(t, exporter, from, to); !slices.Equal(roundIDs, expected) || !slices.Equal(gaps, expectedGaps) {
			t.Errorf("export has the rounds %v and the gaps %v, expected %v and %v", roundIDs, gaps, expected, expectedGaps)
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
	start := rounds[0].Interval.Earliest
	check(0, start.Add(-time.Minute))
	expectedGaps = []evidence.Interval{
		{Earliest: start, Latest: rounds[1].Interval.Latest}, {Earliest: rounds[1].Interval.Earliest, Latest: start.Add(maxSegmentSpan)},
	}
	check(0, math.MaxInt64, rounds[1].ID, rounds[3].ID)

	// Without its stored size, only the name of an empty segment shows the loss.
	if err := errors.Join(os.Truncate(paths[0], 0), os.Remove(getSizePath(paths[0]))); err != nil {
		t.Fatal(err)
	}
	expectedGaps = []evidence.Interval{getSegmentSpan(start)}
	check(0, math.MaxInt64, rounds[3].ID)
}

func TestAppendInProgressIsNoGap(t *testing.T) {
	cluster := startCluster(t, 1, 1)
	cluster.waitForTime(t)
	answer, err := cluster.keepers[0].WaitForFreshTime(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	for range 100 {
		export := SyncLogExport{
			Roster: cluster.group.Roster, Directory: t.TempDir(), Span: answer.Round.Interval, Logger: slog.New(slog.DiscardHandler),
		}
		result := make(chan error, 1)
		go func() { result <- (&segmentWriter{directory: export.Directory}).appendRound(answer.Round) }()
		var segments []logSegment
		for len(segments) == 0 && len(result) == 0 && err == nil {
			segments, err = export.inspectSegments()
		}
		if err := errors.Join(err, <-result); err != nil || len(segments) > 0 && len(segments[0].gaps) > 0 {
			t.Fatalf("error is %v and segments are %v, expected no gap", err, segments)
		}
	}
}

func TestFailedAppendLeavesNoSegment(t *testing.T) {
	const fullDevice = "/dev/full" // Each write fails with ENOSPC.
	if _, err := os.Stat(fullDevice); err != nil {
		t.Skip(err)
	}
	directory := t.TempDir()
	path := getSegmentPath(directory, 1)
	if err := os.Symlink(fullDevice, path); err != nil {
		t.Fatal(err)
	}
	if err := appendToFile(path, []byte("record")); err == nil {
		t.Error("appendToFile succeeds on a full disk")
	}
	if segments, err := listSegments(directory); err != nil || len(segments) > 0 {
		t.Errorf("error is %v and segments are %v, expected none", err, segments)
	}
}
