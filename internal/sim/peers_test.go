package sim

import (
	"math/rand/v2"
	"testing"
)

func TestSchedulesIncludeATree(t *testing.T) {
	// Liars use no tree, so a schedule in which only they relay forwards nothing.
	var forwardedCount uint64
	for _, seed := range []uint64{49, 99} {
		result, err := RunSchedule(seed, nil)
		if repeated, _ := RunSchedule(seed, nil); err != nil || repeated != result {
			t.Errorf("results of seed %d are %+v and %+v with error %v, expected equal ones", seed, result, repeated, err)
		}
		forwardedCount += result.ForwardedCount
	}
	if forwardedCount == 0 {
		t.Error("no envelope is forwarded, expected some")
	}
}

func TestBlocksAndTimeRoundsShareTheTree(t *testing.T) {
	settings := buildHealthySettings(25)
	settings.runsPeerLayer, settings.runsClockProtocol = true, true
	if result, err := newSimulation(settings, rand.New(rand.NewPCG(1, 0)), nil).runSchedule(); err != nil || result.ForwardedCount == 0 {
		t.Errorf("%d envelopes are forwarded with error %v, expected some and no error", result.ForwardedCount, err)
	}
}
