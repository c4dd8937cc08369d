//go:build !race

package sim

import (
	"cmp"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// startBlockFlood has liar send each of the senders a block of one valid batch of size bytes in each interval, unless that sender has
// paused it. The blocks cost liar no processor time and no bandwidth. It adds the bytes that the senders read to readBytes.
func (g *largeGroup) startBlockFlood(liar *host, size int, interval time.Duration, readBytes *int) {
	head := liar.disk.heads[liar.member]
	batch := liar.signBatch(head, g.getTrueTime(), make([]byte, size))
	g.scheduleRepeatedly(interval, func() bool {
		round := liar.computeTimelyRound()
		link, err := g.roster.BuildLink(head, batch, round)
		if err != nil {
			g.t.Fatal(err)
		}
		block := wire.NewBlock(g.roster, liar.member, round, buildProposal(link))
		data := wire.Append(nil, block.SignSelfProposal(g.roster, placeholderSigner{}))
		for _, victim := range g.senders {
			if peers := victim.process.peers; len(peers.unread[liar.member]) == 0 {
				*readBytes += len(data)
				peers.runUnlessCrashed(time.Duration(len(data))*g.network.costs.byteTime, func() { peers.queueUnread(liar.member, data) })
			}
		}
		return true
	})
}

// Each member has half a core, and each faulty one offers it 1 MB/s. -members and -load select another case.
func TestFloodOfBlocksDelaysNoRelay(t *testing.T) {
	t.Parallel()
	const size, interval, maxBytesPerSecond = 96 << 10, 100 * time.Millisecond, 5e6
	g := newHealthyGroup(t, cmp.Or(*largeMemberCount, 61))
	g.skipsChecks = true
	g.startGroup()
	g.runUntil(time.Minute, func() bool { return !slices.ContainsFunc(g.senders, func(h *host) bool { return !h.isCurrent() }) })
	g.runFor(3 * time.Second)
	relay := g.hosts[g.senders[0].process.engine.GetRelays().Current]
	others := slices.DeleteFunc(slices.Clone(g.senders), func(h *host) bool { return h == relay })
	liars := others[:g.roster.GetFaultBound()]
	g.senders = append(slices.Clone(others[len(liars):]), relay)
	g.queuedCounts, g.network.costs = g.queuedCounts[:len(g.senders)], computeMachineCosts(2)
	recorder, readBytes := g.startLatencyRecorder(), 0
	g.generateZipfLoad()
	g.runFor(warmUpTime)
	recorder.measureFor(*loadDuration)
	t.Log("before the flood:", recorder)
	maxP99, changeCount := 2*recorder.getPercentile(99), relay.getCounters().TermChanges
	for _, liar := range liars {
		g.startBlockFlood(liar, size, interval, &readBytes)
	}
	var bytesPerSecond float64
	for range 2 {
		readBytes = 0
		recorder.measureFor(*loadDuration)
		bytesPerSecond = float64(readBytes) / float64(len(g.senders)) / loadDuration.Seconds()
		if t.Logf("a member reads %.1f MB/s: %s", bytesPerSecond/1e6, recorder); recorder.getPercentile(99) > maxP99 {
			t.Errorf("p99 is %s, expected at most %s", recorder.getPercentile(99), maxP99)
		}
	}
	if changeCount = relay.getCounters().TermChanges - changeCount; changeCount > 0 || bytesPerSecond > maxBytesPerSecond {
		t.Errorf("the relay has changed %d times, and a member reads %.0f bytes a second, expected no change and at most %.0f",
			changeCount, bytesPerSecond, maxBytesPerSecond)
	}
}
