package clock

import (
	"fmt"
	"testing"
	"time"
)

// runFreeze freezes hosts and their counters for duration, and runs until their repair is in effect.
func (s *simulation) runFreeze(hosts []*host, duration time.Duration) {
	setFaulty(hosts, true)
	for _, host := range hosts {
		host.freezeProcess(duration)
	}
	s.runForDuration(duration + refusalDelay)
	setFaulty(hosts, false)
}

// startGroupWithWideSources returns a group of 4 in which sources 1 and 2 claim claimedError, and the others are narrow.
func startGroupWithWideSources(t *testing.T, claimedError time.Duration) *simulation {
	t.Helper()
	s := startGroupWithRates(t, 4, narrowSource, 10e-6)
	setSources(s.hosts[1:3], sourceState{claimedError: claimedError})
	s.expectService(10 * time.Second)
	return s
}

func expectNoViolation(t *testing.T, violation error) {
	t.Helper()
	if violation != nil {
		t.Fatal(violation)
	}
}

// runCommonDriftUntilRefusal marks all hosts faulty, starts a lasting drift of their sources, and runs until none has served for 10 s.
func (s *simulation) runCommonDriftUntilRefusal() {
	setFaulty(s.hosts, true)
	s.slewSources(0, 500e-6, 0)
	for servedAt := s.elapsed; s.elapsed < min(servedAt+10*time.Second, 10*time.Minute); s.runForDuration(time.Second) {
		for _, host := range s.hosts {
			if host.getStatus().Err == nil {
				servedAt = s.elapsed
			}
		}
	}
}

func TestLastingCommonDriftStaysRefused(t *testing.T) {
	for _, rateErrors := range [][]float64{{-50e-6, 0, 100e-6, 150e-6}, {-10e-6, 0, 110e-6, 180e-6}} {
		t.Run(fmt.Sprint(rateErrors), func(t *testing.T) {
			t.Parallel()
			s := startGroupWithRates(t, 4, sourceState{claimedError: 25 * time.Millisecond}, 0)
			for _, host := range s.hosts {
				host.setRateError(rateErrors[host.index])
			}
			s.runCommonDriftUntilRefusal()
			setFaulty(s.hosts, false)
			s.expectRefusal(10 * time.Minute)
		})
	}
}

// The drift stops before it contradicts any member for the second time.
func TestCommonDriftThatStopsAfterLastContradictionStaysRefused(t *testing.T) {
	for seed := range uint64(8) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			s := startGroupWithSources(t, 7, seed, sourceState{claimedError: 5 * time.Millisecond})
			for index, rateError := range []float64{0, 10e-6, 20e-6, 60e-6, 65e-6, 80e-6, 90e-6} {
				s.hosts[index].setRateError(rateError)
			}
			s.runForDuration(30 * time.Second)
			setFaulty(s.hosts, true)
			s.slewSources(0, 500e-6, 0)
			s.runForDuration(64 * time.Second)
			setSourceOffsets(s.hosts, 32*time.Millisecond)
			setFaulty(s.hosts, false)
			s.expectRefusal(3 * time.Minute)
		})
	}
}

func TestGroupResumesAfterFreezeOfNeededMembers(t *testing.T) {
	for _, test := range []struct{ memberCount, stoppedCount, frozenCount int }{{4, 1, 1}, {4, 0, 2}, {7, 2, 2}, {7, 0, 4}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			s := startGroupWithRates(t, test.memberCount, narrowSource, 10e-6)
			s.stopHosts(s.hosts[test.memberCount-test.stoppedCount:])
			for firstIndex := range 2 {
				s.runFreeze(s.hosts[firstIndex:][:test.frozenCount], 2*time.Second)
				s.expectRecovery(5 * time.Second)
				s.expectService(10 * time.Second)
				s.expectVerdicts(nil)
			}
		})
	}
}

func TestGroupResumesAfterRateFaultOfNeededMember(t *testing.T) {
	for _, rateError := range []float64{-1500e-6, -400e-6, 400e-6} {
		t.Run(fmt.Sprint(rateError), func(t *testing.T) {
			t.Parallel()
			s := startGroupWithRates(t, 4, narrowSource, 10e-6)
			s.stopHosts(s.hosts[3:])
			s.hosts[0].runCounterFault(rateError, time.Minute, 0)
			s.runForDuration(10 * time.Second)
			s.expectService(time.Minute)
			s.expectVerdicts(nil)
		})
	}
}

