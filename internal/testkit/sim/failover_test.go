//go:build !race

package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// startFailoverTrial returns 61 members with half a core each, under the reference load. The relay sends none of that.
func startFailoverTrial(t *testing.T) (*forwarderTrial, *latencyRecorder) {
	t.Helper()
	settings := settings{
		roster: testroster.NewGroup(61).Roster, maxDelay: 500 * time.Microsecond, maxSyncTime: time.Millisecond,
		maxSupplyLength: 1000, runsPeerLayer: true,
	}
	s := newSimulation(settings, rand.New(rand.NewPCG(*firstSeed, 0)), nil)
	f := &forwarderTrial{largeGroup: largeGroup{simulation: s, t: t}, traces: map[uint64]*blockTrace{}}
	f.network.byteTime, f.senders = time.Nanosecond, s.hosts
	f.startGroup()
	f.waitUntilCurrent()
	f.senders = slices.DeleteFunc(slices.Clone(s.hosts), func(h *host) bool { return f.isFaulty(h.member) || h == s.getRelayHost() })
	f.queuedCounts, f.network.costs = make([]int, len(f.senders)), computeMachineCosts(2)
	recorder := f.startLatencyRecorder()
	f.generateZipfLoad()
	f.runFor(time.Second)
	return f, recorder
}

// The liars forward with a fault, and all but one withhold their votes, so that each block needs every other member.
func TestPausedRelayCostsOneChangeAndAShortStall(t *testing.T) {
	dropOrDelay := func(s *simulation, _ int) time.Duration { return drawElement(s.random, never, 4*time.Millisecond) }
	for name, test := range map[string]struct {
		fault    forwarderFault
		maxStall time.Duration
	}{
		"no liars": {nil, 50 * time.Millisecond},
		"liars":    {dropOrDelay, 65 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f, _ := startFailoverTrial(t)
			if f.fault = test.fault; f.fault != nil {
				f.interceptsTransfer = f.interceptTransfer
				f.dropsMessage = func(from *host, _ int, message wire.Message) bool {
					return message.GetKind() == wire.KindVote && f.isFaulty(from.member-1)
				}
			}
			observer := f.senders[len(f.senders)-1]
			initialCount := observer.getCounters().TermChanges
			f.getRelayHost().pausedUntil = f.elapsed + time.Hour
			stall := f.measureStall(observer, 500*time.Millisecond)
			if changeCount := observer.getCounters().TermChanges - initialCount; changeCount != 1 || stall > test.maxStall {
				t.Errorf("the stall is %s with %d changes of relay, expected at most %s with 1", stall, changeCount, test.maxStall)
			}
		})
	}
}

// The liars vote, and supply the victims nothing.
func TestRelayThatOmitsFVotersAddsLittleLatency(t *testing.T) {
	t.Parallel()
	f, recorder := startFailoverTrial(t)
	recorder.measureFor(500 * time.Millisecond)
	usual, relay := recorder.getPercentile(99), f.getRelayHost()
	var victims indexSet
	for _, victim := range f.senders[len(f.senders)-f.roster.GetFaultBound():] {
		victims.addIndex(victim.member)
	}
	corruptHosts([]*host{relay}, victims, behaviors{omitsVictims: true})
	f.dropsMessage = func(from *host, to int, message wire.Message) bool {
		return message.GetKind() == wire.KindSupply && (from == relay || f.isFaulty(from.member)) && victims.containsIndex(to)
	}
	recorder.measureFor(500 * time.Millisecond)
	t.Logf("at the start: %s", recorder)
	if recorder.measureFor(1500 * time.Millisecond); recorder.getPercentile(99) > usual*3/2 {
		t.Errorf("%s, expected a p99 of at most %s", recorder, usual*3/2)
	}
}
