package timekeeper

import (
	"errors"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/timesource"
)

var errSourceDown = errors.New("connection refused")

// sourceFaults are those of the member that answers.
var sourceFaults = map[string]func(member *machine){
	"correct":      func(*machine) {},
	"wide":         func(member *machine) { member.addedError = 200 * time.Millisecond },
	"ahead":        func(member *machine) { member.sourceOffset = time.Hour },
	"behind":       func(member *machine) { member.sourceOffset = -time.Hour },
	"down":         func(member *machine) { member.sourceError = errSourceDown },
	"slow":         func(member *machine) { member.sourceDelay = 2 * sampleTimeout },
	"rate-limited": func(member *machine) { member.sourceError = timesource.ErrRateLimited },
}

// With an addedError of 50 ms, every sample after a freeze of 95 ms overlaps the stale time.
func TestCommonFreezeWithOutsideSourcesGivesNoStaleTime(t *testing.T) {
	for name, startFault := range sourceFaults {
		for _, length := range []time.Duration{3 * time.Millisecond, 95 * time.Millisecond, 5 * time.Second} {
			for _, addedError := range []time.Duration{0, 50 * time.Millisecond} {
				t.Run(fmt.Sprintf("%s source/freeze %s/error %s", name, length, addedError), func(t *testing.T) {
					synctest.Test(t, func(t *testing.T) {
						machines := startMachines(t, 4)
						updateMachines(machines, func(member *machine) { member.addedError = addedError })
						updateMachines(machines[:1], startFault)
						time.Sleep(3 * time.Second)
						freezeMachines(machines, length)
						machines[0].requestTimeRepeatedly(t, time.Second)
					})
				})
			}
		}
	}
}

func TestOwnFaultySourceCausesNoRefusalAndLittleWidening(t *testing.T) {
	for name, startFault := range sourceFaults {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				machines := startMachines(t, 4)
				updateMachines(machines[:1], startFault)
				for range 100 {
					startedAt := time.Now()
					width := machines[0].expectTime(t).GetWidth()
					if elapsed := time.Since(startedAt); elapsed > sampleTimeout+sampleTimeoutStep || width > 3*time.Millisecond {
						t.Fatalf("the answer took %s and is %s wide, expected about %s and 3ms at most", elapsed, width, sampleTimeout)
					}
					time.Sleep(30 * time.Millisecond)
				}
			})
		})
	}
}

// Each sample after the freeze overlaps the stale time. A poll can have failed just before.
func TestShortFreezeOfGroupWithoutFaultBoundGivesNoStaleTime(t *testing.T) {
	for memberCount := 1; memberCount <= 3; memberCount++ {
		for _, sourceError := range []error{nil, errSourceDown} {
			t.Run(fmt.Sprintf("%d members/%v", memberCount, sourceError), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					machines := startMachines(t, memberCount)
					updateMachines(machines, func(member *machine) { member.addedError = 50 * time.Millisecond })
					time.Sleep(3 * time.Second)
					updateMachines(machines, func(member *machine) { member.sourceError = sourceError })
					time.Sleep(defaultPollInterval)
					updateMachines(machines, func(member *machine) { member.sourceError = nil })
					keeper, resumedAt := machines[0].keeper, freezeMachines(machines, 95*time.Millisecond)
					var group sync.WaitGroup
					defer group.Wait()
					group.Go(func() { machines[0].requestTimeRepeatedly(t, time.Second) })
					err := keeper.ConfirmVoteTime(t.Context())
					if accepted, _ := keeper.GetInterval(); err != nil || accepted.Earliest < resumedAt {
						t.Errorf("error is %v and accepted is %s, expected none and at least %s", err, accepted.Earliest, resumedAt)
					}
				})
			})
		}
	}
}

func TestQuerySourceBoundsTheTimeAfterACommonFreeze(t *testing.T) {
	for _, delay := range []time.Duration{0, sampleTimeout / 3} {
		synctest.Test(t, func(t *testing.T) {
			machines := startMachines(t, 4)
			member := machines[0]
			member.updateState(func() { member.sourceDelay = delay })
			var group sync.WaitGroup
			defer group.Wait()
			// The answer to this query is from before the freeze.
			group.Go(func() { member.keeper.QuerySource() })
			synctest.Wait()
			resumedAt, arrivedAt := freezeMachines(machines, time.Millisecond), member.Read()
			if latest := member.keeper.QuerySource()(arrivedAt); latest < resumedAt || latest > resumedAt.Add(time.Millisecond) {
				t.Errorf("latest is %s with a delay of %s, expected at most 1ms after %s", latest, delay, resumedAt)
			}
		})
	}
}

