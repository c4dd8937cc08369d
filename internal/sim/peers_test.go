package sim

import (
	"math/rand/v2"
	"testing"
)

func TestSchedulesIncludeATree(t *testing.T) {
	const seed = 49
	result, err := RunSchedule(seed, nil)
	if repeated, _ := RunSchedule(seed, nil); err != nil || result.ForwardedCount == 0 || repeated != result {
		t.Errorf("results are %+v and %+v with error %v, expected equal ones with forwarded envelopes", result, repeated, err)
	}
}

func TestBlocksAndTimeRoundsShareTheTree(t *testing.T) {
	settings := buildHealthySettings(25)
	settings.runsPeerLayer, settings.runsClockProtocol = true, true
	if result, err := newSimulation(settings, rand.New(rand.NewPCG(1, 0)), nil).runSchedule(); err != nil || result.ForwardedCount == 0 {
		t.Errorf("%d envelopes are forwarded with error %v, expected some and no error", result.ForwardedCount, err)
	}
}
