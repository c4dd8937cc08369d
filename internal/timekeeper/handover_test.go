package timekeeper

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/timesource"
)

// runEpoch runs the only member of a group, after previous if that is not nil, until isDone.
func runEpoch(t *testing.T, host *testHost, previous *Keeper, isDone func(status Status) bool) *Keeper {
	t.Helper()
	config := newTestConfig(t, testroster.NewGroup(1), 0, host)
	config.Send = func(int, []byte) bool { return false }
	keeper := New(config)
	if previous != nil {
		keeper.InheritState(previous)
	}
	ctx, stop := context.WithCancel(t.Context())
	var group sync.WaitGroup
	group.Go(func() { _ = keeper.Run(ctx) })
	defer group.Wait()
	defer stop()
	waitUntil(t, "the epoch reaches its last state", func() bool {
		checkTime(t, keeper)
		return isDone(keeper.GetStatus())
	})
	return keeper
}

func hasTime(status Status) bool { return status.Err == nil }

func TestNextEpochRefusesSourceThatJumped(t *testing.T) {
	host := &testHost{Counter: hostCounter}
	keeper := runEpoch(t, host, nil, hasTime)
	host.sourceOffset.Store(int64(24 * time.Hour))
	keeper = runEpoch(t, host, keeper, func(status Status) bool { return status.Sources[0].Verdict == clock.VerdictSuspect })
	host.sourceOffset.Store(0)
	runEpoch(t, host, keeper, hasTime)
}

func TestNextEpochObeysDenial(t *testing.T) {
	host := &testHost{Counter: hostCounter}
	host.sourceError.Store(&timesource.ErrDenied)
	keeper := runEpoch(t, host, nil, func(status Status) bool { return status.SourceError != nil })
	keeper = runEpoch(t, host, keeper, func(status Status) bool { return status.Sources[0].Verdict == clock.VerdictUnavailable })
	if count, err := host.pollCount.Load(), keeper.GetStatus().SourceError; count != 1 || !errors.Is(err, timesource.ErrDenied) {
		t.Errorf("%d polls and the error %v, expected 1 and %v", count, err, timesource.ErrDenied)
	}
}

func TestRoundOutlivesSeveralEpochs(t *testing.T) {
	host := &testHost{Counter: hostCounter}
	var served Round
	first := runEpoch(t, host, nil, func(status Status) bool {
		served = status.Round
		return served != nil
	})
	last := runEpoch(t, host, runEpoch(t, host, first, hasTime), hasTime)
	if round, roster, isFound := last.FindRound(served.ID); !isFound || round != served || roster != first.config.Roster {
		t.Errorf("FindRound does not return round %s of the first epoch with its roster", served.ID)
	}
}
