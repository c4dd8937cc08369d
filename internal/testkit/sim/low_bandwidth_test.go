//go:build !race

package sim

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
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

func (g *largeGroup) hasMemberWithoutTime() bool {
	return slices.ContainsFunc(g.hosts, func(h *host) bool { return !h.process.readNow().HasTime })
}

// measureDropInBandwidth returns the number of samples in which a member is without time, and the longest wait of a batch.
// It requires that the group then meets both limits again, on the same links and under the same load.
func measureDropInBandwidth(t *testing.T, seed uint64, bodySize int, dropsShards bool) (refusalCount int, oldestAge time.Duration) {
	t.Helper()
	const slowDuration, recoveryTimeout = 10 * time.Second, time.Minute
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
		if g.hasMemberWithoutTime() {
			refusalCount++
		}
	}
	t.Logf("%d bulletins, oldest batch %s, %d changes of relay",
		g.countDeliveredBulletins()-countBefore, oldestAge, g.hosts[0].getCounters().TermChanges-1)
	if *largeCount < 3 {
		t.Errorf("the senders published %d large bodies, expected at least 3", *largeCount)
	}
	if !g.runUntil(recoveryTimeout, func() bool { return !g.hasMemberWithoutTime() && g.findOldestPendingAge() <= maxPendingAge }) {
		t.Errorf("after another %s a batch has waited %s, limit is %s; a member is without time: %t",
			recoveryTimeout, g.findOldestPendingAge(), maxPendingAge, g.hasMemberWithoutTime())
	}
	return refusalCount, oldestAge
}

// K24 and K160 occur in a minority of the runs. Each case must meet both limits with the first seed, and at least half of all runs must.
func TestGroupKeepsTimeAndDeliversAfterADropInBandwidth(t *testing.T) {
	const seedCount = 4
	tests := []struct {
		bodySize    int
		dropsShards bool
	}{{64 << 10, false}, {64 << 10, true}, {evidence.MaxBodySize, false}}
	var violationCount atomic.Int64
	t.Cleanup(func() {
		if totalCount, runCount := int(violationCount.Load()), seedCount*len(tests); totalCount > runCount/2 {
			t.Errorf("%d of %d runs miss a limit, expected at most half", totalCount, runCount)
		}
	})
	for _, test := range tests {
		for seed := *firstSeed; seed < *firstSeed+seedCount; seed++ {
			t.Run(fmt.Sprintf("%+v,seed:%d", test, seed), func(t *testing.T) {
				t.Parallel()
				refusalCount, oldestAge := measureDropInBandwidth(t, seed, test.bodySize, test.dropsShards)
				var lapse, delay error
				if refusalCount > 0 {
					lapse = fmt.Errorf("%d samples have a member without time, expected 0", refusalCount)
				}
				if oldestAge > maxPendingAge {
					delay = fmt.Errorf("a batch waits %s, expected at most %s", oldestAge, maxPendingAge)
				}
				if violation := errors.Join(lapse, delay); violation != nil {
					t.Log(violation)
					if violationCount.Add(1); seed == *firstSeed {
						t.Error(violation)
					}
				}
			})
		}
	}
}

// With each of these loads, about half of the seeds show the bug.
func TestNoBatchOutlastsItsRequestAfterADropInBandwidth(t *testing.T) {
	t.Parallel()
	knownbug.ExpectFailure(t, "K160", findViolation(func(seed uint64) error {
		bodySize, dropsShards := evidence.MaxBodySize, seed%2 == 1
		if dropsShards {
			bodySize = 64 << 10
		}
		if _, oldestAge := measureDropInBandwidth(t, seed, bodySize, dropsShards); oldestAge > maxPendingAge {
			return fmt.Errorf("a batch waits %s, expected at most %s", oldestAge, maxPendingAge)
		}
		return nil
	}))
}
