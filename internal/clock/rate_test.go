package clock

import (
	"fmt"
	"math"
	"testing"
	"time"
)

// startGroupWithRates returns a group with a minute of service, in which the counter of member i runs at 1 + i*rateStep.
func startGroupWithRates(t *testing.T, memberCount int, state sourceState, rateStep float64) *simulation {
	t.Helper()
	s := newSimulation(t, memberCount, 1)
	setSources(s.hosts, state)
	for _, host := range s.hosts {
		host.setRateError(float64(host.index) * rateStep)
	}
	s.startHosts(s.hosts)
	s.expectRecovery(time.Second)
	s.expectService(time.Minute)
	return s
}

func TestSourcesThatDriftAboveBoundAreRefusedUntilRepair(t *testing.T) {
	for _, test := range []struct {
		name                   string
		memberCount            int
		claimedError, duration time.Duration
		rate, rateStep         float64
	}{
		{"one contradiction after another", 4, 5 * time.Millisecond, 90 * time.Second, 500e-6, 30e-6},
		{"contradictions a minute apart", 4, 5 * time.Millisecond, 4 * time.Minute, 400e-6, 50e-6},
		{"7 members", 7, time.Millisecond, time.Minute, -400e-6, 25e-6},
		{"no sample contradicts its predecessors twice", 4, 5 * time.Millisecond, 8 * time.Second, 2400e-6, 0},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			correct := sourceState{claimedError: test.claimedError}
			s := startGroupWithRates(t, test.memberCount, correct, test.rateStep)
			s.expectService(10 * time.Minute)
			setFaulty(s.hosts, true)
			s.slewSources(0, test.rate, 0)
			s.runForDuration(test.duration)
			setSourceOffsets(s.hosts, time.Duration(test.rate*float64(test.duration)))
			setFaulty(s.hosts, false)
			s.expectRefusal(5 * time.Minute)
			for _, host := range s.hosts {
				if host.getStatus().HasBadCounter {
					t.Errorf("HasBadCounter of node %d is true without rounds, expected false", host.index)
				}
			}
			setSources(s.hosts, correct)
			s.expectLastingRecovery(30 * time.Minute)
		})
	}
}

func TestCounterSlightlyOutsideBoundIsNamedUntilRepair(t *testing.T) {
	for _, claimedError := range []time.Duration{testSourceError, 5 * time.Millisecond} {
		for _, rateError := range []float64{-500e-6, 500e-6} {
			t.Run(fmt.Sprintf("error %s/rate %g", claimedError, rateError), func(t *testing.T) {
				t.Parallel()
				s := startGroupWithRates(t, 4, sourceState{claimedError: claimedError}, 0)
				bad := s.hosts[0]
				bad.isFaulty = true
				bad.setRateError(rateError)
				s.expectService(time.Minute)
				for range 300 {
					s.expectService(time.Second)
					bad.expectError(ErrBadCounter)
				}
				s.expectVerdicts(s.hosts[:1])
				bad.setRateError(0)
				bad.isFaulty = false
				s.expectLastingRecovery(90 * time.Second)
				s.expectVerdicts(nil)
			})
		}
	}
}

func TestRateChangeAfterSteadyServiceImitatesNoRepair(t *testing.T) {
	for _, rateChange := range []float64{-10e-6, -40e-6, -150e-6} {
		t.Run(fmt.Sprint(rateChange), func(t *testing.T) {
			t.Parallel()
			s := startGroupWithRates(t, 4, narrowSource, 10e-6)
			s.expectService(5 * time.Minute)
			setSourceOffsets(s.hosts, smallStep)
			s.runForDuration(refusalDelay)
			s.expectRefusal(time.Duration(-float64(smallStep) / rateChange))
			for _, host := range s.hosts {
				host.setRateError(host.rateError + rateChange)
			}
			s.expectRefusal(10 * time.Minute)
		})
	}
}

// The counters' rates vary by 1 ppm with a period of 10 minutes.
func TestRepairDuringOutageCountsOnNearlySteadyCounters(t *testing.T) {
	s := startGroupWithRates(t, 4, narrowSource, 0)
	s.scheduleRepeatedly(time.Second, func() {
		for _, host := range s.hosts {
			host.setRateError(50e-6 + 1e-6*math.Sin(2*math.Pi*float64(s.elapsed)/float64(10*time.Minute)))
		}
	})
	s.expectService(10 * time.Minute)
	setSourceOffsets(s.hosts, smallStep)
	s.runForDuration(refusalDelay)
	invisibleRepairs["outage"](s, s.hosts)
	s.expectLastingRecovery(time.Minute)
}

