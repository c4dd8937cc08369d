package clock

import (
	"fmt"
	"testing"
	"time"
)

const (
	// repairDelay is the time after its repair for which a member still counts among the f.
	repairDelay = testMaxRoundAge + 2*testPollInterval
	// wideSourceError is the bound of a correct source that leaves room for a precise lie.
	wideSourceError = 10 * time.Millisecond
)

// sourceState is what a simulated source reports.
type sourceState struct {
	offset, claimedError time.Duration
	isSilent             bool
}

var (
	narrowSource = sourceState{claimedError: testSourceError}
	wideSource   = sourceState{claimedError: wideSourceError}
	preciseLie   = sourceState{offset: 5500 * time.Microsecond, claimedError: 10 * time.Microsecond}
)

func setSources(hosts []*host, state sourceState) {
	for _, host := range hosts {
		host.setSourceOffset(state.offset)
		host.claimedError, host.isSourceSilent = state.claimedError, state.isSilent
	}
}

func startGroupWithSources(t *testing.T, memberCount int, seed uint64, state sourceState) *simulation {
	t.Helper()
	s := newSimulation(t, memberCount, seed)
	setSources(s.hosts, state)
	s.startHosts(s.hosts)
	s.expectRecovery(time.Second)
	s.expectService(time.Second + s.drawDuration(time.Second))
	return s
}

func setFaulty(hosts []*host, isFaulty bool) {
	for _, host := range hosts {
		host.isFaulty = isFaulty
	}
}

// drawHosts returns count distinct hosts.
func (s *simulation) drawHosts(count int) (hosts []*host) {
	for _, index := range s.random.Perm(len(s.hosts))[:count] {
		hosts = append(hosts, s.hosts[index])
	}
	return hosts
}

// movingFaults are faults that end. All members that have one err in the direction of offset.
var movingFaults = []struct {
	name  string
	apply func(h *host, offset time.Duration)
}{
	{"source", func(h *host, offset time.Duration) {
		setSources([]*host{h}, sourceState{offset: offset, claimedError: preciseLie.claimedError})
	}},
	{"readings", func(h *host, offset time.Duration) {
		h.isFaulty, h.tamper = true, h.lieInReadings(false, offset, 0)
	}},
	{"pongs", func(h *host, offset time.Duration) {
		// The shift moves one bound of the member's correct anchor past true time.
		shift := offset + offset/offset.Abs()*h.claimedError
		h.isFaulty, h.tamper = true, func(_ int, message Message) (Message, time.Duration) {
			if pong, isPong := message.(*PongMessage); isPong {
				pong.Counter += shift
			}
			return message, 0
		}
	}},
}

// The simulation checks every interval. Each set of f members is repaired repairDelay before the next becomes faulty.
func TestFaultsMoveBetweenMembers(t *testing.T) {
	for seed := range *scheduleCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			memberCount := []int{4, 5, 7, 10, 14}[seed%5]
			correct := sourceState{claimedError: []time.Duration{wideSourceError, time.Millisecond, testSourceError}[seed%3]}
			s := startGroupWithSources(t, memberCount, seed, correct)
			sign := time.Duration(1 - 2*s.random.IntN(2))
			offset := sign * (correct.claimedError/2 + s.drawDuration(correct.claimedError/2+time.Millisecond))
			for range 8 {
				faultyHosts := s.drawHosts(s.roster.GetFaultBound())
				for _, host := range faultyHosts {
					movingFaults[s.random.IntN(len(movingFaults))].apply(host, offset)
				}
				s.expectService(testPollInterval + s.drawDuration(3*time.Second))
				setSources(faultyHosts, correct)
				for _, host := range faultyHosts {
					host.isFaulty, host.tamper = false, nil
				}
				s.expectService(repairDelay)
				s.expectVerdicts(nil)
			}
		})
	}
}

func TestRepairedSourceDoesNotSupportLaterLie(t *testing.T) {
	for seed := range uint64(10) {
		s := startGroupWithSources(t, 4, seed, wideSource)
		for _, host := range s.hosts {
			setSources(s.hosts[host.index:][:1], preciseLie)
			s.expectService(2 * time.Second)
			setSources(s.hosts, wideSource)
			s.expectService(repairDelay)
		}
	}
}

