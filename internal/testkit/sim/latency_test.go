//go:build !race

package sim

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"
)

var (
	uplinkMegabits = flag.Int("uplink-mbit", 1000, "the rate of each uplink in TestLatencyOnSeparateMachines, in Mbit/s")
	slowdownFactor = flag.Int("slowdown", 1, "the factor on the processor costs of TestLatencyOnSeparateMachines")
)

// computeMachineCosts returns factor times the costs of one core with AVX-512 IFMA.
func computeMachineCosts(factor time.Duration) processorCosts {
	return processorCosts{
		packetTime: factor * 15 * time.Microsecond, byteTime: factor * time.Nanosecond, messageTime: factor * 5 * time.Microsecond,
		signatureTime: factor * 4 * time.Microsecond, itemTime: factor * 8 * time.Microsecond,
	}
}

// Each member has one core and an uplink. -members, -faulty and -load select another case.
func TestLatencyOnSeparateMachines(t *testing.T) {
	t.Parallel()
	memberCount, faultyCount, maxP99 := 101, 0, 400*time.Millisecond
	if *largeMemberCount > 0 {
		memberCount, faultyCount = *largeMemberCount, *largeFaultyCount
	}
	g := newHealthyGroup(t, memberCount)
	g.network.byteTime = 8 * time.Microsecond / time.Duration(*uplinkMegabits)
	if faultyCount > 0 {
		maxP99 *= 2
		g.adversary.corruptMembers(faultyCount)
		g.senders = slices.DeleteFunc(g.senders, func(h *host) bool { return !g.adversary.isHonestSender(h.member) })
		g.queuedCounts = g.queuedCounts[:len(g.senders)]
	}
	rand.New(rand.NewPCG(*firstSeed, 1)).Shuffle(len(g.senders), func(i, j int) { g.senders[i], g.senders[j] = g.senders[j], g.senders[i] })
	g.skipsChecks = *largeMemberCount > 0
	g.startGroup()
	g.runUntil(time.Minute, func() bool { return !slices.ContainsFunc(g.senders, func(h *host) bool { return !h.isCurrent() }) })
	g.runFor(3 * time.Second)
	g.network.costs = computeMachineCosts(time.Duration(*slowdownFactor))
	recorder := g.startLatencyRecorder()
	g.generateZipfLoad()
	g.runFor(warmUpTime)
	recorder.measureFor(*loadDuration)
	if t.Log(recorder); recorder.getPercentile(99) > maxP99 {
		t.Errorf("p99 is %s, expected at most %s", recorder.getPercentile(99), maxP99)
	}
}

// latencyRecorder measures the time from each bulletin's arrival to its delivery at the slowest honest sender's host.
type latencyRecorder struct {
	*largeGroup
	// arrivals has, by index in senders, the times of the bulletins after the first deliveredCounts.
	arrivals        [][]time.Duration
	deliveredCounts []uint64
	latencies       []time.Duration
	summary         string
}

// startLatencyRecorder precedes the first bulletin.
func (g *largeGroup) startLatencyRecorder() *latencyRecorder {
	r := &latencyRecorder{largeGroup: g, arrivals: make([][]time.Duration, len(g.senders)), deliveredCounts: make([]uint64, len(g.senders))}
	g.observeBulletin = func(sender int) { r.arrivals[sender] = append(r.arrivals[sender], g.elapsed) }
	g.scheduleRepeatedly(time.Millisecond, func() bool {
		for index, sender := range g.senders {
			isBehind := func(h *host) bool { return h.disk.heads[sender.member].LastSequence <= r.deliveredCounts[index] }
			for len(r.arrivals[index]) > 0 && !slices.ContainsFunc(g.senders, isBehind) {
				r.latencies, r.arrivals[index] = append(r.latencies, g.elapsed-r.arrivals[index][0]), r.arrivals[index][1:]
				r.deliveredCounts[index]++
			}
		}
		return true
	})
	return r
}

// measureFor keeps the latencies of the next duration. A bulletin that is older than all of them at its end counts with its age.
func (r *latencyRecorder) measureFor(duration time.Duration) {
	for _, h := range r.hosts {
		h.processor.busyTime, h.processor.receivedPacketCount, h.processor.sentByteCount = 0, 0, 0
	}
	r.latencies = nil
	before := r.senders[0].getCounters()
	r.runFor(duration)
	deliveredCount, longest := len(r.latencies), slices.Max(append(r.latencies, 0))
	for _, arrival := range slices.Concat(r.arrivals...) {
		if r.elapsed-arrival > longest {
			r.latencies = append(r.latencies, r.elapsed-arrival)
		}
	}
	slices.Sort(r.latencies)
	after, relay := r.senders[0].getCounters(), r.hosts[r.senders[0].process.engine.GetRelays().Current].processor
	blockCount, seconds := max(1, int(after.Votes-before.Votes)), duration.Seconds()
	r.summary = fmt.Sprintf("%d bulletins, %d blocks, %d changes of relay; the relay: %.2f cores, %d packets a block, %.0f MB/s",
		deliveredCount, blockCount, after.TermChanges-before.TermChanges,
		relay.busyTime.Seconds()/seconds, relay.receivedPacketCount/blockCount, float64(relay.sentByteCount)/1e6/seconds)
}

func (r *latencyRecorder) getPercentile(percent int) time.Duration {
	return r.latencies[(len(r.latencies)-1)*percent/100].Round(time.Millisecond)
}

func (r *latencyRecorder) String() string {
	return fmt.Sprintf("p50 %s, p99 %s; %s", r.getPercentile(50), r.getPercentile(99), r.summary)
}
