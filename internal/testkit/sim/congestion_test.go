package sim

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// publishWindow lets h propose batches of the target size for duration, and returns the largest such size.
func publishWindow(h *host, duration time.Duration) (maxTargetSize int) {
	for end := h.elapsed + duration; h.elapsed < end; h.runFor(time.Millisecond) {
		if size := h.process.engine.GetWindow().TargetSize; size > 0 {
			maxTargetSize = max(maxTargetSize, size)
			h.publish(make([]byte, size/2))
		}
	}
	return maxTargetSize
}

func startHealthySimulation(memberCount int) *simulation {
	return startSimulationWithLifetime(memberCount, 400*time.Millisecond)
}

func startSimulationWithLifetime(memberCount int, blockLifetime time.Duration) *simulation {
	settings := buildHealthySettings(memberCount)
	settings.roster = getRoster(memberCount, blockLifetime)
	s := newSimulation(settings, rand.New(rand.NewPCG(0, 0)), nil)
	s.startHosts()
	s.runFor(5 * blockLifetime)
	return s
}

// startSlowedSender returns a sender that has adapted to slowDown, and its target size before that.
func startSlowedSender(slowDown func(s *simulation)) (sender *host, initialSize int) {
	s := startHealthySimulation(4)
	sender = s.hosts[0]
	initialSize = publishWindow(sender, 100*time.Millisecond)
	slowDown(s)
	publishWindow(sender, 3*time.Second)
	return sender, initialSize
}

func TestSenderWindowFollowsDeliveryDelay(t *testing.T) {
	sender, initialSize := startSlowedSender(func(s *simulation) { s.maxDelay = 100 * time.Millisecond })
	if size := publishWindow(sender, time.Second); size == 0 || size > initialSize/16 {
		t.Errorf("target size is %d with slow deliveries, expected 1 to %d", size, initialSize/16)
	}
	sender.maxDelay = time.Millisecond
	if size := publishWindow(sender, time.Second); size < initialSize/2 {
		t.Errorf("target size is %d after the recovery, expected at least %d", size, initialSize/2)
	}
}

// Each delivery exceeds the target delay, although no entry waits for space in a block.
func TestLongBlockCyclesDoNotShrinkTheWindow(t *testing.T) {
	sender, initialSize := startSlowedSender(func(s *simulation) { s.maxSyncTime = 150 * time.Millisecond })
	if size := publishWindow(sender, time.Second); size < initialSize/2 {
		t.Errorf("target size is %d with long block cycles, expected at least %d", size, initialSize/2)
	}
}

func TestOnlyCongestedRelayPausesForOverdueRound(t *testing.T) {
	s := startHealthySimulation(4)
	relay := s.hosts[s.hosts[0].process.engine.GetRelays().Current]
	// The group might replace the paused relay, which then sends no block for another reason.
	s.dropsMessage = func(_ *host, _ int, message wire.Message) bool { return isComplaint(message) }
	sendsBlock := func() bool {
		previousCount := relay.process.engine.GetCounters().RelayedBlocks
		relay.publish([]byte("halt"))
		s.runFor(20 * time.Millisecond)
		return relay.process.engine.GetCounters().RelayedBlocks > previousCount
	}
	if relay.isRoundOverdue = true; !sendsBlock() {
		t.Error("a relay with fast votes sends no block while the round is overdue, expected one")
	}
	for _, voter := range s.hosts {
		if voter != relay {
			voter.pause(45 * time.Millisecond)
		}
	}
	relay.publish([]byte("slow"))
	if s.runFor(50 * time.Millisecond); sendsBlock() {
		t.Error("a congested relay sends a block while the round is overdue, expected none")
	}
	if relay.isRoundOverdue = false; !sendsBlock() {
		t.Error("a congested relay sends no block after the round, expected one")
	}
}

func TestLateFullBlockIsNotFollowedByCopies(t *testing.T) {
	s := startHealthySimulation(4)
	relay := s.hosts[s.hosts[0].process.engine.GetRelays().Current]
	previousCount := relay.process.engine.GetCounters().RelayedBlocks
	relay.cuts = computeComplement(indexSet{})
	relay.publish(make([]byte, 64<<10))
	s.runFor(s.roster.Limits.BlockLifetime * 3 / 4)
	if count := relay.process.engine.GetCounters().RelayedBlocks - previousCount; count != 1 {
		t.Errorf("the relay sent %d blocks while its first had no votes, expected 1", count)
	}
	if size := relay.process.engine.GetWindow().MaxSize; size != 0 {
		t.Errorf("the stalled sender's window admits %d bytes, expected 0", size)
	}
	s.healPartitions()
	if !s.runUntil(10*time.Second, func() bool { return len(relay.process.publisher.pending) == 0 }) {
		t.Error("the batch is undelivered after the repair, expected its delivery")
	}
}

// A small batch waits for the next sync before a vote. A faulty relay must not keep it waiting, unsigned and so unnoticed.
func TestBlockWithoutASyncHoldsNoBatchBack(t *testing.T) {
	s := startHealthySimulation(4)
	relay := s.hosts[0].process.engine.GetRelays().Current
	s.runFor(time.Second)
	voter := s.hosts[(relay+1)%len(s.hosts)].process
	now, stale := voter.readNow(), wire.Confirmation{Sender: relay, Ready: voter.engine.GetStreamStatus(relay).Head.Digest}
	voter.engine.Step(now, relay, wire.NewBlock(s.roster, relay, now.Time.Earliest, wire.Items{Confirmations: []wire.Confirmation{stale}}))
	if size := voter.engine.GetWindow().MinSize; size != 0 {
		t.Errorf("MinSize is %d after a block that caused no sync, expected 0", size)
	}
}
