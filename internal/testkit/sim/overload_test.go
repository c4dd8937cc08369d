//go:build !race

package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// smallTreeMemberCount is large enough for a forwarding tree.
const smallTreeMemberCount = 25

// newHealthyGroup returns stopped hosts with default limits, the peer layer and uplinks of 1 Gbit/s.
func newHealthyGroup(t *testing.T, memberCount int) *largeGroup {
	t.Helper()
	return newSeededHealthyGroup(t, memberCount, *firstSeed)
}

func newSeededHealthyGroup(t *testing.T, memberCount int, seed uint64) *largeGroup {
	t.Helper()
	settings := buildHealthySettings(memberCount)
	settings.roster, settings.maxSupplyLength, settings.runsPeerLayer = testroster.NewGroup(memberCount).Roster, 1000, true
	g := &largeGroup{simulation: newSimulation(settings, rand.New(rand.NewPCG(seed, 0)), nil), t: t}
	g.adversary.hasFairLottery, g.network.byteTime = true, 8*time.Nanosecond
	g.senders, g.queuedCounts = slices.Clone(g.hosts), make([]int, memberCount)
	return g
}

// findViolation returns the first error of simulate among several seeds, or nil. A bug that
// occurs with only some seeds thus stays visible when an unrelated change reorders the events.
func findViolation(simulate func(seed uint64) error) error {
	const seedCount = 16
	for seed := *firstSeed; seed < *firstSeed+seedCount; seed++ {
		if err := simulate(seed); err != nil {
			return fmt.Errorf("seed %d: %w", seed, err)
		}
	}
	return nil
}

func (g *largeGroup) startLoad() *largeGroup {
	g.startGroup()
	g.generateZipfLoad()
	g.runFor(warmUpTime)
	return g
}

// findRefusal returns an error once a new bulletin has waited for a batch so long that a node answers 429, within duration.
func (g *largeGroup) findRefusal(duration time.Duration) (violation error) {
	maxQueueAge := max(2*time.Second, g.roster.Limits.BlockLifetime/2)
	arrivals, initialCount := make([][]time.Duration, len(g.senders)), g.senders[0].getCounters().TermChanges
	g.observeBulletin = func(sender int) {
		arrivals[sender] = append(arrivals[sender], g.elapsed)
		if age := g.elapsed - arrivals[sender][max(0, len(arrivals[sender])-g.queuedCounts[sender])]; age > maxQueueAge {
			violation = fmt.Errorf("a bulletin of %s has waited over %s for a batch, during %d changes of relay",
				g.senders[sender], maxQueueAge, g.senders[0].getCounters().TermChanges-initialCount)
		}
	}
	g.runUntil(duration, func() bool { return violation != nil })
	return violation
}

func TestBacklogReplacesNoRunOfHonestRelays(t *testing.T) {
	t.Parallel()
	const maxChangeCount = 2
	g := newHealthyGroup(t, smallTreeMemberCount).startLoad()
	g.network.byteTime = 150 * time.Nanosecond
	initialCount := g.hosts[0].getCounters().TermChanges
	g.runFor(4 * time.Second)
	if count := g.hosts[0].getCounters().TermChanges - initialCount; count > maxChangeCount {
		t.Errorf("%d honest relays were replaced, expected at most %d", count, maxChangeCount)
	}
}

// At 1,000 members on 32 cores, a message to every peer takes each host about a fifth of a time round's validity.
func TestLargeGroupStartsOnOverloadedHosts(t *testing.T) {
	t.Parallel()
	const memberCount, timeout = evidence.MaxSmallGroupSize + 1, time.Minute
	g := newHealthyGroup(t, memberCount)
	g.runsClockProtocol, g.network.messageTime = true, 2*time.Second/memberCount
	g.startHosts()
	isClosed := func(h *host) bool {
		return h.process.engine.GetWindow().Incarnation == 0 || !h.process.readNow().HasTime
	}
	var violation error
	if !g.runUntil(timeout, func() bool { return !slices.ContainsFunc(g.hosts, isClosed) }) {
		violation = fmt.Errorf("%s cannot publish after %s and %d changes of relay",
			g.hosts[slices.IndexFunc(g.hosts, isClosed)], timeout, g.hosts[0].getCounters().TermChanges)
	}
	knownbug.ExpectFailure(t, "K14", violation)
}

