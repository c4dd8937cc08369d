//go:build !race

package sim

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// measureLatencies runs the load for duration. It returns the sorted times from a bulletin's arrival until all members have stored it.
func (g *largeGroup) measureLatencies(duration time.Duration) (latencies []time.Duration) {
	arrivals, storedCounts := make([][]time.Duration, len(g.senders)), make([]uint64, len(g.senders))
	g.observeBulletin = func(sender int) { arrivals[sender] = append(arrivals[sender], g.elapsed) }
	g.generateZipfLoad()
	for end := g.elapsed + duration; g.elapsed < end; g.runFor(time.Millisecond) {
		for index, sender := range g.senders {
			isMissing := func(h *host) bool { return h.disk.heads[sender.member].LastSequence <= storedCounts[index] }
			for ; !slices.ContainsFunc(g.hosts, isMissing); storedCounts[index]++ {
				latencies = append(latencies, g.elapsed-arrivals[index][storedCounts[index]])
			}
		}
	}
	slices.Sort(latencies)
	return latencies
}

func TestLatencyBetweenThreeSitesIsNearItsFloor(t *testing.T) {
	// A bulletin crosses between the sites six times, and waits for two syncs. Its link first waits one cycle for that of its parent.
	const siteDelay, maxSyncTime = 7500 * time.Microsecond, 3 * time.Millisecond
	const floor = 8*siteDelay + 3*maxSyncTime
	settings := settings{
		roster: testroster.NewGroup(61).Roster, maxDelay: 500 * time.Microsecond, maxSyncTime: maxSyncTime, siteDelay: siteDelay,
		maxSupplyLength: 1000, runsPeerLayer: true,
	}
	g := &largeGroup{simulation: newSimulation(settings, rand.New(rand.NewPCG(*firstSeed, 0)), nil), t: t}
	g.senders, g.queuedCounts = g.hosts, make([]int, len(g.hosts))
	g.startGroup()
	g.waitUntilCurrent()
	latencies := g.measureLatencies(2 * time.Second)
	p99 := latencies[len(latencies)*99/100]
	t.Logf("p50 %s and p99 %s, with a floor of %s", latencies[len(latencies)/2], p99, floor)
	if limit := floor * 4 / 3; p99 > limit || len(latencies) < 5000 {
		t.Errorf("%d bulletins have a p99 of %s, expected at least 5000 and at most %s", len(latencies), p99, limit)
	}
}
