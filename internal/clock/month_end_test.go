package clock

import (
	"fmt"
	"testing"
	"time"
)

// startGroupBeforeMonthEnd returns a group of 4 that serves time. It stops at leadTime before midnight.
func startGroupBeforeMonthEnd(t *testing.T, leadTime, leapStep time.Duration) *simulation {
	t.Helper()
	s := newShortNoticeSimulation(t, leadTime+2*time.Second, leapStep)
	s.startHosts(s.hosts)
	s.expectRecovery(time.Second)
	s.expectService(2*time.Second - s.elapsed)
	return s
}

// No round rules out a leap second, because the sources have jumped.
func TestMonthEndLegitimizesNoDetectedJump(t *testing.T) {
	const leadTime, millisecond = 40 * time.Second, time.Millisecond
	for _, leapStep := range []time.Duration{-time.Second, 0, time.Second} {
		for _, test := range []struct {
			offset, step, stepDelay time.Duration
		}{
			{900 * millisecond, -2 * millisecond, 5 * time.Second},
			{-900 * millisecond, 2 * millisecond, 5 * time.Second},
			{900 * millisecond, 2 * millisecond, 10 * time.Minute},
			{smallStep, smallStep, 5 * time.Second},
			{-smallStep, -smallStep, 5 * time.Second},
			{time.Second, 0, 0},
			{-time.Second, 0, 0},
		} {
			t.Run(fmt.Sprintf("leap %s/offset %s/step %s", leapStep, test.offset, test.step), func(t *testing.T) {
				t.Parallel()
				s := startGroupBeforeMonthEnd(t, leadTime, leapStep)
				setSourceOffsets(s.hosts, test.offset)
				s.runForDuration(refusalDelay)
				s.expectRefusal(leadTime + test.stepDelay)
				setSourceOffsets(s.hosts, test.offset+test.step)
				s.expectRefusal(20 * time.Second)
				setSourceOffsets(s.hosts, 0)
				s.expectRecovery(2 * time.Second)
				s.expectService(3 * time.Second)
			})
		}
	}
}

// slewSources gives all sources the error offset, which then changes by rate from delay on.
func (s *simulation) slewSources(offset time.Duration, rate float64, delay time.Duration) {
	startAt := s.elapsed + delay
	for _, host := range s.hosts {
		host.getSourceOffset = func() time.Duration { return offset + time.Duration(rate*float64(max(s.elapsed-startAt, 0))) }
	}
}

func TestSlewThroughWholeSecondAfterMonthEndIsRefused(t *testing.T) {
	for _, test := range []struct {
		offset, delay time.Duration
		rate          float64
	}{
		{0, 0, 0.02}, {0, 0, -0.02},
		{1500 * time.Millisecond, 45 * time.Second, -0.02}, {-1500 * time.Millisecond, 45 * time.Second, 0.02},
		{950 * time.Millisecond, 45 * time.Second, 0.002},
	} {
		t.Run(fmt.Sprintf("offset %s/rate %g", test.offset, test.rate), func(t *testing.T) {
			t.Parallel()
			s := startGroupBeforeMonthEnd(t, 40*time.Second, 0)
			setFaulty(s.hosts, true)
			s.slewSources(test.offset, test.rate, test.delay)
			s.runForDuration(5 * time.Second)
			setFaulty(s.hosts, false)
			s.expectRefusal(90 * time.Second)
			setSourceOffsets(s.hosts, 0)
			s.expectRecovery(2 * time.Second)
			s.expectService(3 * time.Second)
		})
	}
}

// The sources have jumped, and do not announce the leap second. They apply it or miss it, and are then repaired by a step.
func TestRepairAfterUnannouncedLeapSecondCounts(t *testing.T) {
	const offset = 300 * time.Millisecond
	for _, leapStep := range []time.Duration{-time.Second, time.Second} {
		for _, missedStep := range []time.Duration{0, leapStep} {
			s := startGroupBeforeMonthEnd(t, 2*time.Minute, leapStep)
			setSourceOffsets(s.hosts, offset)
			s.runForDuration(90 * time.Second)
			for _, host := range s.hosts {
				host.announcesLeap = false
				host.getSourceOffset = func() time.Duration {
					if s.getTrueTime() == s.start.Add(s.elapsed) {
						return offset
					}
					return offset - missedStep
				}
			}
			s.expectRefusal(40 * time.Second)
			setSourceOffsets(s.hosts, 0)
			s.expectRecovery(2 * time.Second)
		}
	}
}

// The sources are silent while a leap second would be announced, so the nodes cannot exclude one.
func TestSlewThroughWholeSecondAfterSilentMonthEndIsRefused(t *testing.T) {
	s := startGroupBeforeMonthEnd(t, time.Minute, 0)
	setFaulty(s.hosts, true)
	s.slewSources(500*time.Millisecond, 0.02, 65*time.Second)
	for _, host := range s.hosts {
		host.isSourceSilent = true
		s.scheduleEvent(65*time.Second, func() { host.isSourceSilent = false })
	}
	s.runForDuration(65 * time.Second)
	if err := s.findWrongAnswer(40 * time.Second); err != nil {
		t.Fatal(err)
	}
	setSourceOffsets(s.hosts, 0)
	s.expectRecovery(2 * time.Second)
}

