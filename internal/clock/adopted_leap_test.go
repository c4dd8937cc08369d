package clock

import (
	"fmt"
	"testing"
	"time"
)

// The rounds of the month's last seconds have ruled out a leap second.
func TestUnannouncedStepOfOneSecondAtMonthEndIsRefused(t *testing.T) {
	const leadTime = 20 * time.Second
	for _, step := range []time.Duration{-time.Second, time.Second} {
		for _, count := range []int{3, 4} {
			for _, delay := range []time.Duration{-time.Second, 0, time.Second} {
				t.Run(fmt.Sprintf("step %s/%d sources/delay %s", step, count, delay), func(t *testing.T) {
					s := startGroupBeforeMonthEnd(t, leadTime, 0)
					s.expectService(leadTime + delay)
					setSourceOffsets(s.hosts[:count], step)
					s.runForDuration(refusalDelay)
					s.expectRefusal(10 * time.Second)
					setSourceOffsets(s.hosts, 0)
					s.expectRecovery(2 * time.Second)
				})
			}
		}
	}
}

// The members are in holdover during a month's end without a round. Later rounds decide its time scale.
func TestLastingHoldoverAcceptsNoLeapSecondAfterARound(t *testing.T) {
	const leadTime = 40 * time.Second
	for _, leapStep := range []time.Duration{-time.Second, 0, time.Second} {
		for _, step := range []time.Duration{-time.Second, time.Second} {
			t.Run(fmt.Sprintf("leap %s/step %s", leapStep, step), func(t *testing.T) {
				s := startGroupBeforeMonthEnd(t, leadTime, leapStep)
				setSourceOffsets(s.hosts, time.Hour)
				s.runForDuration(5 * time.Second)
				setSources(s.hosts, sourceState{isSilent: true})
				s.runForDuration(time.Minute)
				setSources(s.hosts, narrowSource)
				s.expectRecovery(30 * time.Second)
				s.expectService(3 * time.Second)
				for _, host := range s.hosts {
					if !host.node.holdover.isActive {
						t.Fatalf("member %d has left the holdover, expected it to last", host.index)
					}
				}
				setSourceOffsets(s.hosts, step)
				s.runForDuration(refusalDelay)
				s.expectRefusal(10 * time.Second)
			})
		}
	}
}

// The samples around the leap second overlap both time scales. With maxReadingWidth of 4 s, so do the rounds.
func TestWideSamplesAcrossLeapSecondKeepTime(t *testing.T) {
	const leadTime = 20 * time.Second
	for _, leapStep := range []time.Duration{-time.Second, time.Second} {
		for _, maxReadingWidth := range []time.Duration{500 * time.Millisecond, 4 * time.Second} {
			for _, offset := range []time.Duration{0, -leapStep * 9 / 10} {
				t.Run(fmt.Sprintf("leap %s/width %s/offset %s", leapStep, maxReadingWidth, offset), func(t *testing.T) {
					s := startGroupBeforeMonthEnd(t, leadTime, leapStep)
					s.roster.Limits.MaxReadingWidth = maxReadingWidth
					s.expectService(leadTime - 3*time.Second)
					setSources(s.hosts, sourceState{offset: offset, claimedError: 1100 * time.Millisecond})
					s.runForDuration(8 * time.Second)
					setSources(s.hosts, narrowSource)
					s.expectRecovery(time.Second)
					s.expectService(5 * time.Second)
					s.expectVerdicts(nil)
				})
			}
		}
	}
}

// T5 and T6: all sources announce a leap second, and one applies it. The nodes get the same
// inputs whether it is real and three sources miss it, or it is false and the announcement may cause no step.
func TestMissedAnnouncedLeapSecondEqualsAFalseAnnouncement(t *testing.T) {
	const leadTime, leapStep = 20 * time.Second, -time.Second
	var views [2][]View
	for index, trueStep := range []time.Duration{0, leapStep} {
		s := startGroupBeforeMonthEnd(t, leadTime, leapStep)
		s.leapStep = trueStep
		for _, host := range s.hosts {
			host.isFaulty, host.getSourceOffset = trueStep != 0, func() time.Duration {
				sourceTime := s.start.Add(s.elapsed)
				if host.index == 0 && sourceTime >= s.leapAt {
					sourceTime = sourceTime.Add(leapStep)
				}
				return time.Duration(sourceTime - s.getTrueTime())
			}
		}
		s.runForDuration(leadTime + maxLeapRefusal)
		s.expectService(5 * time.Second)
		for _, host := range s.hosts {
			view := host.node.GetView()
			view.Round = nil
			views[index] = append(views[index], view)
		}
	}
	for member := range views[0] {
		if views[0][member] != views[1][member] {
			t.Errorf("member %d has %+v, expected %+v as without the leap second", member, views[1][member], views[0][member])
		}
	}
}
