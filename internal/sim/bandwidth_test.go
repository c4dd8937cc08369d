package sim

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// slowByteTime is that of a link of 1 MB/s, and slowProbeTime that of a probe on it.
const slowByteTime, slowProbeTime = time.Microsecond, wire.ProbePaddingSize * time.Microsecond

func (s *simulation) countSlowUplinks() (count int) {
	for _, h := range s.hosts {
		if h.process.engine.GetUplink().ByteTime > 0 {
			count++
		}
	}
	return count
}

// publishEverywhere lets every host propose size bytes every 20 ms, as far as its window allows.
func (s *simulation) publishEverywhere(size int, duration time.Duration) {
	for end := s.elapsed + duration; s.elapsed < end; s.runFor(20 * time.Millisecond) {
		for _, h := range s.hosts {
			if h.process.engine.GetWindow().MaxSize > 0 {
				h.publish(make([]byte, size))
			}
		}
	}
}

func TestDropInBandwidthCausesNoRetryAndKeepsTheRelay(t *testing.T) {
	s := startSimulationWithLifetime(10, 2*time.Second)
	s.publishEverywhere(2000, time.Second)
	if count := s.countSlowUplinks(); count != 0 {
		t.Fatalf("%d uplinks count as slow before the drop, expected 0", count)
	}
	s.network.byteTime = slowByteTime
	s.publishEverywhere(2000, 2*time.Second)
	var heights []uint64
	for _, h := range s.hosts {
		heights = append(heights, h.process.engine.GetStreamStatus(h.member).Head.Height)
	}
	s.publishEverywhere(2000, 4*time.Second)
	for _, h := range s.hosts {
		engine := h.process.engine
		if byteTime := engine.GetUplink().ByteTime; byteTime < slowByteTime/2 || byteTime > 4*slowByteTime {
			t.Errorf("%s measures %s for a byte, expected about %s", h, byteTime, slowByteTime)
		}
		if counters := engine.GetCounters(); counters.TermChanges+counters.Retries > 0 {
			t.Errorf("%s has %d new terms and %d retries, expected 0", h, counters.TermChanges, counters.Retries)
		}
		if engine.GetStreamStatus(h.member).Head.Height == heights[h.member] {
			t.Errorf("%s delivered no batch of its own on slow links", h)
		}
	}
	s.network.byteTime = 0
	if !s.runUntil(10*time.Second, func() bool { return s.countSlowUplinks() == 0 }) {
		t.Errorf("%d uplinks count as slow after the repair, expected 0", s.countSlowUplinks())
	}
}

func TestLateRelayDoesNotMakeUplinksSeemSlow(t *testing.T) {
	s := startHealthySimulation(10)
	ranking := broadcast.RankRelays(s.roster)
	s.hosts[ranking[0]].pausedUntil = s.elapsed + time.Minute
	for _, member := range ranking[1:] {
		s.hosts[member].publish([]byte("halt"))
	}
	for range 100 {
		if s.runFor(10 * time.Millisecond); s.countSlowUplinks() > 0 {
			t.Fatalf("%d uplinks count as slow, expected 0", s.countSlowUplinks())
		}
	}
	if relay := s.hosts[ranking[1]].process.engine.GetRelay(); relay == ranking[0] {
		t.Errorf("member %d is still the relay, expected its successor", relay)
	}
}

func TestIdleGroupSendsNoBandwidthProbe(t *testing.T) {
	s := startHealthySimulation(4)
	s.observeTraffic = func(from *host, message wire.Message) {
		if message.GetKind() == wire.KindBandwidthProbe {
			t.Fatalf("%s sends a probe at %s, expected none", from, s.elapsed)
		}
	}
	s.publishEverywhere(100, time.Second)
	s.runFor(time.Second)
}

// submitOpening queues a new opening entry at a relay, and returns it.
func (n *testedNode) submitOpening(incarnation uint64) evidence.Entry {
	opening := n.signOpening(incarnation, nil)
	n.receive(senderMember, &wire.Submit{Entries: []evidence.Entry{opening}})
	return opening
}

func (n *testedNode) runTicks(duration time.Duration) {
	for end := n.elapsed + duration; n.elapsed < end; {
		n.advanceTime(20 * time.Millisecond)
	}
}

