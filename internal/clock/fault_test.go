package clock

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// refusalDelay is the time within which refusal starts after the loss of n-f agreeing sources.
const refusalDelay = testMaxRoundAge + 2*testPollInterval

func setSourceOffsets(hosts []*host, offset time.Duration) {
	for _, host := range hosts {
		host.setSourceOffset(offset)
	}
}

func (h *host) expectError(expected error) {
	h.t.Helper()
	if err := h.getStatus().Err; !errors.Is(err, expected) {
		h.t.Fatalf("at %s, node %d has the error %v, expected %v", h.elapsed, h.index, err, expected)
	}
}

// measureWrongTime runs for duration, and returns for how long the host served an interval that missed true time.
func (h *host) measureWrongTime(duration time.Duration) (wrongTime time.Duration) {
	for range duration / time.Millisecond {
		h.expectService(time.Millisecond)
		if status, now := h.getStatus(), h.getTrueTime(); status.Err == nil &&
			!status.Interval.Overlaps(evidence.Interval{Earliest: now, Latest: now}) {
			wrongTime += time.Millisecond
		}
	}
	return wrongTime
}

// T1: a virtual machine is frozen for 5 s, and none of its counters advance.
func TestFrozenCounter(t *testing.T) {
	for _, hasPeers := range []bool{true, false} {
		t.Run(fmt.Sprintf("hasPeers=%t", hasPeers), func(t *testing.T) {
			var worst time.Duration
			for seed := range uint64(20) {
				s := newSimulation(t, 7, seed)
				s.startHosts(s.hosts)
				s.runForDuration(time.Second + s.drawDuration(time.Second))
				frozen := s.hosts[0]
				frozen.isFaulty = true
				frozen.freezeProcess(5 * time.Second)
				s.expectService(time.Second)
				if !hasPeers {
					s.sides[frozen.index] = 1
					s.updateConnections()
				}
				s.expectService(4 * time.Second)
				worst = max(worst, frozen.measureWrongTime(3*time.Second))
				frozen.isFaulty, s.sides[frozen.index] = false, 0
				s.updateConnections()
				s.expectRecovery(10 * time.Second)
				s.expectService(2 * time.Second)
				s.expectVerdicts(nil)
			}
			t.Logf("stale answers for at most %s", worst)
			if limit := testPollInterval + 100*time.Millisecond; worst > limit {
				t.Errorf("stale answers lasted %s, expected at most %s", worst, limit)
			}
		})
	}
}

func TestDetectedSuspendServesNoStaleTime(t *testing.T) {
	s := startGroup(t, 4)
	host := s.hosts[0]
	host.freezeProcess(5 * time.Second)
	host.node.HandleSuspend(host.counterBase)
	s.expectService(5*time.Second - time.Nanosecond)
	s.runForDuration(time.Nanosecond)
	s.expectRecovery(time.Second)
	s.expectService(5 * time.Second)
	if count := host.getStatus().CounterFaults; count != 0 {
		t.Errorf("CounterFaults is %d, expected 0", count)
	}
}

// T2: one counter runs 4% fast, and then 4% slow. Its source is correct.
func TestCounterOutsideDriftBound(t *testing.T) {
	s := startGroup(t, 7)
	bad := s.hosts[0]
	bad.isFaulty = true
	for _, rateError := range []float64{0.04, -0.04} {
		bad.setRateError(rateError)
		s.expectService(time.Second)
		for range 200 {
			s.expectService(100 * time.Millisecond)
			bad.expectError(ErrBadCounter)
		}
		if verdict := s.hosts[1].getStatus().Sources[0].Verdict; verdict != VerdictBadCounter || !bad.getStatus().HasBadCounter {
			t.Fatalf("verdict is %q, expected %q and HasBadCounter", verdict, VerdictBadCounter)
		}
	}
	bad.setRateError(0)
	bad.isFaulty = false
	s.expectRecovery(10 * time.Second)
	s.expectService(2 * time.Second)
	s.expectVerdicts(nil)
}

// T3: one source, and then f, report 24 hours ahead with a tiny error bound. They are then corrected.
func TestUpToFaultBoundSourcesJump(t *testing.T) {
	s := startGroup(t, 16)
	for _, count := range []int{1, 5, 0} {
		setSourceOffsets(s.hosts, 0)
		setSourceOffsets(s.hosts[:count], 24*time.Hour)
		s.expectService(3 * time.Second)
		s.expectVerdicts(s.hosts[:count])
	}
}

