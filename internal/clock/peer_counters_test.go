package clock

import (
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

func TestSlowRepeatedLiesDoNotAddUp(t *testing.T) {
	for _, wideTime := range []time.Duration{3 * time.Second, 10 * time.Second, 100 * time.Second} {
		t.Run(fmt.Sprint(wideTime), func(t *testing.T) {
			t.Parallel()
			if err := findSumOfRepeatedLies(t, wideTime, 10*time.Second); err != nil {
				t.Error(err)
			}
		})
	}
}

// tellCoveredLie widens the sources for wideTime. One source and f Byzantine members, whose pongs claim
// a freeze, then tell a precise lie for preciseTime. It returns an error if another member believes that.
func (s *simulation) tellCoveredLie(wideTime, preciseTime time.Duration) (violation error) {
	// The readings of a member in holdover would cover the true time after a smaller step.
	faultBound, lieStep := s.roster.GetFaultBound(), s.roster.Limits.MaxReadingWidth*4/5
	setFaulty(s.hosts, true)
	setSources(s.hosts, sourceState{offset: lieStep / 2, claimedError: lieStep/2 + time.Millisecond})
	s.runForDuration(wideTime / 2)
	for _, liar := range s.hosts[:faultBound] {
		liar.freezeProcess(lieStep)
	}
	s.runForDuration(wideTime / 2)
	setSources(s.hosts[faultBound:][:1], sourceState{offset: lieStep, claimedError: time.Millisecond})
	for _, liar := range s.hosts[:faultBound] {
		liar.signPreciseLie(lieStep)
	}
	for end := s.elapsed + preciseTime; s.elapsed < end; s.runForDuration(observationPeriod) {
		for _, host := range s.hosts[faultBound:] {
			view, now := host.node.GetView(), s.getTrueTime()
			if answer, err := view.ComputeAnswer(host.readCounter()); err == nil && answer.Interval.Earliest > now {
				violation = fmt.Errorf("at %s, node %d serves %v, expected it to contain %s", s.elapsed, host.index, answer.Interval, now)
			}
		}
	}
	return violation
}

func TestCoveredLieIsRefusedUntilItsRepair(t *testing.T) {
	for _, memberCount := range []int{4, 7, 31, evidence.MaxSmallGroupSize + 3} {
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			t.Parallel()
			s := startGroupWithSources(t, memberCount, 1, narrowSource)
			repairDelay := s.maxRoundAge + 2*s.pollInterval
			s.runForDuration(4 * repairDelay)
			if err := s.tellCoveredLie(4*repairDelay, 4*repairDelay); err != nil {
				t.Fatal(err)
			}
			setSources(s.hosts, narrowSource)
			for _, host := range s.hosts {
				host.tamper = nil
			}
			s.runForDuration(repairDelay)
			setFaulty(s.hosts, false)
			s.expectRecovery(2 * repairDelay)
			s.expectService(5 * time.Second)
		})
	}
}

// startGroupWithRoundTrip returns a group whose comparison of counters has run for some periods.
func startGroupWithRoundTrip(t *testing.T, memberCount int, seed uint64, roundTrip time.Duration) *simulation {
	t.Helper()
	s := startGroupWithSources(t, memberCount, seed, narrowSource)
	for _, host := range s.hosts {
		host.extraDelay = roundTrip / 4
	}
	s.runForDuration(4 * repairDelay)
	return s
}

// Each round trip leaves room for freezes in turn, and their sum for the lie. No measurement shows one.
func TestCoveredLieIsRefusedOnSlowLinks(t *testing.T) {
	for _, memberCount := range []int{4, 7} {
		for _, wideTime := range []time.Duration{30 * time.Second, 200 * time.Second} {
			if err := startGroupWithRoundTrip(t, memberCount, 1, 40*time.Millisecond).tellCoveredLie(wideTime, 10*time.Second); err != nil {
				t.Errorf("%d members, sources wide for %s: %v", memberCount, wideTime, err)
			}
		}
	}
}

// Without measurements, the comparison of counters starts anew.
func TestCoveredLieIsRefusedAfterAPartition(t *testing.T) {
	s := startGroupWithSources(t, 4, 1, narrowSource)
	s.runForDuration(4 * repairDelay)
	s.scheduleEvent(repairDelay, func() { s.sides = []int{0, 1, 2, 3}; s.updateConnections() })
	s.scheduleEvent(3*repairDelay, func() { clear(s.sides); s.updateConnections() })
	knownbug.ExpectFailure(t, "K2", s.tellCoveredLie(30*time.Second, 10*time.Second))
}

// At the end all counters are in step again, and each has the error that a covered lie would claim.
func TestFreezesInTurnUnderWideSourcesCauseNoLastingRefusal(t *testing.T) {
	for seed := range uint64(8) {
		runFreezesInTurn(startGroupWithSources(t, []int{4, 7}[seed%2], seed, narrowSource), time.Millisecond)
	}
}

// All members then poll their precise sources before a round has told them of the first.
func TestFreezesInTurnAreNoCommonJumpOfSourcesThatNarrowAtOnce(t *testing.T) {
	for _, seed := range []uint64{104, 130, 144, 182, 212, 272, 358, 360} {
		s := startGroupWithSources(t, 4, seed, narrowSource)
		for _, host := range s.hosts {
			host.extraDelay = 10 * time.Millisecond
		}
		runFreezesInTurn(s, 20*time.Millisecond)
	}
}

// No pong shows a step below the round trip, so the sources seem to jump together when they narrow.
func TestShortFreezesInTurnOnSlowLinksCauseNoLastingRefusal(t *testing.T) {
	const length = 30 * time.Millisecond
	s := startGroupWithRoundTrip(t, 4, 0, 40*time.Millisecond)
	setSources(s.hosts, sourceState{offset: -200 * time.Millisecond, claimedError: 220 * time.Millisecond})
	setFaulty(s.hosts, true)
	s.runForDuration(repairDelay)
	for index := range 8 * len(s.hosts) {
		s.hosts[index%len(s.hosts)].freezeProcess(length)
		s.runForDuration(length + 3*time.Second)
	}
	setSources(s.hosts, narrowSource)
	s.runForDuration(2 * repairDelay)
	setFaulty(s.hosts, false)
	var violation error
	if lastRefusal := s.measureLastRefusal(time.Minute); lastRefusal > repairDelay {
		violation = fmt.Errorf("the last refusal is after %s, expected at most %s", lastRefusal, repairDelay)
	}
	knownbug.ExpectFailure(t, "F855", violation)
}

// runFreezesInTurn uses sources that cover the freeze with errorMargin to spare.
func runFreezesInTurn(s *simulation, errorMargin time.Duration) {
	s.t.Helper()
	const length = 400 * time.Millisecond
	s.runForDuration(4 * repairDelay)
	setSources(s.hosts, sourceState{offset: -length / 2, claimedError: length/2 + errorMargin})
	setFaulty(s.hosts, true)
	s.runForDuration(repairDelay)
	for _, host := range s.hosts {
		host.freezeProcess(length)
		s.runForDuration(length + repairDelay)
	}
	setSources(s.hosts, narrowSource)
	s.runForDuration(2 * repairDelay)
	setFaulty(s.hosts, false)
	s.expectRecovery(repairDelay)
}
