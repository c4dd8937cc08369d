//go:build !race

package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/dispersal"
	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// startLoadedGroup returns 61 members that run time rounds and the peer layer under the reference load.
func startLoadedGroup(t *testing.T, seed uint64) *largeGroup {
	t.Helper()
	settings := settings{
		roster: testroster.NewGroup(61).Roster, maxDelay: 2 * time.Millisecond, maxSyncTime: 5 * time.Millisecond,
		maxSupplyLength: 32, runsPeerLayer: true, runsClockProtocol: true,
	}
	g := &largeGroup{simulation: newSimulation(settings, rand.New(rand.NewPCG(seed, 0)), nil), t: t}
	g.adversary.hasFairLottery = true
	g.senders, g.queuedCounts = g.hosts, make([]int, len(g.hosts))
	g.startGroup()
	g.generateZipfLoad()
	g.runFor(warmUpTime)
	return g
}

// publishLargeBodies lets random members publish bodies of size, at most one in each interval. It returns a pointer to their count.
func (g *largeGroup) publishLargeBodies(size int, interval time.Duration) (count *int) {
	count, body, nextAt := new(int), make([]byte, size), g.elapsed
	g.scheduleRepeatedly(100*time.Microsecond, func() bool {
		if g.elapsed >= nextAt && drawElement(g.random, g.senders...).publish(body) {
			*count, nextAt = *count+1, g.elapsed+interval
		}
		return true
	})
	return count
}

func (g *largeGroup) findOldestPendingAge() (age time.Duration) {
	for _, sender := range g.senders {
		for _, pending := range sender.process.publisher.pending {
			age = max(age, time.Duration(g.getTrueTime()-pending.MinAccepted))
		}
	}
	return age
}

// maxPendingAge is the default timeout of a publish request, less the time for which it may wait for a batch.
const maxPendingAge = 8 * time.Second

// measureDropInBandwidth returns the number of samples in which a member is without time, and the longest wait of a batch.
func measureDropInBandwidth(t *testing.T, seed uint64, bodySize int, dropsShards bool) (refusalCount int, oldestAge time.Duration) {
	t.Helper()
	const slowDuration = 10 * time.Second
	g := startLoadedGroup(t, seed)
	g.interceptsTransfer = func(from *host, transfer dissemination.Transfer, _ func()) bool {
		return dropsShards && from.member%3 == 1 && wire.Kind(transfer.Data[0]) == dispersal.KindShard &&
			from.process.engine.GetRelays().Current != from.member
	}
	// This body is in the tree before any member knows of the drop.
	g.senders[len(g.senders)-1].publish(make([]byte, 64<<10))
	g.runFor(2 * g.maxDelay)
	g.network.byteTime = time.Microsecond
	g.runFor(slowDuration / 10)
	largeCount := g.publishLargeBodies(bodySize, time.Duration(bodySize)*10*time.Microsecond)
	countBefore := g.countDeliveredBulletins()
	for end := g.elapsed + slowDuration; g.elapsed < end; g.runFor(10 * time.Millisecond) {
		oldestAge = max(oldestAge, g.findOldestPendingAge())
		if slices.ContainsFunc(g.hosts, func(h *host) bool { return !h.process.readNow().HasTime }) {
			refusalCount++
		}
	}
	t.Logf("%d bulletins, oldest batch %s, %d changes of relay",
		g.countDeliveredBulletins()-countBefore, oldestAge, g.hosts[0].getCounters().TermChanges-1)
	if *largeCount < 3 {
		t.Errorf("the senders published %d large bodies, expected at least 3", *largeCount)
	}
	return refusalCount, oldestAge
}

func TestGroupKeepsTimeAndDeliversAfterADropInBandwidth(t *testing.T) {
	for _, test := range []struct {
		bodySize    int
		dropsShards bool
	}{{64 << 10, false}, {64 << 10, true}, {evidence.MaxBodySize, false}} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			t.Parallel()
			refusalCount, oldestAge := measureDropInBandwidth(t, *firstSeed, test.bodySize, test.dropsShards)
			if refusalCount > 0 || oldestAge > maxPendingAge {
				t.Errorf("%d samples have a member without time and a batch waits %s, expected 0 and at most %s",
					refusalCount, oldestAge, maxPendingAge)
			}
		})
	}
}

// With this seed, a body of the greatest size precedes the large batches that have waited since the drop.
func TestLargeBatchBehindTheLargestOnSlowLinksMeetsItsTimeout(t *testing.T) {
	t.Parallel()
	const seed = 8
	var violation error
	if _, oldestAge := measureDropInBandwidth(t, seed, evidence.MaxBodySize, false); oldestAge > maxPendingAge {
		violation = fmt.Errorf("a batch waits %s, expected at most %s", oldestAge, maxPendingAge)
	}
	knownbug.ReportRace(t, "K160", violation)
}
