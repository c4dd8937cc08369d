//go:build !race

package sim

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/clock"
	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// floodTrial has an idle group that runs time rounds through its trees.
type floodTrial struct {
	largeGroup
	faulty, honest []*host
}

func startFloodTrial(t *testing.T, memberCount, uplinkMegabits int) *floodTrial {
	t.Helper()
	settings := settings{
		roster: testroster.NewGroup(memberCount).Roster, maxDelay: time.Millisecond, maxSyncTime: 2 * time.Millisecond,
		maxSupplyLength: 1000, runsPeerLayer: true, runsClockProtocol: true,
	}
	f := &floodTrial{largeGroup: largeGroup{simulation: newSimulation(settings, rand.New(rand.NewPCG(*firstSeed, 0)), nil), t: t}}
	f.adversary.hasFairLottery, f.network.byteTime = true, 8*time.Microsecond/time.Duration(uplinkMegabits)
	f.senders, f.honest, f.queuedCounts = f.hosts, f.hosts, make([]int, memberCount)
	f.startGroup()
	f.waitUntilCurrent()
	return f
}

func hasTime(h *host) bool { return h.process.readNow().HasTime }

// interruptTime has all sources fail until no member has time, and runs until all have it again.
func (f *floodTrial) interruptTime() {
	f.t.Helper()
	for _, h := range f.hosts {
		h.clock.degradedUntil = never
	}
	hasLapsed := f.runUntil(time.Minute, func() bool { return !slices.ContainsFunc(f.hosts, hasTime) })
	f.runFor(100 * time.Millisecond)
	for _, h := range f.hosts {
		h.clock.degradedUntil = f.elapsed
	}
	if !hasLapsed || !f.runUntil(time.Minute, func() bool { return !f.hasMemberWithoutTime() }) {
		f.t.Fatalf("time has lapsed: %t, expected a lapse and its end", hasLapsed)
	}
	f.runFor(100 * time.Millisecond)
}

// silenceMembers makes f members faulty, from the one at offset after the relay on. They stay reachable.
func (f *floodTrial) silenceMembers(offset int) {
	first := f.getRelayHost().member + offset
	rotated := slices.Concat(f.hosts, f.hosts)[first : first+len(f.hosts)]
	f.faulty, f.honest = rotated[:f.roster.GetFaultBound()], rotated[f.roster.GetFaultBound():]
	corruptHosts(f.faulty, computeComplement(indexSet{}), behaviors{omitsVictims: true})
	f.interceptsTransfer = func(from *host, _ dissemination.Transfer, _ func()) bool { return from.liar != nil }
}

func (f *floodTrial) captureBundle() (bundle []byte) {
	f.observeArrival = func(_ *host, arrival *dissemination.Arrival) {
		if arrival.Message[0] == clock.KindBundle {
			bundle = arrival.Message
		}
	}
	f.runUntil(time.Minute, func() bool { return bundle != nil })
	return bundle
}

// floodForwarders has each of roots ask each of forwarders, once in each interval, to send message to the most children.
func (f *floodTrial) floodForwarders(roots, forwarders []*host, message []byte, interval time.Duration) {
	childCount := 2 * dissemination.ComputeShape(len(f.hosts)).Fanout
	f.scheduleRepeatedly(interval, func() bool {
		for _, root := range roots {
			for _, forwarder := range forwarders {
				envelope := &dissemination.Envelope{Root: root.member, Sequence: uint64(f.elapsed), Message: message}
				for _, index := range f.random.Perm(len(f.honest)) {
					if child := f.honest[index]; child != forwarder && len(envelope.Routes) < childCount {
						envelope.Routes = append(envelope.Routes, dissemination.Route{Member: child.member, Parent: forwarder.member})
					}
				}
				data := dissemination.EncodeEnvelope(envelope)
				f.transmitMessage(root, forwarder.member, func(receiver *process) { receiver.peers.queueUnread(root.member, data) })
			}
		}
		return true
	})
}