// querySourceRepeatedly calls QuerySource in callerCount loops for duration. It returns the number of
// the source's queries, and that of the calls that ended with a timeout. The member must keep its time and its verdict.
func (m *machine) querySourceRepeatedly(t *testing.T, callerCount int, duration, maxDelay time.Duration) (sampleCount, timeoutCount int) {
	t.Helper()
	m.updateState(func() { m.sampleCount = 0 })
	var group sync.WaitGroup
	for range callerCount {
		group.Go(func() {
			for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(100 * time.Microsecond) {
				startedAt := time.Now()
				m.keeper.QuerySource()
				if elapsed := time.Since(startedAt); elapsed > maxDelay {
					t.Errorf("QuerySource took %s, expected at most %s", elapsed, maxDelay)
				} else if elapsed >= sampleTimeout {
					m.updateState(func() { timeoutCount++ })
				}
			}
		})
	}
	group.Wait()
	m.updateState(func() { sampleCount = m.sampleCount })
	return sampleCount, timeoutCount
}

func TestQueriesOnDemandAreSharedWithinBudget(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration = time.Second
		sampleCount, timeoutCount := startMachines(t, 4)[0].querySourceRepeatedly(t, 20, duration, sampleTimeout)
		if maxCount := int((duration+demandBurst)/demandCost) + 10; sampleCount > maxCount || sampleCount < maxCount/2 || timeoutCount > 0 {
			t.Errorf("%d queries and %d timeouts, expected %d to %d and 0", sampleCount, timeoutCount, maxCount/2, maxCount)
		}
	})
}

func TestUnresponsiveSourceDelaysFewCalls(t *testing.T) {
	for _, name := range []string{"down", "rate-limited"} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				const duration = 3 * time.Second
				machines := startMachines(t, 4)
				updateMachines(machines[:1], sourceFaults[name])
				sampleCount, timeoutCount := machines[0].querySourceRepeatedly(t, 1, duration, sampleTimeout)
				if maxCount := int(duration/defaultPollInterval) + 2; sampleCount > maxCount || timeoutCount > 2 {
					t.Errorf("%d queries and %d timeouts, expected at most %d and 2", sampleCount, timeoutCount, maxCount)
				}
				updateMachines(machines[:1], func(member *machine) { member.sourceDelay, member.sourceError = 0, nil })
				time.Sleep(4 * minHoldTime)
				if keeper := machines[0].keeper; keeper.QuerySource()(machines[0].Read()) == 0 {
					t.Error("QuerySource gives no sample after the repair, expected one")
				}
			})
		})
	}
}

// maxLossDelay is the wait for a lost poll and two repetitions.
const maxLossDelay = defaultPollInterval + 2*sampleTimeout

// maxOutageDelay adds the poll after a lost one, which has twice the timeout, and a round trip to the peers.
const maxOutageDelay = maxLossDelay + 2*defaultPollInterval + 2*messageDelay

// Depending on the phase, the first lost query is a poll or on demand.
func TestSilentSourceDelaysFewCalls(t *testing.T) {
	for phase := time.Duration(0); phase < defaultPollInterval; phase += sampleTimeout {
		synctest.Test(t, func(t *testing.T) {
			member := startMachines(t, 4)[0]
			time.Sleep(phase)
			member.updateState(func() { member.sourceDelay = time.Hour })
			if _, timeoutCount := member.querySourceRepeatedly(t, 1, 3*time.Second, maxOutageDelay); timeoutCount > 2 {
				t.Errorf("%d timeouts, expected at most 2", timeoutCount)
			}
		})
	}
}

