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
				if pendingCount := len(sender.process.publisher.pending); pendingCount > 0 {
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