// More than f sources that lie within the others' uncertainty make intervals wrong, but only until repairDelay after the repair.
func TestWrongRoundsExpireAfterRepair(t *testing.T) {
	for _, memberCount := range []int{4, 14} {
		for _, liarCount := range []int{(memberCount + 2) / 3, memberCount} {
			s := startGroupWithSources(t, memberCount, 1, wideSource)
			setFaulty(s.hosts, true)
			setSources(s.hosts[:liarCount], preciseLie)
			s.runForDuration(3 * time.Second)
			setSources(s.hosts, wideSource)
			s.runForDuration(repairDelay)
			setFaulty(s.hosts, false)
			s.expectService(5 * time.Second)
			s.expectVerdicts(nil)
		}
	}
}

func TestSourceThatWidensItsBoundIsNamed(t *testing.T) {
	s := startGroup(t, 7)
	s.expectService(time.Second)
	setSources(s.hosts[:1], sourceState{claimedError: 2 * time.Second})
	s.expectService(repairDelay)
	for _, host := range s.hosts {
		if verdict := host.getStatus().Sources[0].Verdict; verdict != VerdictTooWide {
			t.Fatalf("node %d has the verdict %q on member 0, expected %q", host.index, verdict, VerdictTooWide)
		}
	}
	setSources(s.hosts[:3], sourceState{claimedError: 2 * time.Second})
	s.runForDuration(refusalDelay)
	s.expectRefusal(5 * time.Second)
}

func TestTimeResumesPromptlyAfterRepair(t *testing.T) {
	for _, test := range []struct {
		name           string
		correct, fault sourceState
	}{
		{"silent", narrowSource, sourceState{isSilent: true}},
		{"jump", narrowSource, sourceState{offset: time.Second, claimedError: testSourceError}},
		{"too wide", narrowSource, sourceState{claimedError: 2 * time.Second}},
		{"small jump", narrowSource, sourceState{offset: 1200 * time.Microsecond, claimedError: testSourceError}},
		{"precise lie", wideSource, preciseLie},
		{"precise lie beyond the bound", wideSource, sourceState{offset: 11 * time.Millisecond, claimedError: time.Microsecond}},
		{"wide lie", wideSource, sourceState{offset: 15 * time.Millisecond, claimedError: wideSourceError}},
	} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(24) {
				s := startGroupWithSources(t, []int{4, 7, 14}[seed%3], seed, test.correct)
				faultyHosts := s.hosts[:[]int{s.roster.GetFaultBound() + 1, len(s.hosts)}[seed%2]]
				setFaulty(s.hosts, true)
				setSources(faultyHosts, test.fault)
				if isScattered := seed >= 12; isScattered {
					setSourceOffsets(faultyHosts[:len(faultyHosts)/2], -test.fault.offset)
				}
				s.runForDuration(3*time.Second + s.drawDuration(4*time.Second))
				setSources(s.hosts, test.correct)
				if delay := s.measureLastRefusal(5 * time.Second); delay > time.Second {
					t.Errorf("seed %d: the last refusal is %s after the repair, expected at most 1s", seed, delay)
				}
			}
		})
	}
}

// More than f lies within the width of trusted time move it. The correct sources contradict it until drift covers the distance.
func TestTimeResumesAfterAcceptedLie(t *testing.T) {
	for seed := range uint64(100) {
		s := startGroupWithSources(t, []int{4, 7}[seed/2%2], seed, narrowSource)
		offset := 200*time.Microsecond + s.drawDuration(400*time.Microsecond)
		for _, host := range s.hosts {
			host.isFaulty = true
			host.setRateError(0)
		}
		setSources(s.hosts[:[]int{s.roster.GetFaultBound() + 1, len(s.hosts)}[seed%2]], sourceState{offset: offset})
		s.runForDuration(5 * time.Second)
		setSources(s.hosts, narrowSource)
		if delay, limit := s.measureLastRefusal(8*time.Second), time.Second+offset*1e6/testDriftPPM; delay > limit {
			t.Errorf("seed %d: the last refusal is %s after the repair, expected at most %s", seed, delay, limit)
		}
	}
}

// measureLastRefusal runs for duration, and returns the time from the start to the last refusal of any node.
func (s *simulation) measureLastRefusal(duration time.Duration) (lastRefusal time.Duration) {
	for elapsed := observationPeriod; elapsed < duration; elapsed += observationPeriod {
		s.runForDuration(observationPeriod)
		for _, host := range s.hosts {
			view := host.node.GetView()
			if _, err := view.ComputeAnswer(host.readCounter()); err != nil {
				lastRefusal = elapsed
			}
		}
	}
	return lastRefusal
}
