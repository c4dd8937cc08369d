package clock

import (
	"fmt"
	"testing"
	"time"
)

// changeEpoch replaces each node with one that inherits its state.
func (s *simulation) changeEpoch() {
	for _, host := range s.hosts {
		previous, counter := host.node, host.readCounter()
		host.startNode()
		host.counterBase = counter
		host.node = NewNode(host.node.config, counter)
		host.node.InheritState(previous, counter)
		host.scheduleCall(0, host.pollSource)
	}
	s.updateConnections()
}

func TestNewEpochDoesNotLegitimizeJump(t *testing.T) {
	for _, offset := range []time.Duration{24 * time.Hour, 5 * time.Millisecond} {
		for _, delay := range []time.Duration{0, 300 * time.Millisecond} {
			s := startGroup(t, 4)
			s.expectService(time.Second)
			setSourceOffsets(s.hosts, offset)
			s.runForDuration(delay)
			s.changeEpoch()
			s.runForDuration(refusalDelay)
			s.expectRefusal(time.Minute)
			s.changeEpoch()
			s.expectRefusal(5 * time.Second)
			setSourceOffsets(s.hosts, 0)
			s.expectRecovery(2 * time.Second)
		}
	}
}

func TestNewEpochKeepsAnnouncedLeapSecond(t *testing.T) {
	s := newLeapSimulation(t, "2031-07-01T00:00:00Z", -time.Second, 7)
	s.scheduleEvent(leapLeadTime, s.changeEpoch)
	s.runAcrossMidnight()
	s.expectService(5 * time.Second)
}

// stepBehindArchive steps all sources back by step, and restarts all nodes with an archived stamp of the present.
func (s *simulation) stepBehindArchive(step time.Duration) {
	for _, host := range s.hosts {
		host.floor = s.getTrueTime()
	}
	setSourceOffsets(s.hosts, -step)
	s.startHosts(s.hosts)
}

func TestSourcesThatPassArchivedStampStayRefused(t *testing.T) {
	for _, test := range []struct{ step, silence time.Duration }{
		{30 * time.Second, 0}, {30 * time.Second, time.Minute}, {10 * time.Millisecond, 0},
	} {
		s := startGroup(t, 4)
		s.stepBehindArchive(test.step)
		setSources(s.hosts, sourceState{isSilent: true})
		s.expectRefusal(test.silence)
		setSources(s.hosts, sourceState{offset: -test.step, claimedError: testSourceError})
		s.expectRefusal(3 * time.Minute)
		setSourceOffsets(s.hosts, 0)
		s.expectRecovery(2 * time.Second)
		s.expectService(3 * time.Second)
	}
}

func TestFastCounterDoesNotAdvanceFloorPastTrueTime(t *testing.T) {
	s := startGroup(t, 4)
	s.stepBehindArchive(0)
	s.stopHosts(s.hosts[1:])
	s.hosts[0].setRateError(0.04)
	s.expectRefusal(time.Minute)
	s.hosts[0].setRateError(0)
	s.startHosts(s.hosts[1:])
	s.expectRecovery(2 * time.Second)
}

func TestFloorAllowsForInsertedLeapSecond(t *testing.T) {
	s := newLeapSimulation(t, "2031-07-01T00:00:00Z", -time.Second, 7)
	s.runForDuration(leapLeadTime - 2*time.Second)
	s.stepBehindArchive(0)
	s.stopHosts(s.hosts[1:])
	s.expectRefusal(5 * time.Second)
	s.startHosts(s.hosts[1:])
	s.expectRecovery(2 * time.Second)
}

func TestRunningNodeRefusesLieOfRestartedMajority(t *testing.T) {
	for _, offset := range []time.Duration{time.Hour, -time.Hour, 5 * time.Millisecond} {
		for _, isSilent := range []bool{false, true} {
			if isSilent && offset.Abs() < time.Second {
				continue // Without a source, the drift allowance is the node's only evidence.
			}
			s := startGroup(t, 4)
			s.expectService(time.Second)
			running, liars := s.hosts[0], s.hosts[1:]
			running.isSourceSilent = isSilent
			setFaulty(liars, true)
			setSourceOffsets(liars, offset)
			s.startHosts(liars)
			s.runForDuration(refusalDelay)
			s.expectRefusal(2 * time.Minute)
			running.expectError(ErrDisputed)
			if status := running.getStatus(); status.HasBadCounter || status.Sources[0].Verdict == VerdictDisagrees {
				t.Errorf("HasBadCounter is %t, the verdict is %q; expected no fault", status.HasBadCounter, status.Sources[0].Verdict)
			}
			setSourceOffsets(liars, 0)
			s.startHosts(liars)
			setFaulty(liars, false)
			s.expectRecovery(2 * time.Second)
			s.expectService(3 * time.Second)
		}
	}
}

// After a minute, the drift allowance covers the lie unless the counter is slow, and only the node's source contradicts it.
func TestDisputeOutlastsMissingAndWideSamples(t *testing.T) {
	for _, test := range []struct {
		state     sourceState
		rateError float64
	}{{sourceState{isSilent: true}, 0}, {wideSource, 0}, {wideSource, -testDriftPPM / 1e6}} {
		s := startGroup(t, 4)
		s.expectService(time.Second)
		running, liars := s.hosts[:1], s.hosts[1:]
		s.hosts[0].setRateError(test.rateError)
		setFaulty(liars, true)
		setSourceOffsets(liars, 5*time.Millisecond)
		s.startHosts(liars)
		s.runForDuration(refusalDelay)
		s.expectRefusal(time.Minute)
		setSources(running, test.state)
		s.expectRefusal(5 * time.Second)
		setSourceOffsets(liars, 0)
		s.startHosts(liars)
		s.expectRecovery(2 * time.Second)
	}
}