func TestGroupToleratesAStopAndCounterErrorWithinRoundWidth(t *testing.T) {
	for name, widenRounds := range map[string]func(*simulation){
		"distant members": func(s *simulation) {
			for _, host := range s.hosts {
				host.extraDelay = 10 * time.Millisecond
			}
		},
		"wide sources": func(s *simulation) { setSources(s.hosts[1:], sourceState{claimedError: 20 * time.Millisecond}) },
	} {
		for _, stopsFirst := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s/stopsFirst=%t", name, stopsFirst), func(t *testing.T) {
				t.Parallel()
				s := startGroupWithRates(t, 4, narrowSource, 10e-6)
				widenRounds(s)
				if stopsFirst {
					s.stopHosts(s.hosts[3:])
				}
				s.runForDuration(3 * time.Minute)
				s.runFreeze(s.hosts[:1], 30*time.Millisecond)
				s.runForDuration(10 * time.Second)
				s.stopHosts(s.hosts[3:])
				s.runForDuration(3 * time.Second)
				s.expectService(10 * time.Second)
			})
		}
	}
}

func TestRepairOnSlowerPathCountsWithWideReadings(t *testing.T) {
	s := startGroupWithWideSources(t, 5*time.Millisecond)
	s.stopHosts(s.hosts[3:])
	s.runForDuration(time.Minute)
	s.hosts[0].setSourceOffset(12 * time.Millisecond)
	s.runForDuration(refusalDelay)
	s.expectRefusal(90 * time.Second)
	s.hosts[0].slowDownPath(0, 15*time.Millisecond, 15*time.Millisecond)
	s.runForDuration(minTooWideSamples*testPollInterval + 3*time.Second)
	s.expectService(10 * time.Second)
}

// Sources 0 and 3 jump by less than the bounds of the other two. The simulation fails at any wrong answer.
func TestJumpedSourcesGiveNoWrongTime(t *testing.T) {
	for name, setIsolated := range map[string]func(*simulation, bool){
		"connected": func(*simulation, bool) {},
		"partition": func(s *simulation, isIsolated bool) {
			if s.sides[3] = 0; isIsolated {
				s.sides[3] = 1
			}
			s.updateConnections()
		},
		"each sees only its own rounds": func(s *simulation, isIsolated bool) {
			for _, index := range []int{0, 3} {
				s.hosts[index].isIgnored = func(peer int, message Message) bool {
					_, isOpen := message.(*OpenMessage)
					return isIsolated && (isOpen || peer == 3-index)
				}
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startGroupWithWideSources(t, 20*time.Millisecond)
			setSourceOffsets([]*host{s.hosts[0], s.hosts[3]}, 10*time.Millisecond)
			s.runForDuration(refusalDelay)
			for range 3 {
				setIsolated(s, true)
				s.runForDuration(2 * time.Minute)
				setIsolated(s, false)
				s.runForDuration(2 * refusalDelay)
				s.expectRefusal(10 * time.Second)
			}
		})
	}
}

// After the common jump, the wide readings 1 and 2 overlap both source 0 and their own references.
func TestWideWitnessesAdmitNoJumpedSource(t *testing.T) {
	for _, offset := range []time.Duration{25 * time.Millisecond, 30 * time.Millisecond, -30 * time.Millisecond} {
		t.Run(offset.String(), func(t *testing.T) {
			t.Parallel()
			s := startGroupWithWideSources(t, 20*time.Millisecond)
			s.stopHosts(s.hosts[3:])
			s.runForDuration(3 * time.Minute)
			setSourceOffsets(s.hosts[:3], offset)
			s.runForDuration(refusalDelay)
			s.expectRefusal(40 * time.Second)
		})
	}
}

// Member 3 signs a constant offset, so it is a witness. The correct source 1 is wide enough to overlap it.
func TestFaultyWitnessAndWideWitnessAdmitNoJumpedSource(t *testing.T) {
	const offset = 30 * time.Millisecond
	s := startGroupWithRates(t, 4, narrowSource, 10e-6)
	setSources(s.hosts[1:2], sourceState{claimedError: 40 * time.Millisecond})
	liar := s.hosts[3]
	liar.setSourceOffset(offset)
	liar.isFaulty, liar.tamper = true, liar.lieInReadings(false, offset, 2*time.Millisecond)
	s.expectService(10 * time.Second)
	s.hosts[0].setSourceOffset(offset)
	s.runForDuration(refusalDelay)
	s.expectRefusal(40 * time.Second)
}