func TestFaultyPeerCannotMakeAnUplinkSeemSlow(t *testing.T) {
	for _, faultyPeer := range []int{relayMember, otherMember} {
		relay, faultyProbeCount := startRelay(t), 0
		relay.getProbeTime = func(peer int) time.Duration {
			if peer != faultyPeer {
				return 0
			}
			faultyProbeCount++
			return slowProbeTime
		}
		relay.submitOpening(1)
		for range 50 {
			if relay.runTicks(time.Millisecond); !relay.engine.GetUplink().IsFast() {
				t.Fatalf("uplink is %+v, expected a fast one", relay.engine.GetUplink())
			}
		}
		if faultyProbeCount > 1 {
			t.Errorf("the faulty peer got %d probes, expected at most 1", faultyProbeCount)
		}
	}
}

func TestUnansweredProbesDelayABlockOnlyForAWhile(t *testing.T) {
	relay := startRelay(t)
	relay.getProbeTime = func(int) time.Duration { return never }
	relay.runTicks(100 * time.Millisecond)
	// The nonce is not that of any probe.
	relay.receive(relayMember, &wire.BandwidthReport{})
	relay.receive(otherMember, &wire.BandwidthReport{})
	opening := relay.submitOpening(1)
	if relay.findBlock(opening) != nil {
		t.Fatal("the relay sent a block during a measurement, expected none")
	}
	if relay.runTicks(10 * time.Second); relay.findBlock(opening) == nil {
		t.Error("the relay sent no block after the measurement failed, expected one")
	}
}

func TestNewLinkEndsTheWaitForLostProbes(t *testing.T) {
	relay := startRelay(t)
	relay.getProbeTime = func(int) time.Duration { return never }
	relay.runTicks(200 * time.Millisecond)
	relay.getProbeTime = nil
	relay.engine.SetReachable(relay.readNow(), senderMember, true)
	if relay.runTicks(time.Millisecond); !relay.engine.GetUplink().IsFast() {
		t.Errorf("uplink is %+v, expected a fast one", relay.engine.GetUplink())
	}
}

func TestSlowRelayRepeatsAnExpiredBlockOnce(t *testing.T) {
	relay := startRelay(t)
	relay.getProbeTime = func(int) time.Duration { return slowProbeTime }
	opening, count := relay.submitOpening(1), 0
	for range 20 {
		relay.runTicks(relay.Limits.BlockLifetime / 4)
		if relay.findBlock(opening) != nil {
			count++
		}
		relay.sent = nil
	}
	if count != 2 {
		t.Errorf("the relay sent the entry in %d blocks, expected 2", count)
	}
}

func TestCertificateIsForAllPeersOnSlowLinks(t *testing.T) {
	s := startSimulationWithLifetime(10, 2*time.Second)
	s.network.byteTime = slowByteTime
	s.publishEverywhere(2000, 2*time.Second)
	blockCount := 0
	s.observeTraffic = func(_ *host, message wire.Message) {
		// A certificate rides on a block only after direct copies to some senders, which no tree can carry.
		if block, isBlock := message.(*wire.Block); isBlock {
			if blockCount++; block.Previous != nil {
				t.Fatal("a block carries a certificate, expected that all peers have been sent it")
			}
		}
	}
	if s.publishEverywhere(2000, 2*time.Second); blockCount == 0 {
		t.Error("the relay sent no block, expected some")
	}
}

func TestBulkBatchSharesNoBlockOnSlowLinks(t *testing.T) {
	const bulkSize = 40 << 10
	s := startSimulationWithLifetime(10, 2*time.Second)
	s.network.byteTime = slowByteTime
	s.publishEverywhere(2000, 2*time.Second)
	s.runFor(2 * time.Second)
	bulkCount := 0
	s.observeTraffic = func(_ *host, message wire.Message) {
		block, isBlock := message.(*wire.Block)
		if !isBlock || len(wire.Append(nil, block)) < bulkSize {
			return
		}
		bulkCount++
		for _, entry := range block.Entries {
			if batch, isBatch := entry.(*evidence.Batch); isBatch && batch.Size < bulkSize {
				t.Fatalf("a batch of %d bytes shares a block with a bulk batch", batch.Size)
			}
		}
	}
	for _, h := range s.hosts[:3] {
		h.publish(make([]byte, bulkSize))
	}
	if s.publishEverywhere(500, 3*time.Second); bulkCount == 0 {
		t.Error("no block has a bulk batch, expected 3")
	}
}
