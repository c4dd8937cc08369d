package timekeeper

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// measureLongestWait returns how long a vote waits for its sample if the source loses all queries for burstLength.
// It tries each phase of the polls, and calls just after the start of the burst.
func measureLongestWait(t *testing.T, burstLength time.Duration) (longest time.Duration) {
	t.Helper()
	for phase := time.Duration(0); phase < defaultPollInterval; phase += sampleTimeout {
		synctest.Test(t, func(t *testing.T) {
			member, lostCount := startMachines(t, 4)[0], 0
			time.Sleep(phase)
			endsAt := time.Now().Add(burstLength)
			member.updateState(func() {
				member.isQueryLost = func() (isLost bool) {
					if isLost = time.Now().Before(endsAt); isLost {
						lostCount++
					}
					return isLost
				}
			})
			time.Sleep(min(sampleTimeout, burstLength/2))
			calledAt := time.Now()
			member.keeper.QuerySource()
			longest = max(longest, time.Since(calledAt))
			member.updateState(func() {
				if lostCount == 0 {
					t.Errorf("no query is lost in phase %s, expected at least one", phase)
				}
			})
		})
	}
	return longest
}

// While f members are down, each publish waits for that vote.
func TestBurstOfLostQueriesHoldsAVoteNoLongerThanItLasts(t *testing.T) {
	const shortBurst, longBurst = sampleTimeoutStep, 150 * time.Millisecond
	if wait := measureLongestWait(t, shortBurst); wait > shortBurst+sampleTimeout {
		t.Fatalf("a burst of %s holds a vote for %s, expected at most %s", shortBurst, wait, shortBurst+sampleTimeout)
	}
	var violation error
	if wait := measureLongestWait(t, longBurst); wait > longBurst+sampleTimeout {
		violation = fmt.Errorf("a burst of %s holds a vote for %s, expected at most %s", longBurst, wait, longBurst+sampleTimeout)
	}
	knownbug.ExpectFailure(t, "F606", violation)
}