// checkTime requires that all honest members have time throughout duration.
func (f *floodTrial) checkTime(duration time.Duration) error {
	lacksTime := func(h *host) bool { return !hasTime(h) }
	if f.runUntil(duration, func() bool { return slices.ContainsFunc(f.honest, lacksTime) }) {
		return fmt.Errorf("%s has no time at %s, expected no lapse", f.honest[slices.IndexFunc(f.honest, lacksTime)], f.elapsed)
	}
	return nil
}

// floodRecoveryTime covers the first lapses, and the copies from before them. The simulated uplinks queue without a bound.
const floodRecoveryTime = 15 * time.Second

func TestFloodOfFaultyOpenersInterruptsTimeOnce(t *testing.T) {
	t.Parallel()
	f := startFloodTrial(t, 61, 50)
	bundle := f.captureBundle()
	f.silenceMembers(1)
	f.floodForwarders(f.faulty, f.honest[:2], bundle, 100*time.Millisecond)
	if f.checkTime(floodRecoveryTime) == nil {
		t.Fatal("the flood causes no lapse, expected one")
	}
	f.runFor(floodRecoveryTime)
	if err := f.checkTime(10 * time.Second); err != nil {
		t.Fatal(err)
	}
	f.requireDelivery(t, f.honest[:4], time.Second)
}

// After a lapse every forwarder limits its copies. The faulty openers then use their bursts together, at all forwarders.
func TestFloodAtAllForwardersCausesNoFurtherLapse(t *testing.T) {
	for _, uplinkMegabits := range []int{50, 10} {
		t.Run(fmt.Sprintf("%d Mbit", uplinkMegabits), func(t *testing.T) {
			t.Parallel()
			f := startFloodTrial(t, 61, uplinkMegabits)
			f.interruptTime()
			bundle := f.captureBundle()
			f.silenceMembers(1)
			f.floodForwarders(f.faulty, f.honest, bundle, 300*time.Millisecond)
			if err := f.checkTime(10 * time.Second); uplinkMegabits < 50 {
				knownbug.ExpectFailure(t, "F731", err)
			} else if err != nil {
				t.Fatal(err)
			}
		})
	}
}

func TestRelayThatFloodsItsForwardersIsReplaced(t *testing.T) {
	t.Parallel()
	f := startFloodTrial(t, 61, 50)
	f.silenceMembers(0)
	message := make([]byte, 100_000)
	message[0] = byte(wire.KindCertificate)
	f.floodForwarders(f.faulty[:1], f.honest[:2], message, 100*time.Millisecond)
	if !f.runUntil(floodRecoveryTime, func() bool { return f.honest[0].process.engine.GetRelays().Current != f.faulty[0].member }) {
		t.Fatalf("the flooding member is still the relay after %s, expected another", floodRecoveryTime)
	}
	f.runFor(time.Second)
	if err := f.checkTime(5 * time.Second); err != nil {
		t.Fatal(err)
	}
}

// A large group tolerates a slow relay, so it would keep one whose copies the forwarders limit.
func TestLapsesOfTimeLeaveALargeGroupItsThroughput(t *testing.T) {
	for lapseCount, expectedChangeCount := range map[int]uint64{1: 0, 2: 1} {
		t.Run(fmt.Sprintf("%d lapses", lapseCount), func(t *testing.T) {
			t.Parallel()
			f := startFloodTrial(t, 151, 1000)
			initialCount := f.hosts[0].getCounters().TermChanges
			for range lapseCount {
				f.interruptTime()
			}
			const duration, expectedCount = 3 * time.Second, bulletinsPerMillisecond * 2000
			f.generateZipfLoad()
			f.runFor(duration)
			count, changeCount := f.countDeliveredBulletins(), f.hosts[0].getCounters().TermChanges-initialCount
			if count < expectedCount || changeCount != expectedChangeCount {
				t.Errorf("%d bulletins in %s with %d changes of relay, expected at least %d with %d",
					count, duration, changeCount, expectedCount, expectedChangeCount)
			}
		})
	}
}
