package clock

import (
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// stepDuringSlowPolls moves all sources to offset. The first pollCount answers after that take delay to arrive.
func (s *simulation) stepDuringSlowPolls(offset, delay time.Duration, pollCount int) {
	setSources(s.hosts, sourceState{isSilent: true})
	s.runForDuration(time.Millisecond)
	for range pollCount {
		for _, host := range s.hosts {
			claimed := s.getTrueTime().Add(host.sourceBias + offset)
			interval := evidence.Interval{Earliest: claimed.Add(-testSourceError), Latest: claimed.Add(testSourceError)}
			before := host.readCounter()
			host.scheduleCall(delay, func(now time.Duration) {
				host.node.HandleSample(Sample{Estimate: NewEstimate(interval, before, now)}, now)
			})
		}
		s.runForDuration(testPollInterval)
	}
	setSources(s.hosts, sourceState{offset: offset, claimedError: testSourceError})
}

// A slow answer moves the middle of its sample back by half of the delay.
func TestSlowPollsHideNoRemainderOfRepair(t *testing.T) {
	const delay = 6 * time.Millisecond
	for _, test := range []struct {
		jumpPollCount, repairPollCount int
		remainder                      time.Duration
	}{
		{0, 1, delay / 2}, {0, 3, delay / 2}, {1, 0, delay / 2}, {1, 1, delay},
		{0, 1, 0}, {0, 3, 0}, {1, 0, 0}, {1, 1, 0},
	} {
		for _, jump := range []time.Duration{-100 * time.Millisecond, 100 * time.Millisecond} {
			t.Run(fmt.Sprintf("jump %s/%+v", jump, test), func(t *testing.T) {
				t.Parallel()
				s := startGroupWithRates(t, 4, narrowSource, 10e-6)
				s.stepDuringSlowPolls(jump, delay, test.jumpPollCount)
				s.runForDuration(refusalDelay)
				s.expectRefusal(90 * time.Second)
				s.stepDuringSlowPolls(test.remainder, delay, test.repairPollCount)
				if test.remainder == 0 {
					s.expectRecovery(2 * time.Second)
				} else {
					s.expectRefusal(3 * time.Minute)
				}
			})
		}
	}
}

func TestSlowPollsHideNoJump(t *testing.T) {
	for _, test := range []struct {
		jump      time.Duration
		pollCount int
	}{{smallStep, 8}, {-smallStep, 8}, {-smallStep, 40}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			s := startGroupWithRates(t, 4, narrowSource, 10e-6)
			setSourceOffsets(s.hosts, test.jump)
			s.runForDuration(refusalDelay)
			s.expectRefusal(90 * time.Second)
			s.stepDuringSlowPolls(test.jump, 40*time.Millisecond, test.pollCount)
			s.expectRefusal(time.Minute)
		})
	}
}