// No round has n-f readings, so only the peers' sources can end the wait.
func TestSilentSourceBesideAnAbsentMemberDelaysFewCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machines := startMachines(t, 4)
		machines[3].updateState(func() { machines[3].isIsolated = true })
		machines[0].updateState(func() { machines[0].sourceDelay = time.Hour })
		machines[0].querySourceRepeatedly(t, 1, time.Second, maxOutageDelay)
	})
}

func TestSlowSourceDelaysACallByTwoRoundTripsAtMost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machines := startMachines(t, 4)
		updateMachines(machines[:1], sourceFaults["slow"])
		machines[0].querySourceRepeatedly(t, 2, 3*time.Second, 2*machines[0].sourceDelay)
	})
}

// The servers answer twice as many queries as the polls need, and drop the others without a kiss-of-death.
func TestQueriesOnDemandBackOffFromASilentRateLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const duration, maxTimeoutCount = 10 * time.Second, 6
		machines := startMachines(t, 4)
		updateMachines(machines, func(member *machine) { member.sourceCost = defaultPollInterval / 2 })
		var group sync.WaitGroup
		defer group.Wait()
		for _, member := range machines {
			group.Go(func() {
				if _, timeoutCount := member.querySourceRepeatedly(t, 1, duration, maxLossDelay); timeoutCount > maxTimeoutCount {
					t.Errorf("%d timeouts in %s, expected at most %d", timeoutCount, duration, maxTimeoutCount)
				}
			})
		}
		for range duration / (50 * time.Millisecond) {
			machines[0].expectTime(t)
			time.Sleep(50 * time.Millisecond)
		}
	})
}

func TestPollIntervalAboveItsDefaultTurnsOffQueriesOnDemand(t *testing.T) {
	for memberCount, defaultInterval := range map[int]time.Duration{4: defaultPollInterval, evidence.MaxSmallGroupSize + 1: time.Second} {
		for _, interval := range []time.Duration{defaultInterval, defaultInterval + time.Millisecond} {
			config := newTestConfig(t, testroster.NewGroup(memberCount), 0, &testHost{Counter: hostCounter})
			config.PollInterval = interval
			if isAllowed := New(config).allowsOnDemandQuery(); isAllowed != (interval == defaultInterval) {
				t.Errorf("allowsOnDemandQuery is %t with %d members and %s, expected the opposite", isAllowed, memberCount, interval)
			}
		}
	}
}

func TestOutvotedSourceGetsNoQueriesOnDemand(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machines := startMachines(t, 4)
		member := machines[0]
		updateMachines(machines[:1], sourceFaults["ahead"])
		time.Sleep(3 * time.Second)
		member.updateState(func() { member.sampleCount = 0 })
		for range 20 {
			member.keeper.QuerySource()
			member.expectTime(t)
		}
		member.updateState(func() {
			if member.sampleCount > 1 {
				t.Errorf("the source got %d queries, expected at most one poll", member.sampleCount)
			}
		})
	})
}

// If a reply began a freeze check, the checks of two members in an outage would trigger each other without end.
func TestTwoFailingSourcesCauseNoLoopOfFreezeChecks(t *testing.T) {
	for _, memberCount := range []int{4, 7} {
		synctest.Test(t, func(t *testing.T) {
			machines := startMachines(t, memberCount)
			updateMachines(machines[:2], sourceFaults["down"])
			updateMachines(machines[2:], func(member *machine) { member.sampleCount = 0 })
			machines[0].keeper.QuerySource()
			time.Sleep(time.Second)
			updateMachines(machines[2:], func(member *machine) {
				if maxCount := int(time.Second/defaultPollInterval) + 2; member.sampleCount > maxCount {
					t.Errorf("%d members: %d queries at a correct source, expected at most %d", memberCount, member.sampleCount, maxCount)
				}
			})
		})
	}
}

// The check needs the reply of the member in an outage, which needs a check of its own.
func TestFailingSourceBesideAnAbsentMemberDelaysNoCheckOfAPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machines := startMachines(t, 4)
		machines[3].updateState(func() { machines[3].isIsolated = true })
		updateMachines(machines[:1], sourceFaults["down"])
		startedAt := time.Now()
		machines[1].expectTime(t)
		if elapsed := time.Since(startedAt); elapsed > sampleTimeout {
			t.Errorf("the check took %s, expected at most %s", elapsed, sampleTimeout)
		}
	})
}
