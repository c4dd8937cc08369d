package clock

import (
	"fmt"
	"testing"
	"time"
)

const (
	// leapLeadTime is how long before midnight the leap second tests start.
	leapLeadTime = 10 * time.Second
	// maxLeapRefusal is how long after midnight service resumes at the latest.
	maxLeapRefusal = 3 * time.Second
)

// newLeapSimulation returns a stopped group of 7 before midnight, at which UTC moves by leapStep.
func newLeapSimulation(t *testing.T, midnight string, leapStep time.Duration, announcerCount int) *simulation {
	t.Helper()
	s := newSimulation(t, 7, 1)
	s.leapAt, s.leapStep, s.start = parseTime(midnight), leapStep, parseTime(midnight).Add(-leapLeadTime)
	for _, host := range s.hosts[:announcerCount] {
		host.announcesLeap = true
		s.scheduleEvent(leapLeadTime, func() { host.announcesLeap = false })
	}
	return s
}

// runAcrossMidnight starts the nodes, and expects service until the refusal for a leap second may begin.
func (s *simulation) runAcrossMidnight() {
	s.t.Helper()
	s.startHosts(s.hosts)
	s.expectRecovery(time.Second)
	s.expectService(leapLeadTime - leapMargin - 10*time.Millisecond - s.elapsed)
	s.runForDuration(leapMargin + maxLeapRefusal)
}

// T5: sources announce a leap second that never happens.
func TestFalseLeapAnnouncement(t *testing.T) {
	for _, test := range []struct {
		midnight       string
		announcerCount int
		expectsRefusal bool
	}{
		{"2031-06-15T00:00:00Z", 2, false}, {"2031-06-15T00:00:00Z", 3, false},
		{"2031-07-01T00:00:00Z", 2, false}, {"2031-07-01T00:00:00Z", 3, true},
	} {
		t.Run(fmt.Sprintf("%s/%d sources", test.midnight, test.announcerCount), func(t *testing.T) {
			s := newLeapSimulation(t, test.midnight, 0, test.announcerCount)
			if s.runAcrossMidnight(); (s.refusalCount > 0) != test.expectsRefusal {
				t.Errorf("%d refusals around midnight, expected any: %t", s.refusalCount, test.expectsRefusal)
			}
			s.expectService(10 * time.Second)
			s.expectVerdicts(nil)
		})
	}
}

// T6: a real leap second, which some sources miss or smear.
func TestRealLeapSecond(t *testing.T) {
	for _, leapStep := range []time.Duration{-time.Second, time.Second} {
		for _, wrongCount := range []int{0, 2, 3} {
			for _, isSmeared := range []bool{false, true} {
				t.Run(fmt.Sprintf("step %s/%d wrong/isSmeared=%t", leapStep, wrongCount, isSmeared), func(t *testing.T) {
					testRealLeapSecond(t, leapStep, wrongCount, isSmeared)
				})
			}
		}
	}
}

func testRealLeapSecond(t *testing.T, leapStep time.Duration, wrongCount int, isSmeared bool) {
	t.Helper()
	const smearLength = 20 * time.Second
	s := newLeapSimulation(t, "2031-07-01T00:00:00Z", leapStep, 7-wrongCount)
	wrongHosts := s.hosts[7-wrongCount:]
	for _, host := range wrongHosts {
		host.getSourceOffset = func() time.Duration {
			offset := time.Duration(s.start.Add(s.elapsed) - s.getTrueTime())
			if isSmeared {
				offset += time.Duration(float64(leapStep) * min(max(float64(s.elapsed-leapLeadTime)/float64(smearLength), 0), 1))
			}
			return offset
		}
	}
	s.runAcrossMidnight()
	if wrongCount <= s.roster.GetFaultBound() {
		s.expectService(10 * time.Second)
		s.expectVerdicts(wrongHosts)
	} else {
		s.expectRefusal(10 * time.Second)
	}
	setSourceOffsets(wrongHosts, 0)
	s.expectRecovery(2 * time.Second)
	s.expectService(3 * time.Second)
	s.expectVerdicts(nil)
}

func TestColdStartDuringLeapSecond(t *testing.T) {
	for _, leapStep := range []time.Duration{-time.Second, time.Second} {
		for delay := leapLeadTime - 2*time.Second; delay < leapLeadTime+2*time.Second; delay += 70 * time.Millisecond {
			s := newLeapSimulation(t, "2031-07-01T00:00:00Z", leapStep, 7)
			s.runForDuration(delay)
			s.startHosts(s.hosts)
			s.runForDuration(leapLeadTime + maxLeapRefusal + time.Second - delay)
			s.expectService(3 * time.Second)
		}
	}
}

func TestLeapSecondLegitimizesNoLargerJump(t *testing.T) {
	s := newLeapSimulation(t, "2031-07-01T00:00:00Z", -time.Second, 7)
	s.scheduleEvent(leapLeadTime, func() { setSourceOffsets(s.hosts, time.Hour) })
	s.runAcrossMidnight()
	s.expectRefusal(10 * time.Second)
}

// With a long poll interval, a node's first round can use a sample from before the leap second.
func TestSampleIsNotCarriedAcrossLeapSecond(t *testing.T) {
	s := newLeapSimulation(t, "2031-07-01T00:00:00Z", -time.Second, 7)
	s.pollInterval = 2 * leapLeadTime
	for index := range s.sides {
		s.sides[index] = index
	}
	s.startHosts(s.hosts)
	s.expectRefusal(leapLeadTime + maxLeapRefusal)
	clear(s.sides)
	s.updateConnections()
	s.expectRecovery(s.pollInterval)
}
