package sim

import (
	"flag"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

var deadlineSeedCount = flag.Uint64("deadline-seed-count", 200, "the number of seeds of TestSchedulesWithDeadlines")

func TestSchedulesWithDeadlines(t *testing.T) {
	t.Parallel()
	var droppedCount uint64
	for seed := *firstSeed; seed < *firstSeed+*deadlineSeedCount; seed++ {
		result, err := runSeed(seed, true, nil)
		if err != nil {
			t.Fatalf("seed %d: %v", seed, err)
		}
		droppedCount += result.DroppedCount
	}
	if t.Logf("%d batches were dropped", droppedCount); droppedCount == 0 {
		t.Error("no batch was dropped, expected some")
	}
}

// Each batch has the nearest deadline that the window admits, in a group whose cycles take far longer than that at first.
func TestShortestDeadlinesRarelyCloseTheWindow(t *testing.T) {
	t.Parallel()
	const step, stepCount = 20 * time.Millisecond, 6000
	s := startSimulationWithLifetime(4, 2*time.Second)
	s.maxSyncTime = 40 * time.Millisecond
	sender, closedCount := s.hosts[1], 0
	for range stepCount {
		now, window := sender.process.readNow(), sender.process.engine.GetWindow()
		if window.LeadTime == 0 {
			closedCount++
		} else {
			sender.publishBy(now.Time.Latest.Add(window.LeadTime)+evidence.Time(1), []byte("halt"))
		}
		s.runFor(step)
	}
	t.Logf("the window was closed in %d of %d steps, and %d batches were dropped", closedCount, stepCount, s.droppedCount)
	if s.droppedCount == 0 || closedCount > stepCount/20 {
		t.Errorf("%d batches were dropped and the window was closed in %d of %d steps, expected some and at most 5%%",
			s.droppedCount, closedCount, stepCount)
	}
}
