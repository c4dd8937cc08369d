package sim

import (
	"math/rand/v2"
	"testing"
)

// Liars use no tree, so a schedule in which only they relay forwards nothing. Every other one must.
func TestSchedulesIncludeATree(t *testing.T) {
	var seedsWithoutTree []uint64
	for _, seed := range []uint64{49, 99, 149, 199} {
		result, err := RunSchedule(seed, nil)
		if repeated, _ := RunSchedule(seed, nil); err != nil || repeated != result {
			t.Errorf("results of seed %d are %+v and %+v with error %v, expected equal ones", seed, result, repeated, err)
		}
		if result.TreeBroadcastCount == 0 {
			seedsWithoutTree = append(seedsWithoutTree, seed)
		} else if result.ForwardedCount == 0 {
			t.Errorf("result of seed %d is %+v, expected forwarded envelopes", seed, result)
		}
	}
	if len(seedsWithoutTree) > 1 {
		t.Errorf("no honest relay uses a tree with seeds %v, expected at most one such seed", seedsWithoutTree)
	}
}

func TestBlocksAndTimeRoundsShareTheTree(t *testing.T) {
	settings := buildHealthySettings(25)
	settings.runsPeerLayer, settings.runsClockProtocol = true, true
	if result, err := newSimulation(settings, rand.New(rand.NewPCG(1, 0)), nil).runSchedule(); err != nil || result.ForwardedCount == 0 {
		t.Errorf("%d envelopes are forwarded with error %v, expected some and no error", result.ForwardedCount, err)
	}
}