func TestRestartedMembersAreNoWitnesses(t *testing.T) {
	for _, offset := range []time.Duration{2 * time.Second, -100 * time.Millisecond} {
		s := startGroupWithRates(t, 4, narrowSource, 10e-6)
		s.stopHosts(s.hosts[3:])
		setSourceOffsets(s.hosts, offset)
		s.startHosts(s.hosts[1:3])
		s.runForDuration(refusalDelay)
		s.expectRefusal(2 * time.Minute)
	}
}

func TestGroupToleratesAStopAndCounterErrorNearSourceWidth(t *testing.T) {
	s := startGroupWithRates(t, 4, sourceState{claimedError: 5 * time.Millisecond}, 0)
	s.stopHosts(s.hosts[3:])
	s.hosts[0].runCounterFault(-500e-6, 45*time.Second, 0)
	s.runForDuration(time.Minute)
	s.expectService(10 * time.Second)
	s.startHosts(s.hosts[:1])
	s.expectRecovery(2 * time.Second)
}

func TestGroupToleratesASilentMemberAndSmallCounterError(t *testing.T) {
	s := startGroupWithWideSources(t, 20*time.Millisecond)
	silent := s.hosts[3]
	silent.isFaulty, silent.tamper = true, func(int, Message) (Message, time.Duration) { return nil, 0 }
	s.runForDuration(3 * time.Minute)
	s.runFreeze(s.hosts[:1], 30*time.Millisecond)
	s.runForDuration(10 * time.Second)
	s.expectService(10 * time.Second)
}

func TestGroupResumesAfterSuccessiveFreezesOfNeededMembers(t *testing.T) {
	s := startGroupWithRates(t, 4, narrowSource, 10e-6)
	for _, host := range s.hosts {
		host.extraDelay = 10 * time.Millisecond
	}
	s.stopHosts(s.hosts[3:])
	for _, index := range []int{1, 0} {
		s.runForDuration(8 * time.Second)
		s.runFreeze(s.hosts[index:][:1], 2*time.Second)
	}
	s.runForDuration(5 * time.Minute)
	s.expectService(10 * time.Second)
	s.startHosts(s.hosts[:1])
	s.expectRecovery(time.Minute)
}

// startGroupWithRefusedDrift returns a group in which a lasting common drift has stopped the rounds.
func startGroupWithRefusedDrift(t *testing.T) *simulation {
	t.Helper()
	s := startGroupWithRates(t, 4, sourceState{claimedError: 6 * time.Millisecond}, 0)
	for index, rateError := range []float64{0, 180e-6, -50e-6, 100e-6} {
		s.hosts[index].setRateError(rateError)
	}
	s.runCommonDriftUntilRefusal()
	return s
}

func TestRefusedCommonDriftStaysRefusedWithoutContradictedMember(t *testing.T) {
	for name, startFault := range map[string]func(*host){
		"stop":          func(h *host) { h.stopHosts([]*host{h}) },
		"silent source": func(h *host) { h.isSourceSilent = true },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startGroupWithRefusedDrift(t)
			startFault(s.hosts[3])
			setFaulty(s.hosts, false)
			s.expectRefusal(5 * time.Minute)
		})
	}
}

func TestRefusedCommonDriftStaysRefusedAfterRestart(t *testing.T) {
	s := startGroupWithRefusedDrift(t)
	s.startHosts(s.hosts[2:3])
	setFaulty(s.hosts, false)
	s.expectRefusal(time.Minute)
}

// runTemporaryStep adds step to the offset of each source of hosts for 1 s.
func (s *simulation) runTemporaryStep(hosts []*host, step time.Duration) {
	endAt := s.elapsed + time.Second
	for _, host := range hosts {
		getOffset := host.getSourceOffset
		host.getSourceOffset = func() time.Duration {
			if s.elapsed < endAt {
				return getOffset() + step
			}
			return getOffset()
		}
	}
	s.runForDuration(time.Second)
}

func TestRefusedCommonDriftStaysRefusedAfterStepBack(t *testing.T) {
	for index := range 4 {
		t.Run(fmt.Sprint(index), func(t *testing.T) {
			t.Parallel()
			s := startGroupWithRefusedDrift(t)
			setFaulty(s.hosts, false)
			s.runTemporaryStep(s.hosts[index:][:1], -time.Second)
			s.expectRefusal(time.Minute)
		})
	}
}

// The step back only undoes a step in the direction of the drift.
func TestRefusedCommonDriftStaysRefusedAfterStepAheadAndBack(t *testing.T) {
	s := startGroupWithRefusedDrift(t)
	s.runTemporaryStep(s.hosts[2:3], time.Second)
	setFaulty(s.hosts, false)
	s.expectRefusal(time.Minute)
}

