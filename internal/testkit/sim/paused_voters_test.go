//go:build !race

package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// Each quorum needs all 41 honest members. One of them at a time, never the relay, pauses for 200 of every 300 ms.
func TestPausesOfNeededVotersReplaceNoRelay(t *testing.T) {
	t.Parallel()
	const pauseCount, maxChangeCount = 40, 4
	settings := settings{
		roster: testroster.NewGroup(61).Roster, maxDelay: time.Millisecond, maxSyncTime: 2 * time.Millisecond, maxSupplyLength: 1000,
	}
	g := &largeGroup{simulation: newSimulation(settings, rand.New(rand.NewPCG(0, 0)), nil), t: t}
	g.adversary.hasFairLottery, g.senders = true, g.hosts
	g.startGroup()
	g.waitUntilCurrent()
	honest, silent := g.listNextRelays(g.roster.GetQuorumSize())
	for _, h := range silent {
		h.pausedUntil = g.elapsed + time.Hour
	}
	g.senders, g.queuedCounts = honest, make([]int, len(honest))
	g.generateZipfLoad()
	g.runFor(warmUpTime)
	observer := honest[0]
	initialCount := observer.getCounters().TermChanges
	for index := range pauseCount {
		if paused := honest[1+index]; paused.member != observer.process.engine.GetRelays().Current {
			paused.pausedUntil = g.elapsed + 200*time.Millisecond
		}
		g.runFor(300 * time.Millisecond)
	}
	if count := observer.getCounters().TermChanges - initialCount; count > maxChangeCount {
		t.Errorf("%d pauses cause %d changes of relay, expected at most %d", pauseCount, count, maxChangeCount)
	}
}
