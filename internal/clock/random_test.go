package clock

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"
)

var scheduleCount = flag.Uint64("schedules", 45, "number of seeds for TestRandomSchedules")

// injectRandomFault applies one fault that an honest member can suffer.
func (s *simulation) injectRandomFault() {
	honestHosts := s.hosts[s.roster.GetFaultBound():]
	target := honestHosts[s.random.IntN(len(honestHosts))]
	switch s.random.IntN(8) {
	case 0:
		target.pausedUntil = max(target.pausedUntil, s.elapsed+s.drawDuration(3*time.Second))
	case 1:
		s.stopHosts([]*host{target})
	case 2:
		s.startHosts([]*host{target})
	case 3:
		for index := range s.sides {
			s.sides[index] = s.random.IntN(4) / 3
		}
		s.updateConnections()
	case 4:
		clear(s.sides)
		s.updateConnections()
	case 5:
		target.extraDelay = s.drawDuration(100 * time.Millisecond)
	case 6:
		target.setRateError(float64(s.random.IntN(3)-1) * testDriftPPM / 1e6)
	case 7:
		target.scheduleCall(0, func(now time.Duration) { target.node.RequestRound(now) })
	}
}

// runRandomSchedule mixes f Byzantine members with faults of the honest ones, then repairs the latter and expects service.
func runRandomSchedule(t *testing.T, seed uint64) *simulation {
	t.Helper()
	memberCounts := []int{1, 2, 4, 5, 6, 7, 9, 10, 13}
	s := newSimulation(t, memberCounts[seed%uint64(len(memberCounts))], seed)
	s.meanJitter = time.Duration(10<<s.random.IntN(9)) * time.Microsecond
	s.startHosts(s.hosts)
	makeFaulty(s.hosts[:s.roster.GetFaultBound()], func(h *host) {
		behaviors[s.random.IntN(len(behaviors))].apply(h)
		if amplitude := time.Duration(100<<s.random.IntN(12)) * time.Microsecond; s.random.IntN(2) == 0 {
			h.getSourceOffset = func() time.Duration { return s.drawDuration(2*amplitude) - amplitude }
		}
	})
	for range 30 {
		s.injectRandomFault()
		s.runForDuration(s.drawDuration(800 * time.Millisecond))
	}
	clear(s.sides)
	for _, honest := range s.hosts[s.roster.GetFaultBound():] {
		if honest.extraDelay = 0; honest.node == nil {
			honest.startNode()
		}
	}
	s.updateConnections()
	s.runForDuration(6 * time.Second)
	s.expectService(5 * time.Second)
	s.expectNoHonestSourceNamed()
	for _, host := range s.getHonestHosts() {
		if count := host.getStatus().CounterFaults; count != 0 {
			t.Fatalf("node %d has %d counter faults, expected 0", host.index, count)
		}
	}
	return s
}

// A failing seed replays with: go test ./internal/clock -run 'TestRandomSchedules/^seed=N$' -schedules N+1
func TestRandomSchedules(t *testing.T) {
	for seed := range *scheduleCount {
		t.Run(fmt.Sprintf("seed=%d", seed), func(t *testing.T) {
			t.Parallel()
			runRandomSchedule(t, seed)
		})
	}
}

func TestScheduleIsDeterministic(t *testing.T) {
	first, second := runRandomSchedule(t, 5), runRandomSchedule(t, 5)
	if first.eventCount != second.eventCount || !slices.Equal(first.widths, second.widths) {
		t.Errorf("two runs of one seed have %d and %d events, expected identical runs", first.eventCount, second.eventCount)
	}
}