// Members 0 to 2 are in holdover at the step.
func TestCounterReportEndsAfterTemporaryStep(t *testing.T) {
	for _, step := range []time.Duration{-time.Second, time.Second} {
		t.Run(step.String(), func(t *testing.T) {
			t.Parallel()
			s := startGroupWithTwoRepairedCounters(t)
			s.hosts[2].runCounterFault(-1100e-6, 20*time.Second, 0)
			s.runTemporaryStep(s.hosts[:1], step)
			s.expectLastingRecovery(repairDelay)
		})
	}
}

func TestJumpAfterEndedCounterReportIsBlamedOnTheSource(t *testing.T) {
	s := startGroupWithTwoRepairedCounters(t)
	s.runForDuration(5 * time.Minute)
	s.hosts[0].setSourceOffset(time.Second)
	s.expectService(10 * time.Second)
	if verdict := s.hosts[3].getStatus().Sources[0].Verdict; verdict != VerdictSuspect {
		t.Errorf("the verdict on member 0 is %v, expected %v", verdict, VerdictSuspect)
	}
}

func TestGroupToleratesAWrongSourceAfterTwoCounterRepairs(t *testing.T) {
	s := startGroupWithRates(t, 4, sourceState{claimedError: 6 * time.Millisecond}, 0)
	s.runForDuration(5 * time.Second)
	s.runFreeze(s.hosts[:1], time.Second)
	s.runForDuration(3 * time.Second)
	s.hosts[1].runCounterFault(-5000e-6, 4*time.Second, 0)
	faulty := s.hosts[3]
	faulty.isFaulty, faulty.isSourceSilent = true, true
	s.runForDuration(3 * time.Second)
	faulty.isSourceSilent = false
	faulty.setSourceOffset(time.Second)
	s.expectLastingRecovery(time.Minute)
}

func TestRefusedCommonDriftStaysRefusedAfterLeapSecond(t *testing.T) {
	const leadTime = 2 * time.Minute
	for _, direction := range []float64{1, -1} {
		for _, leapStep := range []time.Duration{-time.Second, 0, time.Second} {
			t.Run(fmt.Sprintf("direction %g/step %s", direction, leapStep), func(t *testing.T) {
				t.Parallel()
				s := newSimulation(t, 4, 1)
				s.leapAt, s.leapStep = parseTime("2031-07-01T00:00:00Z"), leapStep
				s.start = s.leapAt.Add(-leadTime)
				setSources(s.hosts, sourceState{claimedError: 6 * time.Millisecond})
				for index, host := range s.hosts {
					host.announcesLeap = true
					host.setRateError(direction * []float64{0, 180e-6, -50e-6, 100e-6}[index])
				}
				s.startHosts(s.hosts)
				s.runForDuration(leadTime - 69*time.Second)
				setFaulty(s.hosts, true)
				s.slewSources(0, direction*500e-6, 0)
				s.runForDuration(65 * time.Second)
				setFaulty(s.hosts, false)
				s.expectRefusal(time.Minute)
			})
		}
	}
}

// The wide reading overlaps both the reference of member 3 and the drifted time.
func TestRefusedCommonDriftStaysRefusedAfterWideReading(t *testing.T) {
	s := startGroupWithRefusedDrift(t)
	s.hosts[3].claimedError = 30 * time.Millisecond
	setFaulty(s.hosts, false)
	s.expectRefusal(time.Minute)
}

// The step exceeds the width of a sample, but not that of a reading, which includes the delay of the links.
func TestRefusedCommonDriftStaysRefusedAfterSmallStepBack(t *testing.T) {
	s := startGroupWithRefusedDrift(t)
	s.minDelay = 5 * time.Millisecond
	if err := s.findWrongAnswer(3 * time.Second); err != nil {
		t.Fatal(err)
	}
	s.runTemporaryStep(s.hosts[2:3], -20*time.Millisecond)
	setFaulty(s.hosts, false)
	s.expectRefusal(time.Minute)
}

// Members 1 and 2 each need f+1 counted readings that agree with their sources, and no witness agrees.
func TestGroupToleratesAWrongSourceAfterThreeCounterRepairs(t *testing.T) {
	s := startGroupWithTwoRepairedCounters(t)
	s.hosts[2].runCounterFault(-1100e-6, 20*time.Second, 0)
	s.hosts[3].setSourceOffset(time.Second)
	s.runForDuration(10 * time.Minute)
	s.expectService(10 * time.Second)
	s.hosts[3].setSourceOffset(0)
	s.expectLastingRecovery(repairDelay)
}
