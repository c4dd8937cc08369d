package timekeeper

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/timesource"
)

func TestServesTimeWithExactlyAgreementSize(t *testing.T) {
	for _, size := range []struct{ memberCount, liveCount int }{{1, 1}, {2, 2}, {4, 3}, {6, 5}, {7, 5}} {
		t.Run(fmt.Sprintf("%d of %d", size.liveCount, size.memberCount), func(t *testing.T) {
			cluster := startCluster(t, size.memberCount, size.liveCount)
			cluster.waitForTime(t)
			if size.memberCount > 1 {
				waitUntil(t, "the quorum's round trip is known", func() bool { return cluster.keepers[0].GetQuorumRoundTrip() > 0 })
			}
		})
	}
}

func TestRefusesWithoutQuorum(t *testing.T) {
	keeper := startCluster(t, 4, 2).keepers[0]
	if _, err := keeper.GetTime(); !errors.Is(err, clock.ErrNoQuorum) {
		t.Errorf("GetTime error is %v, expected %v", err, clock.ErrNoQuorum)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if _, err := keeper.WaitForFreshTime(ctx); !errors.Is(err, clock.ErrNoQuorum) {
		t.Errorf("WaitForFreshTime error is %v, expected %v", err, clock.ErrNoQuorum)
	}
}

func TestFreshRoundBeginsAfterRequest(t *testing.T) {
	cluster := startCluster(t, 4, 4)
	cluster.waitForTime(t)
	var group sync.WaitGroup
	for index := range 16 {
		group.Go(func() {
			keeper := cluster.keepers[index%4]
			previous, _ := keeper.GetTime()
			requestedAt := readTrueTime()
			answer, err := keeper.WaitForFreshTime(t.Context())
			if err != nil || answer.Round == previous.Round || answer.Round.Interval.Latest < requestedAt {
				t.Errorf("fresh answer is %+v with error %v, expected a round after %s", answer, err, requestedAt)
			} else if round, isFound := keeper.GetRound(answer.Round.ID); !isFound || round != answer.Round {
				t.Errorf("GetRound does not return the served round %s", answer.Round.ID)
			}
		})
	}
	group.Wait()
}

func TestSuspendDropsTime(t *testing.T) {
	cluster := startCluster(t, 4, 4)
	cluster.waitForTime(t)
	keeper := cluster.keepers[0]
	keeper.mutex.Lock()
	time.Sleep(100 * time.Millisecond)
	cluster.hosts[0].suspended.Store(int64(100 * time.Millisecond))
	_, err := keeper.GetTime()
	keeper.mutex.Unlock()
	if !errors.Is(err, errSuspended) {
		t.Fatalf("GetTime error right after a suspend is %v, expected %v", err, errSuspended)
	}
	cluster.waitForTime(t)
	if faultCount := keeper.GetStatus().CounterFaults; faultCount != 0 {
		t.Errorf("CounterFaults is %d after a detected suspend, expected 0", faultCount)
	}
}

// T3: a source reports 24 hours ahead with a tiny error bound, and is then corrected.
func TestLyingSourceIsNamedAndCleared(t *testing.T) {
	cluster := startCluster(t, 4, 4)
	cluster.waitForTime(t)
	for _, offset := range []time.Duration{24 * time.Hour, 0} {
		cluster.hosts[3].sourceOffset.Store(int64(offset))
		expected := map[bool]clock.Verdict{true: clock.VerdictAgrees, false: clock.VerdictSuspect}[offset == 0]
		waitUntil(t, "the verdict on member 3 is "+string(expected), func() bool {
			checkTime(t, cluster.keepers[3])
			return cluster.keepers[0].GetStatus().Sources[3].Verdict == expected
		})
	}
}

// T8: the source answers with kiss-of-death codes, and then normally.
func TestPollingBacksOffAndResumes(t *testing.T) {
	t.Parallel()
	cluster := startCluster(t, 1, 1)
	cluster.waitForTime(t)
	keeper, host := cluster.keepers[0], cluster.hosts[0]
	host.sourceError.Store(new(fmt.Errorf("%w: RATE", timesource.ErrRateLimited)))
	startedAt, firstCount := time.Now(), host.pollCount.Load()
	waitUntil(t, "the source is polled three more times", func() bool { return host.pollCount.Load() >= firstCount+3 })
	if elapsed, minimum := time.Since(startedAt), (1+2)*limitedPollPeriod*9/10; elapsed < minimum {
		t.Errorf("three polls took %s, expected at least %s", elapsed, minimum)
	}
	waitUntil(t, "the status shows the cause", func() bool {
		status := keeper.GetStatus()
		return errors.Is(status.SourceError, timesource.ErrRateLimited) && status.Sources[0].Verdict == clock.VerdictUnavailable
	})
	host.sourceError.Store(nil)
	waitUntil(t, "readings resume", func() bool {
		status := keeper.GetStatus()
		return status.Err == nil && status.SourceError == nil && status.Sources[0].Verdict == clock.VerdictAgrees
	})
}

// startKeeperAndFailSource returns a single member that had time, after its source has returned err.
func startKeeperAndFailSource(t *testing.T, err error) (*Keeper, *testHost) {
	t.Helper()
	cluster := startCluster(t, 1, 1)
	cluster.waitForTime(t)
	keeper, host := cluster.keepers[0], cluster.hosts[0]
	host.sourceError.Store(&err)
	waitUntil(t, "the status has the source's error", func() bool { return errors.Is(keeper.GetStatus().SourceError, err) })
	return keeper, host
}

func TestOneRateReplyCausesNoRefusal(t *testing.T) {
	t.Parallel()
	keeper, host := startKeeperAndFailSource(t, timesource.ErrRateLimited)
	host.sourceError.Store(nil)
	firstCount := host.pollCount.Load()
	waitUntil(t, "the source is polled twice more", func() bool { return host.pollCount.Load() >= firstCount+2 })
	if status := keeper.GetStatus(); status.FailedRounds > 0 {
		t.Errorf("%d rounds failed, expected 0", status.FailedRounds)
	}
}

func TestDenialStopsPolling(t *testing.T) {
	t.Parallel()
	keeper, host := startKeeperAndFailSource(t, timesource.ErrDenied)
	expectedCount := host.pollCount.Load()
	waitUntil(t, "the node refuses time and names its source", func() bool {
		status := keeper.GetStatus()
		return status.Err != nil && status.Sources[0].Verdict == clock.VerdictUnavailable
	})
	if count := host.pollCount.Load(); count != expectedCount {
		t.Errorf("%d polls after the denial, expected 0", count-expectedCount)
	}
}

func TestRejectsMalformedMessage(t *testing.T) {
	keeper := startCluster(t, 4, 1).keepers[0]
	for _, message := range [][]byte{nil, {32}, {63, 0}} {
		if err := keeper.HandleMessage(1, message); err == nil {
			t.Errorf("HandleMessage(%x) succeeded, expected an error", message)
		}
	}
}

func BenchmarkGetInterval(b *testing.B) {
	cluster := startCluster(b, 1, 1)
	cluster.waitForTime(b)
	for b.Loop() {
		cluster.keepers[0].GetInterval()
	}
}
