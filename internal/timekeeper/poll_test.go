package timekeeper

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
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

func TestStalledPollIsDiscarded(t *testing.T) {
	t.Parallel()
	for _, err := range []error{nil, context.DeadlineExceeded} {
		t.Run(fmt.Sprintf("error %v", err), func(t *testing.T) {
			t.Parallel()
			host := &testHost{Counter: hostCounter}
			keeper := startKeeperWithSource(t, host, func(ctx context.Context) (clock.Sample, error) {
				sample, _ := host.ReadSample(ctx)
				deadline, _ := ctx.Deadline()
				time.Sleep(2 * time.Until(deadline))
				sample.EarliestAt = host.Read()
				return sample, err
			})
			waitUntil(t, "three polls have ended", func() bool { return host.pollCount.Load() > 3 })
			keeper.mutex.Lock()
			nextAt := keeper.polls.nextAt
			keeper.mutex.Unlock()
			status := keeper.GetStatus()
			if age := host.Read() - nextAt; age < time.Second || status.SourceError != nil || status.Sources[0].Verdict.IsFaulty() {
				t.Errorf("a poll has been due for %s, the error is %v and the verdict %q; expected no recorded poll and no fault",
					age, status.SourceError, status.Sources[0].Verdict)
			}
		})
	}
}
