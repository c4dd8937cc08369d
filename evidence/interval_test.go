package evidence_test

import (
	"math"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestAddSaturates(t *testing.T) {
	for _, test := range []struct {
		instant  evidence.Time
		duration time.Duration
		expected evidence.Time
	}{
		{5, -7, -2},
		{math.MaxInt64, 0, math.MaxInt64},
		{math.MaxInt64 - 1, time.Hour, math.MaxInt64},
		{math.MinInt64 + 1, -time.Hour, math.MinInt64},
		{math.MaxInt64, math.MinInt64, -1},
	} {
		if sum := test.instant.Add(test.duration); sum != test.expected {
			t.Errorf("%d + %d is %d, expected %d", test.instant, test.duration, sum, test.expected)
		}
	}
}

// A quorum signs any Earliest that has passed, so a faulty exporter can collect the smallest one.
func TestCheckpointWithSmallestEarliestProvesNoLaterTime(t *testing.T) {
	group := testroster.NewGroup(4)
	end := group.SignCheckpoint(evidence.Interval{Earliest: math.MinInt64, Latest: math.MaxInt64}, make([]evidence.Head, 4))
	manifest := evidence.ExportManifest{Period: &evidence.CheckpointPeriod{End: end}}
	completeness := evidence.ComputeCompleteness([]evidence.ExportPart{{Roster: group.Roster, Manifest: manifest}})
	if completeness.ReleasedBy > completeness.DeliveredBy {
		t.Errorf("ReleasedBy is %s, expected at most DeliveredBy, %s", completeness.ReleasedBy, completeness.DeliveredBy)
	}
}