func TestSourcesThatLieFromColdStartAreNamed(t *testing.T) {
	s := newSimulation(t, 16, 1)
	setSourceOffsets(s.hosts[:3], -20*time.Millisecond)
	s.hosts[3].isSourceSilent, s.hosts[4].isSourceSilent = true, true
	s.startHosts(s.hosts)
	s.expectRecovery(time.Second)
	s.expectService(3 * time.Second)
	s.expectVerdicts(s.hosts[:5])
}

func TestMoreThanFaultBoundSourcesFail(t *testing.T) {
	for _, fault := range []struct {
		name  string
		apply func(h *host)
	}{
		{"jump ahead", func(h *host) { h.setSourceOffset(time.Hour) }},
		// The drift allowance covers this jump after 25 s.
		{"jump back 5ms", func(h *host) { h.setSourceOffset(-5 * time.Millisecond) }},
		{"scatter", func(h *host) { h.setSourceOffset(time.Duration(1+h.index) * time.Second) }},
		{"silence", func(h *host) { h.isSourceSilent = true }},
	} {
		for _, count := range []int{6, 11, 16} {
			t.Run(fmt.Sprintf("%s/%d of 16", fault.name, count), func(t *testing.T) {
				t.Parallel()
				s := startGroup(t, 16)
				s.expectService(time.Second)
				for _, host := range s.hosts[:count] {
					fault.apply(host)
				}
				s.runForDuration(refusalDelay)
				s.expectRefusal(time.Minute)
				s.expectVerdicts(s.hosts[:count])
				for _, host := range s.hosts {
					host.setSourceOffset(0)
					host.isSourceSilent = false
				}
				s.expectRecovery(2 * time.Second)
				s.expectService(3 * time.Second)
				s.expectVerdicts(nil)
			})
		}
	}
}

// T4: all sources step back 1,024 weeks, and all nodes restart before the sources return.
func TestRestartDoesNotLegitimizeJumpBackward(t *testing.T) {
	s := startGroup(t, 7)
	for _, host := range s.hosts[:5] {
		host.floor = s.getTrueTime()
	}
	setSourceOffsets(s.hosts, -1024*7*24*time.Hour)
	s.runForDuration(refusalDelay)
	s.expectRefusal(5 * time.Second)
	s.startHosts(s.hosts)
	s.expectRefusal(10 * time.Second)
	s.hosts[0].expectError(ErrBeforeArchive)
	setSourceOffsets(s.hosts, 0)
	s.expectRecovery(2 * time.Second)
	s.expectService(3 * time.Second)
}

// ignore_archived_time could not end these outages, so the refusal must not suggest it.
func TestFewSourcesBehindArchiveDoNotSuggestOverride(t *testing.T) {
	for _, behindCount := range []int{1, 3} {
		s := startGroup(t, 7)
		for _, host := range s.hosts {
			host.floor = s.getTrueTime()
		}
		setSourceOffsets(s.hosts[:3], time.Hour)
		setSourceOffsets(s.hosts[:behindCount], -time.Hour)
		s.runForDuration(refusalDelay)
		s.expectRefusal(5 * time.Second)
		for _, host := range s.hosts {
			host.expectError(ErrNoRound)
		}
	}
}

func TestOnlyNodeWithLaterArchiveRefuses(t *testing.T) {
	s := newSimulation(t, 4, 1)
	s.hosts[0].floor, s.hosts[0].isFaulty = s.getTrueTime().Add(time.Hour), true
	s.startHosts(s.hosts)
	s.expectRecovery(time.Second)
	s.expectService(5 * time.Second)
	s.hosts[0].expectError(ErrBeforeArchive)
	s.hosts[0].floor, s.hosts[0].isFaulty = 0, false
	s.expectRecovery(time.Second)
}

func TestStalledNodeDoesNotAccuseItsSource(t *testing.T) {
	s := startGroup(t, 4)
	stalled := s.hosts[0]
	stalled.isSourceSilent, stalled.pausedUntil = true, s.elapsed+time.Second
	s.runForDuration(time.Second)
	stalled.scheduleCall(0, stalled.node.HandleSourceFailure)
	stalled.forceRound()
	s.runForDuration(20 * time.Millisecond)
	s.expectVerdicts(nil)
}
