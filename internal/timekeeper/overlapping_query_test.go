package timekeeper

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/timesource"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// expectSampleWithin fails the test unless QuerySource returns within maxDelay, with a bound on the true time of the call.
func (m *machine) expectSampleWithin(t *testing.T, maxDelay time.Duration) {
	t.Helper()
	calledAt, counterValue := readBubbleTime(), m.Read()
	latest := m.keeper.QuerySource()(counterValue)
	if elapsed := time.Duration(readBubbleTime() - calledAt); elapsed > maxDelay || latest < calledAt {
		t.Errorf("latest is %s after %s, expected at least %s within %s", latest, elapsed, calledAt, maxDelay)
	}
}

// Above the poll interval, the polls alone keep one query in flight.
func TestDistantSourceDelaysACallByAboutOneRoundTrip(t *testing.T) {
	for _, roundTrip := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			const callerCount, callCount = 5, 20
			member := startMachines(t, 4)[0]
			member.updateState(func() { member.sourceDelay = roundTrip })
			time.Sleep(3 * time.Second)
			member.updateState(func() { member.sampleCount = 0 })
			startedAt, spacing := time.Now(), roundTrip/(OverlappingSourceCount+1)
			var group sync.WaitGroup
			for index := range callerCount {
				group.Go(func() {
					for range callCount {
						time.Sleep(time.Duration(index) * 7 * time.Millisecond)
						member.expectSampleWithin(t, roundTrip+2*spacing+sampleTimeoutStep)
					}
				})
			}
			group.Wait()
			member.updateState(func() {
				if maxCount := int(time.Since(startedAt)/spacing) + 1; member.sampleCount > maxCount {
					t.Errorf("%d queries, expected at most %d", member.sampleCount, maxCount)
				}
			})
		})
	}
}

// The later calls find queries in flight whose answers are from before the freeze.
func TestOverlappingQueriesGiveNoSampleFromBeforeAFreeze(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machines := startMachines(t, 4)
		updateMachines(machines, func(member *machine) { member.sourceDelay = 100 * time.Millisecond })
		time.Sleep(3 * time.Second)
		var group sync.WaitGroup
		defer group.Wait()
		for range 3 {
			group.Go(func() { machines[0].keeper.QuerySource() })
			time.Sleep(15 * time.Millisecond)
		}
		freezeMachines(machines, 5*time.Millisecond)
		machines[0].expectSampleWithin(t, time.Second)
	})
}

// The servers answer twice as many queries as the polls need, and drop the others without a kiss-of-death.
func TestOverlappingQueriesLeaveThePollsOfARateLimitedSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration, roundTrip = 20 * time.Second, 100 * time.Millisecond
		machines := startMachines(t, 4)
		updateMachines(machines, func(member *machine) { member.sourceDelay, member.sourceCost = roundTrip, defaultPollInterval/2 })
		time.Sleep(time.Second)
		var group sync.WaitGroup
		defer group.Wait()
		for _, member := range machines {
			group.Go(func() { member.querySourceRepeatedly(t, 3, duration, checkTimeout) })
		}
		for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
			machines[0].expectTime(t)
		}
		// The spare replies to the last check still wait for their samples.
		time.Sleep(checkTimeout)
	})
}

func TestOverlappingQueriesPauseAfterAFailure(t *testing.T) {
	for failure, maxCount := range map[error]int64{timesource.ErrRateLimited: 1, timesource.ErrDenied: 1, errSourceDown: 6} {
		synctest.Test(t, func(t *testing.T) {
			keeper := New(newTestConfig(t, testroster.NewGroup(4), 0, &testHost{Counter: hostCounter}))
			var queryCount atomic.Int64
			go keeper.runOverlappingQueries(t.Context(), sourceFunc(func(context.Context) (clock.Sample, error) {
				queryCount.Add(1)
				return clock.Sample{}, failure
			}))
			for range 1000 {
				time.Sleep(sampleTimeoutStep)
				wait.SendSignal(keeper.requests.overlapSignal)
			}
			if count := queryCount.Load(); count == 0 || count > maxCount {
				t.Errorf("%d queries in 10s that end with %q, expected 1 to %d", count, failure, maxCount)
			}
		})
	}
}

// A backoff would leave the votes without a sample, although the server allows one query in each round trip.
func TestOverlappingQueriesCauseNoBackoff(t *testing.T) {
	const roundTrip = 100 * time.Millisecond
	for _, sourceCost := range []time.Duration{roundTrip * 9 / 10, roundTrip * 7 / 10, roundTrip / 2} {
		synctest.Test(t, func(t *testing.T) {
			member := startMachines(t, 4)[0]
			member.updateState(func() { member.sourceDelay, member.sourceCost = roundTrip, sourceCost })
			time.Sleep(time.Second)
			var group sync.WaitGroup
			defer group.Wait()
			for index := range 5 {
				group.Go(func() {
					for callCount := 0; callCount < 150 && !t.Failed(); callCount++ {
						time.Sleep(time.Duration(index) * 7 * time.Millisecond)
						member.expectSampleWithin(t, time.Second)
					}
				})
			}
		})
	}
}

// Depending on the phase, the lost query is a poll or on demand.
func TestLostPollDelaysACallNoLongerThanALostQuery(t *testing.T) {
	for phase := time.Duration(0); phase < defaultPollInterval; phase += sampleTimeout {
		synctest.Test(t, func(t *testing.T) {
			member := startMachines(t, 4)[0]
			member.updateState(func() { member.lossCount = 1 })
			time.Sleep(phase + sampleTimeout)
			member.expectSampleWithin(t, 2*sampleTimeoutStep)
		})
	}
}

// Each call must get a sample, and so no backoff may start.
func TestRandomLossesDelayNoCallBeyondItsTimeout(t *testing.T) {
	for _, roundTrip := range []time.Duration{time.Millisecond, 20 * time.Millisecond} {
		synctest.Test(t, func(t *testing.T) {
			member, random := startMachines(t, 4)[0], rand.New(rand.NewPCG(1, 1))
			member.updateState(func() { member.sourceDelay = roundTrip })
			time.Sleep(time.Second)
			member.updateState(func() { member.isQueryLost = func() bool { return random.IntN(10) == 0 } })
			for callCount := 0; callCount < 1000 && !t.Failed(); callCount++ {
				member.expectSampleWithin(t, max(sampleTimeout+sampleTimeoutStep, 7*roundTrip))
				time.Sleep(3 * time.Millisecond)
			}
		})
	}
}

// A network often loses packets just after a migration. Depending on the phase, the first lost query is a poll or on demand.
func TestShortOutageAfterACommonFreezeLeavesNoCallWithoutASample(t *testing.T) {
	for _, outage := range []time.Duration{35 * time.Millisecond, 95 * time.Millisecond} {
		for phase := time.Duration(0); phase < defaultPollInterval; phase += 2 * sampleTimeoutStep {
			synctest.Test(t, func(t *testing.T) {
				machines := startMachines(t, 4)
				time.Sleep(phase)
				endsAt := time.Now().Add(outage)
				updateMachines(machines, func(member *machine) { member.isQueryLost = func() bool { return time.Now().Before(endsAt) } })
				freezeMachines(machines, 5*time.Millisecond)
				machines[0].expectSampleWithin(t, maxLossDelay)
			})
		}
	}
}
