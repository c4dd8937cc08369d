package timekeeper

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

type sourceFunc func(ctx context.Context) (clock.Sample, error)

func (f sourceFunc) ReadSample(ctx context.Context) (clock.Sample, error) { return f(ctx) }

// startKeeperWithSource runs the only member of a group until the test ends.
func startKeeperWithSource(t *testing.T, host *testHost, source sourceFunc) *Keeper {
	t.Helper()
	config := newTestConfig(t, testroster.NewGroup(1), 0, host)
	config.Source, config.Send = source, func(int, []byte) bool { return false }
	keeper := New(config)
	var group sync.WaitGroup
	group.Go(func() { _ = keeper.Run(t.Context()) })
	t.Cleanup(group.Wait)
	return keeper
}

func TestSourceWithLongRoundTripGivesTime(t *testing.T) {
	t.Parallel()
	host := &testHost{Counter: hostCounter}
	keeper := startKeeperWithSource(t, host, func(ctx context.Context) (clock.Sample, error) {
		sample, err := host.ReadSample(ctx)
		if !wait.ForDuration(ctx, 260*time.Millisecond) {
			return clock.Sample{}, ctx.Err()
		}
		sample.EarliestAt = host.Read()
		return sample, err
	})
	waitUntil(t, "the member serves time", func() bool { return checkTime(t, keeper) })
}

func TestStalledPollIsNoFailureOfSource(t *testing.T) {
	t.Parallel()
	var pollCount atomic.Int64
	keeper := startKeeperWithSource(t, &testHost{Counter: hostCounter}, func(ctx context.Context) (clock.Sample, error) {
		pollCount.Add(1)
		deadline, _ := ctx.Deadline()
		time.Sleep(2 * time.Until(deadline))
		return clock.Sample{}, context.DeadlineExceeded
	})
	waitUntil(t, "three polls have ended", func() bool { return pollCount.Load() > 3 })
	if status := keeper.GetStatus(); status.SourceError != nil || status.Sources[0].Verdict.IsFaulty() {
		t.Errorf("the source has the error %v and the verdict %q, expected no fault", status.SourceError, status.Sources[0].Verdict)
	}
}
