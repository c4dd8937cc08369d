//go:build !race

package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func startSmallestLargeGroup(t *testing.T) *largeGroup {
	t.Helper()
	const memberCount = evidence.MaxSmallGroupSize + 1
	settings := buildHealthySettings(memberCount)
	settings.roster = testroster.NewGroup(memberCount).Roster
	g := &largeGroup{simulation: newSimulation(settings, rand.New(rand.NewPCG(0, 0)), nil), t: t}
	g.senders = g.hosts
	g.startGroup()
	return g
}

// startGroupWithoutStandby returns a group that has noticed the crash of its standby, and its members by relay rank.
func startGroupWithoutStandby(t *testing.T) (g *largeGroup, ranking []int) {
	t.Helper()
	g = startSmallestLargeGroup(t)
	ranking = broadcast.RankRelays(g.roster)
	g.hosts[ranking[len(ranking)-1]].crash()
	g.runFor(2 * time.Second)
	return g, ranking
}

func (h *host) countPendingBatches() int { return len(h.process.publisher.pending) }

func TestLargeGroupReplacesSilentRelays(t *testing.T) {
	const memberCount, faultBound = evidence.MaxSmallGroupSize + 1, evidence.MaxSmallGroupSize / 3
	for name, test := range map[string]struct {
		// The members at the topCount highest and the bottomCount lowest ranks are silent.
		topCount, bottomCount             int
		expectedRank, expectedStandbyRank int
	}{
		"by the standby": {
			topCount: faultBound, expectedRank: memberCount - 1, expectedStandbyRank: memberCount - 2,
		},
		"by the next rank if the standby is silent too": {
			topCount: 1, bottomCount: faultBound - 1, expectedRank: 1, expectedStandbyRank: memberCount - 1,
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			g := startSmallestLargeGroup(t)
			ranking := broadcast.RankRelays(g.roster)
			g.senders = nil
			for rank, member := range ranking {
				if rank < test.topCount || rank >= memberCount-test.bottomCount {
					g.hosts[member].pausedUntil = g.elapsed + time.Hour
				} else {
					g.senders = append(g.senders, g.hosts[member])
					g.hosts[member].publish([]byte("halt"))
				}
			}
			g.runFor(5 * time.Second)
			for _, sender := range g.senders {
				engine := sender.process.engine
				if pendingCount := sender.countPendingBatches(); pendingCount > 0 {
					t.Fatalf("%s has %d undelivered batches, expected 0", sender, pendingCount)
				}
				rank, standbyRank := slices.Index(ranking, engine.GetRelay()), slices.Index(ranking, engine.GetStandby())
				changeCount := engine.GetCounters().TermChanges
				if rank != test.expectedRank || standbyRank != test.expectedStandbyRank || changeCount != 1 {
					t.Fatalf("%s has relay rank %d and standby rank %d after %d changes, expected %d and %d after 1",
						sender, rank, standbyRank, changeCount, test.expectedRank, test.expectedStandbyRank)
				}
			}
		})
	}
}

func TestNoSenderRelaysForItselfBecauseTheStandbyIsUnreachable(t *testing.T) {
	t.Parallel()
	g, ranking := startGroupWithoutStandby(t)
	g.hosts[ranking[0]].pausedUntil = g.elapsed + time.Hour
	g.observeTraffic = func(from *host, message wire.Message) {
		if message.GetKind() == wire.KindBlock && from.member != ranking[1] {
			t.Fatalf("%s sends a block, expected only blocks of member %d", from, ranking[1])
		}
	}
	senders := ranking[1 : len(ranking)-1]
	for _, member := range senders {
		g.hosts[member].publish([]byte("halt"))
	}
	hasPendingBatch := func(member int) bool { return g.hosts[member].countPendingBatches() > 0 }
	if !g.runUntil(5*time.Second, func() bool { return !slices.ContainsFunc(senders, hasPendingBatch) }) {
		t.Error("a bulletin is undelivered after 5 simulated seconds")
	}
}

func TestSlowRelayIsReplacedAlthoughTheStandbyIsSilent(t *testing.T) {
	const pauseCount, pauseTime = 200, 100 * time.Millisecond
	t.Parallel()
	g := startSmallestLargeGroup(t)
	ranking := broadcast.RankRelays(g.roster)
	g.hosts[ranking[len(ranking)-1]].pausedUntil = g.elapsed + time.Hour
	for range pauseCount {
		for _, member := range ranking[1 : g.roster.GetFaultBound()+2] {
			if sender := g.hosts[member]; sender.countPendingBatches() == 0 {
				sender.publish([]byte("halt"))
			}
		}
		g.hosts[ranking[0]].pausedUntil = g.elapsed + pauseTime
		if g.runFor(pauseTime + time.Microsecond); g.hosts[ranking[1]].process.engine.GetRelay() != ranking[0] {
			return
		}
	}
	t.Errorf("member %d is still the relay after %s, expected its successor", ranking[0], pauseCount*pauseTime)
}

// The faulty members include the relay, which omits one sender.
func TestSenderOnTheStandbyDoesNotLetFaultyMembersChangeTheTerm(t *testing.T) {
	const termCount = 5
	t.Parallel()
	g := startSmallestLargeGroup(t)
	ranking, faultBound := broadcast.RankRelays(g.roster), g.roster.GetFaultBound()
	sender := g.hosts[ranking[faultBound]]
	g.dropsMessage = func(from *host, to int, _ wire.Message) bool { return from == sender && to == ranking[0] }
	sender.publish([]byte("halt"))
	if !g.runUntil(time.Second, func() bool { return sender.countPendingBatches() == 0 }) {
		t.Fatal("the bulletin is undelivered after a simulated second")
	}
	for term := range uint64(termCount) {
		for _, honest := range ranking[faultBound:] {
			process := g.hosts[honest].process
			for _, faulty := range ranking[:faultBound] {
				process.schedule(0, func() { process.receiveMessage(faulty, &wire.Term{Requested: term + 1}) })
			}
		}
		g.runFor(100 * time.Millisecond)
	}
	if changeCount := sender.process.engine.GetCounters().TermChanges; changeCount > 1 {
		t.Errorf("the term changes %d times, expected at most once", changeCount)
	}
}

// Otherwise each batch could become too old for a stamp before its sender relays it.
func TestSenderWaitsOnlyOnceBeforeItRelaysForItself(t *testing.T) {
	t.Parallel()
	g, ranking := startGroupWithoutStandby(t)
	sender := g.hosts[ranking[1]]
	measureLatency := func(isOmitted bool) time.Duration {
		g.dropsMessage = func(from *host, to int, _ wire.Message) bool {
			return isOmitted && from == sender && to == ranking[0]
		}
		g.runFor(time.Second)
		publishedAt := g.elapsed
		sender.publish([]byte("halt"))
		g.runUntil(time.Minute, func() bool { return sender.countPendingBatches() == 0 })
		return g.elapsed - publishedAt
	}
	first := measureLatency(true)
	measureLatency(false)
	if second := measureLatency(true); second > first/2 {
		t.Errorf("the omissions delay a bulletin by %s and %s, expected at most half the second time", first, second)
	}
}
