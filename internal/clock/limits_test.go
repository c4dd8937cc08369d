package clock

import (
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// The messages that waited during the freeze are lost, so the first poll is the node's first evidence.
func TestStaleTimeEndsOneRoundAfterPoll(t *testing.T) {
	for seed := range uint64(5) {
		s := startGroupWithSources(t, 31, seed, narrowSource)
		frozen := s.hosts[30]
		frozen.isFaulty = true
		frozen.freezeProcess(time.Second)
		frozen.isIgnored = func(int, Message) bool { return true }
		s.expectService(time.Second + time.Microsecond)
		frozen.isIgnored = nil
		if wrongTime, limit := frozen.measureWrongTime(time.Second), 10*time.Millisecond; wrongTime > limit {
			t.Errorf("seed %d: stale answers lasted %s, expected at most %s", seed, wrongTime, limit)
		}
	}
}

func TestReconnectionDoesNotResumeStaleTime(t *testing.T) {
	s := startGroup(t, 4)
	frozen := s.hosts[0]
	frozen.isFaulty, s.sides[frozen.index] = true, 1
	s.updateConnections()
	s.expectService(10 * time.Millisecond)
	frozen.freezeProcess(5 * time.Second)
	s.expectService(5*time.Second + 10*time.Millisecond)
	frozen.isFaulty, s.sides[frozen.index] = false, 0
	s.updateConnections()
	s.expectRecovery(10 * time.Second)
}

func TestDisprovedAnchorDoesNotSupportNextLie(t *testing.T) {
	for seed := range uint64(10) {
		s := startGroupWithSources(t, 4, seed, wideSource)
		first := s.hosts[0]
		first.isFaulty, first.tamper = true, first.lieInReadings(false, time.Second, 0)
		s.expectService(2 * time.Second)
		first.isFaulty, first.tamper = false, nil
		setSources(s.hosts[1:2], preciseLie)
		s.expectService(3 * time.Second)
	}
}

func TestRetractedAnchorDoesNotSupportNextLie(t *testing.T) {
	for seed := range uint64(5) {
		s := startGroupWithSources(t, 4, seed, wideSource)
		for _, host := range s.hosts {
			setSources(s.hosts[host.index:][:1], preciseLie)
			s.expectService(time.Second + s.drawDuration(time.Second))
			setSources(s.hosts, wideSource)
			s.expectService(testMaxRoundAge/3 + 2*testPollInterval)
		}
	}
}

// Each lie overlaps the correct sources, and the next begins just over one poll after its repair.
func TestRepairedSourceRetractsItsLieAtTheNextPoll(t *testing.T) {
	for _, lie := range []sourceState{preciseLie, {offset: 15 * time.Millisecond, claimedError: wideSourceError}} {
		for seed := range uint64(4) {
			s := startGroupWithSources(t, []int{4, 7}[seed%2], seed, wideSource)
			for index := range 3 {
				faultBound := s.roster.GetFaultBound()
				setSources(s.hosts[index*faultBound:][:faultBound], lie)
				s.expectService(time.Second + s.drawDuration(time.Second))
				setSources(s.hosts, wideSource)
				s.expectService(testPollInterval + 50*time.Millisecond)
			}
		}
	}
}

// expectBoundedError runs for duration, and fails if an interval misses true time by more than getLimit returns.
func (s *simulation) expectBoundedError(duration time.Duration, getLimit func() time.Duration) {
	s.t.Helper()
	for range duration / observationPeriod {
		s.runForDuration(observationPeriod)
		for _, host := range s.hosts {
			status, now := host.getStatus(), s.getTrueTime()
			if miss := computeGap(status.Interval, evidence.Interval{Earliest: now, Latest: now}); status.Err == nil && miss > getLimit() {
				s.t.Fatalf("at %s, node %d misses true time by %s, expected at most %s", s.elapsed, host.index, miss, getLimit())
			}
		}
	}
}

// After a correct start, any number of sources that step once and then drift move the time by at most
// a sample's width plus twice the drift bound.
func TestUndetectedLiesAreBounded(t *testing.T) {
	for _, rate := range []float64{0, 100e-6, 250e-6, 390e-6, 450e-6, 1000e-6, -1000e-6} {
		for liarCount := 2; liarCount <= 4; liarCount++ {
			t.Run(fmt.Sprintf("rate %g/%d sources", rate, liarCount), func(t *testing.T) {
				t.Parallel()
				s := startGroupWithSources(t, 4, uint64(liarCount), wideSource)
				startAt := s.elapsed
				setFaulty(s.hosts, true)
				setSources(s.hosts[:liarCount], preciseLie)
				for _, host := range s.hosts[:liarCount] {
					host.getSourceOffset = func() time.Duration {
						return preciseLie.offset + time.Duration(rate*float64(s.elapsed-startAt))
					}
				}
				s.expectBoundedError(5*time.Minute, func() time.Duration {
					return 2*wideSourceError + 2*(s.elapsed-startAt)*testDriftPPM/1e6
				})
			})
		}
	}
}

func TestErrorFromFaultsThatMoveWithinRepairDelayIsBounded(t *testing.T) {
	s := startGroupWithSources(t, 4, 1, wideSource)
	setFaulty(s.hosts, true)
	for step := range 200 {
		setSources(s.hosts, wideSource)
		setSources(s.hosts[step%3:][:1], sourceState{offset: preciseLie.offset << (step / 40), claimedError: preciseLie.claimedError})
		s.expectBoundedError(testPollInterval, func() time.Duration { return 2 * wideSourceError })
	}
	setSources(s.hosts, wideSource)
	s.runForDuration(repairDelay)
	setFaulty(s.hosts, false)
	s.expectService(10 * time.Second)
}
