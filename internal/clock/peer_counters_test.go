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

// Each round trip leaves room for freezes in turn, and their sum for the lie.
func TestCoveredLieIsRefusedOnSlowLinks(t *testing.T) {
	s := startGroupWithSources(t, 4, 1, narrowSource)
	for _, host := range s.hosts {
		host.extraDelay = 10 * time.Millisecond
	}
	s.runForDuration(4 * repairDelay)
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
