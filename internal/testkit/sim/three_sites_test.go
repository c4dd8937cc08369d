//go:build !race

package sim

import (
	"fmt"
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

const (
	siteDelay, siteSyncTime = 7500 * time.Microsecond, 3 * time.Millisecond
	// A bulletin crosses between the sites six times, and waits for two syncs. Its link first waits one cycle for that of its parent.
	siteLatencyFloor = 8*siteDelay + 3*siteSyncTime
)

// startThreeSites returns a group whose members can all publish.
func startThreeSites(t *testing.T) *largeGroup {
	t.Helper()
	settings := settings{
		roster: testroster.NewGroup(61).Roster, maxDelay: 500 * time.Microsecond, maxSyncTime: siteSyncTime, siteDelay: siteDelay,
		maxSupplyLength: 1000, runsPeerLayer: true,
	}
	g := &largeGroup{simulation: newSimulation(settings, rand.New(rand.NewPCG(*firstSeed, 0)), nil), t: t}
	g.senders, g.queuedCounts = g.hosts, make([]int, len(g.hosts))
	g.startGroup()
	return g
}

// checkLatency returns an error if the p99 of 2 s of load is above limit.
func (g *largeGroup) checkLatency(limit time.Duration) error {
	latencies := g.measureLatencies(2 * time.Second)
	if len(latencies) < 5000 {
		g.t.Fatalf("%d bulletins are stored, expected at least 5000", len(latencies))
	}
	p99 := latencies[len(latencies)*99/100]
	g.t.Logf("p50 %s and p99 %s, with a floor of %s", latencies[len(latencies)/2], p99, siteLatencyFloor)
	if p99 > limit {
		return fmt.Errorf("the p99 is %s, expected at most %s", p99, limit)
	}
	return nil
}

func TestLatencyBetweenThreeSitesIsNearItsFloor(t *testing.T) {
	g := startThreeSites(t)
	g.waitUntilCurrent()
	if err := g.checkLatency(siteLatencyFloor * 4 / 3); err != nil {
		t.Error(err)
	}
}

func TestLoadAtAColdStartIsNotHeld(t *testing.T) {
	t.Parallel()
	// The three-phase protocol met this limit.
	const limit = 116 * time.Millisecond
	if err := startThreeSites(t).checkLatency(limit); err != nil {
		t.Error(err)
	}
}