// findWrongAnswer runs for at most duration, and returns an error for the first answer of node 0 that misses the true time.
func (s *simulation) findWrongAnswer(duration time.Duration) error {
	for end := s.elapsed + duration; s.elapsed < end; s.runForDuration(50 * time.Millisecond) {
		view, now := s.hosts[0].node.GetView(), s.getTrueTime()
		answer, err := view.ComputeAnswer(s.hosts[0].readCounter())
		if err == nil && (now < answer.Interval.Earliest || now > answer.Interval.Latest) {
			return fmt.Errorf("node 0 serves %v, expected it to contain %s", answer.Interval, now)
		}
	}
	return nil
}

// The test ends long before the month does. The slew enters the drift allowance before it reaches the true time.
func TestSlewIntoDriftAllowanceIsRefused(t *testing.T) {
	s := startGroupBeforeMonthEnd(t, time.Hour, 0)
	setFaulty(s.hosts, true)
	for _, host := range s.hosts {
		// A counter at the limit of the drift bound leaves no allowance on one side.
		host.setRateError(0)
	}
	s.slewSources(1500*time.Millisecond, -0.02, 45*time.Second)
	s.runForDuration(5 * time.Second)
	if err := s.findWrongAnswer(115 * time.Second); err != nil {
		t.Fatal(err)
	}
}

func TestJumpDuringPartitionAtMonthEndIsRefused(t *testing.T) {
	s := startGroupBeforeMonthEnd(t, 40*time.Second, 0)
	copy(s.sides, []int{0, 0, 1, 1})
	s.updateConnections()
	s.runForDuration(45 * time.Second)
	setSourceOffsets(s.hosts, 300*time.Millisecond)
	clear(s.sides)
	s.runForDuration(testPollInterval)
	s.updateConnections()
	s.expectRefusal(10 * time.Second)
	setSourceOffsets(s.hosts, 0)
	s.expectRecovery(2 * time.Second)
}

func TestSourcesThatAreCorrectAfterLeapSecondCount(t *testing.T) {
	const leadTime = 20 * time.Second
	// Each fault gives the offset from the time that remains until the leap second.
	faults := map[string]func(remaining, leapStep time.Duration) time.Duration{
		"early leap": func(_, leapStep time.Duration) time.Duration { return leapStep },
		"smear": func(remaining, leapStep time.Duration) time.Duration {
			return time.Duration(float64(leapStep) * (1 - float64(remaining)/float64(leadTime)))
		},
	}
	for _, offset := range []time.Duration{time.Hour, -time.Hour, 900 * time.Millisecond, time.Second, smallStep, -smallStep} {
		faults["jump of "+offset.String()] = func(_, _ time.Duration) time.Duration { return offset }
	}
	for name, getOffset := range faults {
		for _, leapStep := range []time.Duration{-time.Second, time.Second} {
			for _, silence := range []time.Duration{0, time.Minute} {
				t.Run(fmt.Sprintf("%s/leap %s/silence %s", name, leapStep, silence), func(t *testing.T) {
					t.Parallel()
					s := startGroupBeforeMonthEnd(t, leadTime, leapStep)
					leapAt := s.elapsed + leadTime - max(leapStep, 0)
					for _, host := range s.hosts {
						host.isFaulty, host.getSourceOffset = true, func() time.Duration {
							if s.elapsed >= leapAt {
								return 0
							}
							return getOffset(leapAt-s.elapsed, leapStep)
						}
					}
					s.runForDuration(leadTime - 5*time.Second)
					setFaulty(s.hosts, false)
					for _, host := range s.hosts {
						host.isSourceSilent = silence > 0
						s.scheduleEvent(silence, func() { host.isSourceSilent = false })
					}
					s.runForDuration(max(silence, 5*time.Second))
					s.expectRecovery(15 * time.Second)
					s.runForDuration(repairDelay)
					s.expectService(3 * time.Second)
					s.expectVerdicts(nil)
				})
			}
		}
	}
}

// A source that is 1 s ahead after an inserted second looks like one that has deleted a second early.
func TestLeapSecondInOtherDirectionIsNoRepair(t *testing.T) {
	for _, leapStep := range []time.Duration{-time.Second, time.Second} {
		s := startGroupBeforeMonthEnd(t, 20*time.Second, leapStep)
		for _, host := range s.hosts {
			host.getSourceOffset = func() time.Duration { return time.Duration(s.start.Add(s.elapsed)-s.getTrueTime()) - leapStep }
		}
		s.runForDuration(refusalDelay)
		s.expectRefusal(time.Minute)
		setSourceOffsets(s.hosts, 0)
		s.expectRecovery(2 * time.Second)
	}
}
