//go:build !race

package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestLargeGroupReplacesSilentRelays(t *testing.T) {
	const memberCount = evidence.MaxSmallGroupSize + 1
	for name, isFair := range map[string]bool{"that would win the next draws": false, "in a random draw": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			settings := buildHealthySettings(memberCount)
			settings.roster = testroster.NewGroup(memberCount).Roster
			g := &largeGroup{simulation: newSimulation(settings, rand.New(rand.NewPCG(0, 0)), nil), t: t}
			g.adversary.hasFairLottery, g.senders = isFair, g.hosts
			g.startGroup()
			g.runFor(time.Second)
			silent, honest := g.listNextRelays(g.roster.GetFaultBound())
			for _, h := range silent {
				h.pausedUntil = g.elapsed + time.Hour
			}
			initialCounts := map[*host]uint64{}
			for _, h := range honest {
				initialCounts[h] = h.getCounters().TermChanges
			}
			g.requireDelivery(t, honest, 5*time.Second)
			g.runFor(5 * time.Second)
			expectedRelay := honest[0].process.engine.GetRelays().Current
			if g.hosts[expectedRelay].pausedUntil > g.elapsed {
				t.Fatalf("the relay is the silent member %d, expected a running one", expectedRelay)
			}
			for _, h := range honest {
				relay, changeCount := h.process.engine.GetRelays().Current, h.getCounters().TermChanges-initialCounts[h]
				if relay != expectedRelay || changeCount != 1 {
					t.Fatalf("%s has relay %d after %d changes, expected %d after 1", h, relay, changeCount, expectedRelay)
				}
			}
		})
	}
}