// The nodes see the same as in the case "no jump" of TestSourcesThatDriftAndStepToTrueTimeCount.
func TestJumpThatUndoesTemporaryRateChangeGivesNoWrongTime(t *testing.T) {
	s := startGroupWithRates(t, 4, narrowSource, 0)
	setRateErrors := func(rateError float64) {
		for _, host := range s.hosts {
			host.setRateError(rateError)
		}
	}
	setRateErrors(-90e-6)
	s.expectService(time.Minute)
	setRateErrors(0)
	setFaulty(s.hosts, true)
	setSourceOffsets(s.hosts, -5400*time.Microsecond)
	expectNoViolation(t, s.findWrongAnswer(30*time.Minute))
}

// runCounterFault gives the counter of h faultyRate for duration, and then repairedRate until its repair is in effect.
func (h *host) runCounterFault(faultyRate float64, duration time.Duration, repairedRate float64) {
	h.isFaulty = true
	h.setRateError(faultyRate)
	h.runForDuration(duration)
	h.setRateError(repairedRate)
	h.runForDuration(testMaxRoundAge + 2*testPollInterval)
	h.isFaulty = false
}

func TestGroupToleratesAnotherFaultAfterCounterRepair(t *testing.T) {
	for name, startFault := range map[string]func(*host){
		"stop":          func(h *host) { h.stopHosts([]*host{h}) },
		"silent source": func(h *host) { h.isSourceSilent = true },
		"jump":          func(h *host) { h.setSourceOffset(time.Second) },
		"counter": func(h *host) {
			h.setRateError(-1500e-6)
			h.runForDuration(9 * time.Second)
		},
	} {
		for _, test := range []struct {
			memberCount              int
			faultyRate, repairedRate float64
			delay, timeout           time.Duration
		}{
			{4, -1500e-6, 0, 15 * time.Second, 3 * time.Second},
			{4, -1500e-6, -170e-6, 2 * time.Minute, 3 * time.Second},
			{7, -1500e-6, 0, 15 * time.Second, 3 * time.Second},
			{4, 500e-6, 0, 0, 3 * time.Second},
			{4, -5000e-6, 0, 0, 3 * time.Second},
		} {
			t.Run(fmt.Sprintf("%s/%+v", name, test), func(t *testing.T) {
				t.Parallel()
				s := startGroupWithRates(t, test.memberCount, sourceState{claimedError: 5 * time.Millisecond}, 0)
				s.hosts[0].runCounterFault(test.faultyRate, time.Minute, test.repairedRate)
				s.runForDuration(test.delay)
				for _, host := range s.hosts[s.roster.GetAgreementSize():] {
					host.isFaulty = true
					startFault(host)
				}
				s.runForDuration(test.timeout)
				s.expectService(time.Minute)
			})
		}
	}
}

// startGroupWithTwoRepairedCounters returns a group in which members 0 and 1 are still on probation.
func startGroupWithTwoRepairedCounters(t *testing.T) *simulation {
	t.Helper()
	s := startGroupWithRates(t, 4, sourceState{claimedError: 5 * time.Millisecond}, 0)
	s.hosts[0].runCounterFault(-500e-6, 2*time.Minute, 0)
	s.hosts[1].runCounterFault(-1100e-6, 20*time.Second, 0)
	return s
}

func TestGroupToleratesAStopAfterTwoCounterRepairs(t *testing.T) {
	s := startGroupWithTwoRepairedCounters(t)
	s.stopHosts(s.hosts[3:])
	s.runForDuration(3 * time.Second)
	s.expectService(time.Minute)
}

// As in TestCommonDriftAboveBoundIsRefused, one contradiction follows another. But the drifts are not simultaneous.
func TestGroupToleratesThreeSuccessiveCounterFaults(t *testing.T) {
	s := startGroupWithTwoRepairedCounters(t)
	s.hosts[2].runCounterFault(-1100e-6, 20*time.Second, 0)
	_, err := s.hosts[3].checkTime()
	expectNoViolation(t, err)
	s.expectLastingRecovery(repairDelay)
}

// The drift has contradicted three members after 45 s, and six after 68 s.
func TestCommonDriftThatEndsBetweenContradictionsIsRefused(t *testing.T) {
	for _, duration := range []time.Duration{45 * time.Second, 50 * time.Second, 55 * time.Second, 68 * time.Second} {
		t.Run(duration.String(), func(t *testing.T) {
			t.Parallel()
			s := startGroupWithRates(t, 7, sourceState{claimedError: 5 * time.Millisecond}, 25e-6)
			setFaulty(s.hosts, true)
			s.slewSources(0, 500e-6, 0)
			s.runForDuration(duration)
			setSourceOffsets(s.hosts, duration/2000)
			s.runForDuration(5 * time.Second)
			setFaulty(s.hosts, false)
			s.runForDuration(20 * time.Minute)
		})
	}
}