func TestSourceThatRoundsDisprovedDoesNotBlameCounter(t *testing.T) {
	s := startGroup(t, 4)
	s.hosts[0].setSourceOffset(time.Hour)
	s.expectService(3 * time.Second)
	setFaulty(s.hosts[1:], true)
	setSourceOffsets(s.hosts, time.Hour)
	s.startHosts(s.hosts[1:])
	s.runForDuration(refusalDelay)
	s.expectRefusal(30 * time.Second)
}

func TestSourceThatNeverJumpedEndsLieOfColdStart(t *testing.T) {
	s := newSimulation(t, 4, 1)
	correct, liars := s.hosts[0], s.hosts[1:]
	correct.isSourceSilent = true
	setFaulty(s.hosts, true)
	setSourceOffsets(liars, -time.Hour)
	s.startHosts(s.hosts)
	s.runForDuration(2 * time.Second)
	correct.isSourceSilent = false
	s.runForDuration(4 * time.Second)
	setSourceOffsets(liars, 0)
	s.startHosts(liars)
	s.runForDuration(repairDelay)
	setFaulty(s.hosts, false)
	s.expectRecovery(2 * testMaxRoundAge)
	s.runForDuration(repairDelay)
	s.expectService(3 * time.Second)
	s.expectVerdicts(nil)
}

// newShortNoticeSimulation returns a stopped group of 4, leadTime before a month's end whose leap second has 59 s of notice.
func newShortNoticeSimulation(t *testing.T, leadTime, leapStep time.Duration) *simulation {
	t.Helper()
	s := newSimulation(t, 4, 1)
	s.leapAt, s.leapStep = parseTime("2031-07-01T00:00:00Z"), leapStep
	s.start = s.leapAt.Add(-leadTime)
	for _, host := range s.hosts {
		s.scheduleEvent(leadTime-59*time.Second, func() { host.announcesLeap = leapStep != 0 })
		s.scheduleEvent(leadTime, func() { host.announcesLeap = false })
	}
	return s
}

func TestLeapSecondBetweenRounds(t *testing.T) {
	const leadTime = 2 * time.Minute
	for _, leapStep := range []time.Duration{-time.Second, 0, time.Second} {
		t.Run(fmt.Sprintf("long max_round_age/step %s", leapStep), func(t *testing.T) {
			s := newShortNoticeSimulation(t, leadTime, leapStep)
			s.maxRoundAge = time.Hour
			s.startHosts(s.hosts)
			s.expectRecovery(time.Second)
			s.expectService(leadTime - 2*time.Second - s.elapsed)
			if s.runForDuration(2*time.Second + maxLeapRefusal); leapStep == 0 && s.refusalCount > 0 {
				t.Errorf("%d refusals at the end of a month without a leap second, expected 0", s.refusalCount)
			}
			s.expectService(10 * time.Second)
		})
		for _, maxRoundAge := range []time.Duration{testMaxRoundAge, time.Hour} {
			t.Run(fmt.Sprintf("partition/max_round_age %s/step %s", maxRoundAge, leapStep), func(t *testing.T) {
				s := newShortNoticeSimulation(t, leadTime, leapStep)
				s.maxRoundAge = maxRoundAge
				s.startHosts(s.hosts)
				s.runForDuration(leadTime - 61*time.Second)
				copy(s.sides, []int{0, 0, 1, 1})
				s.updateConnections()
				s.runForDuration(64 * time.Second)
				clear(s.sides)
				s.updateConnections()
				s.expectRecovery(2 * time.Second)
				s.expectService(10 * time.Second)
				s.expectVerdicts(nil)
			})
		}
	}
}

func TestSampleFromBeforeAnnouncementDoesNotRuleOutLeapSecond(t *testing.T) {
	s := newShortNoticeSimulation(t, 70*time.Second, -time.Second)
	s.pollInterval = 80 * time.Second
	s.startHosts(s.hosts)
	s.runForDuration(85 * time.Second)
	s.expectService(5 * time.Second)
}

// Each timer is up to 0.7 s late, which is the default drift bound over an hour.
func TestAlignedPollPrecedesLeapCheck(t *testing.T) {
	midnight := parseTime("2031-07-01T00:00:00Z")
	for _, period := range []time.Duration{15 * time.Second, 16 * time.Second, 64 * time.Second, 1024 * time.Second, time.Hour} {
		for _, lateness := range []time.Duration{0, time.Millisecond, 700 * time.Millisecond} {
			for leadTime := period + time.Minute; leadTime < 12*period; leadTime += 701 * time.Millisecond {
				now := midnight.Add(-leadTime)
				for now < midnight.Add(-minLeapNotice) {
					delay := alignPollDelay(period, now)
					if delay < period || delay+lateness >= 2*period {
						t.Fatalf("at %s the delay is %s, expected at least %s and less than twice that", now, delay, period)
					}
					now = now.Add(delay + lateness)
				}
				if now >= midnight.Add(-earlyPollLead) {
					t.Fatalf("period %s, from %s before midnight: the poll is at %s, expected it over %s before midnight",
						period, leadTime, now, earlyPollLead)
				}
			}
		}
	}
}
