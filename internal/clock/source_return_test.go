package clock

import (
	"fmt"
	"testing"
	"time"
)

const smallStep = 4 * time.Millisecond

// invisibleRepairs end a step of smallStep without a step that a node can see.
var invisibleRepairs = map[string]func(s *simulation, hosts []*host){
	"outage": func(s *simulation, hosts []*host) {
		setSources(hosts, sourceState{isSilent: true})
		s.runForDuration(time.Minute)
		setSources(hosts, narrowSource)
	},
	"slew": func(s *simulation, hosts []*host) {
		const duration = time.Minute
		end := s.elapsed + duration
		for _, host := range hosts {
			host.getSourceOffset = func() time.Duration {
				return time.Duration(float64(smallStep) * float64(max(0, end-s.elapsed)) / float64(duration))
			}
		}
		s.expectRefusal(duration / 2)
		// Towards the end, more than f sources lie by less than the width of a reading.
		setFaulty(s.hosts, true)
		s.runForDuration(duration/2 + repairDelay)
		setFaulty(s.hosts, false)
	},
	"wider bound": func(_ *simulation, hosts []*host) {
		setSources(hosts, sourceState{offset: smallStep, claimedError: wideSourceError})
	},
}

// startGroupWithSteppedSources steps the first count of 4 sources. The counters are at a third of the drift bound.
func startGroupWithSteppedSources(t *testing.T, seed uint64, count int) *simulation {
	t.Helper()
	s := startGroupWithSources(t, 4, seed, narrowSource)
	for _, host := range s.hosts {
		host.setRateError(host.rateError / 3)
	}
	setSourceOffsets(s.hosts[:count], smallStep)
	s.runForDuration(refusalDelay)
	s.expectRefusal(time.Second)
	return s
}

func TestSourceCountsAfterInvisibleRepair(t *testing.T) {
	for name, repair := range invisibleRepairs {
		for _, count := range []int{2, 3, 4} {
			t.Run(fmt.Sprintf("%s/%d sources", name, count), func(t *testing.T) {
				t.Parallel()
				for seed := range uint64(4) {
					s := startGroupWithSteppedSources(t, seed, count)
					repair(s, s.hosts[:count])
					s.expectRecovery(30 * time.Second)
					s.runForDuration(repairDelay)
					s.expectService(5 * time.Second)
					s.expectVerdicts(nil)
				}
			})
		}
	}
}

// repairDuringRateChange repairs hosts during an outage in which all counters change their rate, so their samples cannot show it.
func (s *simulation) repairDuringRateChange(hosts []*host) {
	s.reverseCounterRates(30 * time.Second)
	invisibleRepairs["outage"](s, hosts)
}

// reverseCounterRates runs all counters at the slowest rate for delay, and then at the fastest.
func (s *simulation) reverseCounterRates(delay time.Duration) {
	for _, host := range s.hosts {
		host.setRateError(-testDriftPPM / 1e6)
	}
	s.scheduleEvent(delay, func() {
		for _, host := range s.hosts {
			host.setRateError(testDriftPPM / 1e6)
		}
	})
}

func TestOtherReadingsShowInvisibleRepair(t *testing.T) {
	s := startGroupWithSteppedSources(t, 1, 2)
	s.repairDuringRateChange(s.hosts[:2])
	s.expectRecovery(2 * time.Second)
}

func TestAllSourcesCountAfterRepairDuringRateChange(t *testing.T) {
	s := startGroupWithSteppedSources(t, 1, 4)
	s.repairDuringRateChange(s.hosts)
	s.expectServiceAfterReset()
}

// The counters gain smallStep more during the outage than in repairDuringRateChange, so the unrepaired sources give the same samples.
func TestUnrepairedSourcesThatImitateARepairStaySuspect(t *testing.T) {
	s := startGroupWithSteppedSources(t, 1, 4)
	s.reverseCounterRates(30*time.Second - smallStep*1e6/(2*testDriftPPM))
	setSources(s.hosts, sourceState{isSilent: true})
	s.expectRefusal(time.Minute)
	setSources(s.hosts, sourceState{offset: smallStep, claimedError: testSourceError})
	s.expectRefusal(10 * time.Minute)
}

func TestUnrepairedSourcesStaySuspect(t *testing.T) {
	for name, change := range map[string]func(s *simulation){
		"outage": func(s *simulation) {
			setSources(s.hosts, sourceState{isSilent: true})
			s.expectRefusal(time.Minute)
			setSources(s.hosts, sourceState{offset: smallStep, claimedError: testSourceError})
		},
		"step back by a tenth of the offset": func(s *simulation) {
			setSourceOffsets(s.hosts, 5*smallStep)
			s.expectRefusal(5 * time.Minute)
			setSourceOffsets(s.hosts, 5*smallStep-smallStep/2)
		},
		"further step within the drift allowance": func(s *simulation) {
			s.expectRefusal(2 * time.Minute)
			setSourceOffsets(s.hosts, 2*smallStep)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(4) {
				s := startGroupWithSteppedSources(t, seed, 4)
				change(s)
				s.expectRefusal(3 * time.Minute)
			}
		})
	}
}

// No sample contradicts the one before it.
func TestSourcesThatNarrowToLieStaySuspect(t *testing.T) {
	s := startGroup(t, 4)
	s.expectService(time.Second)
	setSources(s.hosts, sourceState{claimedError: wideSourceError})
	for _, host := range s.hosts {
		host.node.track = sourceTrack{}
	}
	setSources(s.hosts, sourceState{offset: smallStep, claimedError: testSourceError})
	s.runForDuration(refusalDelay)
	s.expectRefusal(time.Minute)
}
