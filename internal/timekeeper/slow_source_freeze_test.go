package timekeeper

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

const freezeLength = 5 * time.Second

// findStaleVotes freezes machines, and returns an error if more than f votes after delay then end before the resume.
// A vote's latest is the maximum of trusted time and, if NeedsSample, the result of QuerySource.
func findStaleVotes(machines []*machine, delay time.Duration) error {
	resumedAt := freezeMachines(machines, freezeLength)
	time.Sleep(delay)
	var group sync.WaitGroup
	var staleCount atomic.Int64
	for _, member := range machines {
		group.Go(func() {
			var sourceLatest evidence.Time
			if member.keeper.NeedsSample(member.Read()) {
				sourceLatest = member.keeper.QuerySource()(member.Read())
			}
			if interval, hasTime := member.keeper.GetInterval(); hasTime && max(interval.Latest, sourceLatest) < resumedAt {
				staleCount.Add(1)
			}
		})
	}
	group.Wait()
	if faultBound := machines[0].keeper.config.Roster.GetFaultBound(); staleCount.Load() > int64(faultBound) {
		return fmt.Errorf("%d vote times end before the resume at %s, expected at most %d", staleCount.Load(), resumedAt, faultBound)
	}
	return nil
}

func TestCommonFreezeWithSlowSourcesGivesNoStaleVoteTimes(t *testing.T) {
	for _, sourceDelay := range []time.Duration{2 * sampleTimeout, 4 * sampleTimeout} {
		synctest.Test(t, func(t *testing.T) {
			machines := startMachines(t, 4)
			updateMachines(machines, func(member *machine) { member.sourceDelay = sourceDelay })
			time.Sleep(3 * time.Second)
			if err := findStaleVotes(machines, 0); err != nil {
				t.Errorf("sources %s away: %v", sourceDelay, err)
			}
		})
	}
}

// Depending on the delay, the lost queries are polls or on demand.
func TestCommonFreezeWithLostQueriesGivesNoStaleVoteTimes(t *testing.T) {
	for delay := time.Duration(0); delay < 2*defaultPollInterval; delay += defaultPollInterval / 4 {
		synctest.Test(t, func(t *testing.T) {
			machines := startMachines(t, 4)
			lossCount := 1
			if delay == 0 {
				lossCount = 2
			}
			updateMachines(machines, func(member *machine) { member.lossCount = lossCount })
			if err := findStaleVotes(machines, delay); err != nil {
				t.Errorf("%s after the resume: %v", delay, err)
			}
		})
	}
}

// The polls are 2 s apart, which no vote can await.
func TestCommonFreezeWithRateLimitedSourcesGivesNoStaleVoteTimes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		knownbug.ExpectFailure(t, "K80", findStaleVotes(startMachinesWithPollInterval(t, 4, limitedPollPeriod), 0))
	})
}

// The loss of all queries for 100 ms suspends the queries on demand. Some votes begin during that suspension.
func TestCommonFreezeWithAnOutageOfTheSourcesGivesNoStaleVoteTimes(t *testing.T) {
	for _, outage := range []time.Duration{200 * time.Millisecond, 600 * time.Millisecond, time.Minute} {
		for delay := time.Duration(0); delay < 3*time.Second; delay += delay/2 + sampleTimeout {
			synctest.Test(t, func(t *testing.T) {
				machines := startMachines(t, 4)
				endsAt := time.Now().Add(freezeLength + outage)
				updateMachines(machines, func(member *machine) { member.isQueryLost = func() bool { return time.Now().Before(endsAt) } })
				var earlierVotes sync.WaitGroup
				defer earlierVotes.Wait()
				for _, member := range machines {
					earlierVotes.Go(func() { time.Sleep(freezeLength); member.keeper.QuerySource() })
				}
				if err := findStaleVotes(machines, delay); err != nil {
					t.Errorf("%s after the start of an outage of %s: %v", delay, outage, err)
				}
			})
		}
	}
}

// The outage looks like a ban, and suspends the queries on demand for banHoldTime.
func TestCommonFreezeAfterAnEarlierOutageGivesNoStaleVoteTimes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machines := startMachines(t, 4)
		updateMachines(machines, func(member *machine) { member.sourceDelay = time.Hour })
		var votes sync.WaitGroup
		for _, member := range machines {
			votes.Go(func() { member.keeper.QuerySource() })
		}
		time.Sleep(4 * time.Second)
		updateMachines(machines, func(member *machine) { member.sourceDelay = 0 })
		votes.Wait()
		time.Sleep(10 * time.Second)
		knownbug.ExpectFailure(t, "K80", findStaleVotes(machines, 0))
	})
}

// A single error suspends the queries on demand. With three failed sources, one peer's sample cannot confirm a time.
func TestCommonFreezeWithFailingSourcesGivesNoStaleVoteTimes(t *testing.T) {
	for failedCount := 2; failedCount <= 4; failedCount++ {
		for delay := time.Duration(0); delay < 3*time.Second; delay += delay + sampleTimeout {
			synctest.Test(t, func(t *testing.T) {
				machines := startMachines(t, 4)
				updateMachines(machines[:failedCount], sourceFaults["down"])
				if err := findStaleVotes(machines, delay); err != nil {
					t.Errorf("%d failed sources, %s after the resume: %v", failedCount, delay, err)
				}
			})
		}
	}
}

// The check's interval spans the stale time and the peers' samples, and that width must not be omitted.
func TestPeersRevealAShortCommonFreezeToAMemberWhoseSourceFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		machines := startMachines(t, 4)
		resumedAt := freezeMachines(machines, 20*time.Millisecond)
		updateMachines(machines[:2], sourceFaults["down"])
		arrivedAt := machines[0].Read()
		if latest := machines[0].keeper.QuerySource()(arrivedAt); latest < resumedAt {
			t.Errorf("latest is %s, expected at least %s", latest, resumedAt)
		}
	})
}

// Until a round has shown otherwise, the lead may be a freeze.
func TestSourceThatIsAheadDelaysVotesOnlyUntilItIsOutvoted(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		member := startMachines(t, 4)[0]
		for range 2 {
			member.updateState(func() { member.sourceOffset = time.Hour })
			if latest := member.keeper.QuerySource()(member.Read()); latest < readBubbleTime().Add(time.Hour) {
				t.Errorf("latest is %s at the jump, expected the source's time", latest)
			}
			time.Sleep(member.keeper.config.MaxRoundAge)
			if latest := member.keeper.QuerySource()(member.Read()); latest != 0 {
				t.Errorf("latest is %s after further rounds, expected 0", latest)
			}
			member.updateState(func() { member.sourceOffset = 0 })
			time.Sleep(member.keeper.config.MaxRoundAge)
		}
	})
}