func TestLargeGroupOnBusyHostsRefusesNothing(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K27", findViolation(func(seed uint64) error {
		g := newSeededHealthyGroup(t, evidence.MaxSmallGroupSize+1, seed).startLoad()
		g.maxSyncTime = 900 * time.Millisecond
		return g.findRefusal(15 * time.Second)
	}))
}

func TestSlowDisksCauseNoRefusal(t *testing.T) {
	t.Parallel()
	g := newHealthyGroup(t, smallTreeMemberCount).startLoad()
	g.maxSyncTime = 400 * time.Millisecond
	if err := g.findRefusal(10 * time.Second); err != nil {
		t.Error(err)
	}
}

func TestStarvedHostsRefuseNothing(t *testing.T) {
	t.Parallel()
	const memberCount, maxPause = 7, time.Second
	knownbug.ExpectFailure(t, "K29", findViolation(func(seed uint64) error {
		g := newSeededHealthyGroup(t, memberCount, seed).startLoad()
		g.scheduleRepeatedly(maxPause/memberCount, func() bool {
			starved := drawElement(g.random, g.hosts...)
			starved.pausedUntil = max(starved.pausedUntil, g.elapsed+g.drawDuration(maxPause))
			return true
		})
		return g.findRefusal(10 * time.Second)
	}))
}

func TestPausedRelayStallsBusyHostsForAtMost100ms(t *testing.T) {
	t.Parallel()
	const maxStall = 100 * time.Millisecond
	g := newHealthyGroup(t, smallTreeMemberCount)
	g.maxDelay, g.maxSyncTime = 4*time.Millisecond, 8*time.Millisecond
	g.startLoad()
	for range 3 {
		g.hosts[g.senders[len(g.senders)-1].process.engine.GetRelays().Current].pausedUntil = g.elapsed + time.Hour
		observer := g.hosts[slices.IndexFunc(g.hosts, func(h *host) bool { return h.pausedUntil <= g.elapsed })]
		stall := g.measureStall(observer, time.Second)
		if t.Logf("the stall is %s", stall); stall > maxStall {
			t.Errorf("%s delivers nothing for %s, expected at most %s", observer, stall, maxStall)
		}
	}
}

// measureStall returns the longest time without a delivery at observer in the next duration.
func (s *simulation) measureStall(observer *host, duration time.Duration) (stall time.Duration) {
	for end, count, deliveredAt := s.elapsed+duration, 0, s.elapsed; s.elapsed < end; s.runFor(time.Millisecond) {
		if len(observer.disk.deliveries) > count {
			count, deliveredAt = len(observer.disk.deliveries), s.elapsed
		}
		stall = max(stall, s.elapsed-deliveredAt)
	}
	return stall
}

func TestTwinsOnBusyHostsCauseNoRefusal(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K31", findViolation(func(seed uint64) error {
		g := newSeededHealthyGroup(t, smallTreeMemberCount, seed)
		g.senders = g.senders[maxFloodingMemberCount:]
		g.queuedCounts, g.network.messageTime = g.queuedCounts[:len(g.senders)], 2*time.Millisecond
		g.startLoad()
		for member := range maxFloodingMemberCount {
			g.adversary.faultyMembers.addIndex(member)
			g.addHost(member).start()
		}
		g.scheduleRepeatedly(20*time.Millisecond, func() bool {
			for _, twins := range g.hostsByMember[:maxFloodingMemberCount] {
				drawElement(g.random, twins...).publish(make([]byte, bodySize))
			}
			return true
		})
		return g.findRefusal(10 * time.Second)
	}))
}

// The tree has copied the block before any member can know of the drop.
func TestGroupKeepsTimeIfALargeBlockMeetsADropInBandwidth(t *testing.T) {
	t.Parallel()
	g := newHealthyGroup(t, smallTreeMemberCount)
	g.runsClockProtocol = true
	g.startLoad()
	g.senders[len(g.senders)-1].publish(make([]byte, evidence.MaxBodySize))
	g.network.byteTime = 2 * time.Microsecond
	var violation error
	if g.runUntil(5*time.Second, func() bool {
		return slices.ContainsFunc(g.hosts, func(h *host) bool { return !h.process.readNow().HasTime })
	}) {
		violation = fmt.Errorf("a member is without time after %s", g.elapsed)
	}
	knownbug.ExpectFailure(t, "K24", violation)
}
