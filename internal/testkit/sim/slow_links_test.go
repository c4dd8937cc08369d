package sim

import (
	"slices"
	"testing"
	"time"
)

// measureSmallBatches has sender publish one small batch at a time for duration, and returns the sorted latencies.
func (s *simulation) measureSmallBatches(t *testing.T, sender *host, duration time.Duration) (latencies []time.Duration) {
	t.Helper()
	const timeout = 30 * time.Second
	for end := s.elapsed + duration; s.elapsed < end; s.runFor(20 * time.Millisecond) {
		startedAt, publishedAt := s.elapsed, s.getTrueTime()
		isDelivered := func() bool { return sender.process.publisher.lastDeliveredAt >= publishedAt }
		// The wait for the sender's window is part of the latency.
		for !sender.publish(make([]byte, 500)) && s.elapsed < startedAt+timeout {
			s.runFor(time.Millisecond)
		}
		if !s.runUntil(timeout, isDelivered) {
			t.Fatalf("a small batch of %s from %s is undelivered after %s", sender, startedAt, timeout)
		}
		latencies = append(latencies, s.elapsed-startedAt)
	}
	slices.Sort(latencies)
	return latencies
}

func TestSmallBatchesPassBulkDataOnSlowLinks(t *testing.T) {
	// The links carry 1 MB/s, so the relay needs bulkTime to send one bulk batch to all peers.
	const (
		memberCount, bulkSize, byteTime = 10, 40 << 10, time.Microsecond
		bulkTime                        = (memberCount - 1) * bulkSize * byteTime
	)
	s := startSimulationWithLifetime(memberCount, referenceLifetime)
	s.network.byteTime = byteTime
	s.publishRepeatedly(s.hosts, 2000, 2*time.Second)
	if !s.runUntil(time.Minute, func() bool { return !slices.ContainsFunc(s.hosts, (*host).hasPendingBatch) }) {
		t.Fatal("a batch of the warm-up is undelivered after 1m")
	}
	s.runFor(2 * time.Second)
	bulkSenders, smallSender := s.hosts[:6], s.hosts[memberCount-1]
	baseline := s.measureSmallBatches(t, smallSender, time.Second)
	bulkCounts := make([]int, len(bulkSenders))
	s.scheduleRepeatedly(20*time.Millisecond, func() bool {
		for index, sender := range bulkSenders {
			if !sender.hasPendingBatch() && sender.publish(make([]byte, bulkSize)) {
				bulkCounts[index]++
			}
		}
		return true
	})
	latencies := s.measureSmallBatches(t, smallSender, 30*time.Second)
	median, maximum := latencies[len(latencies)/2], slices.Max(latencies)
	t.Logf("small batches: median %s alone; median %s and maximum %s beside %v bulk batches",
		baseline[len(baseline)/2], median, maximum, bulkCounts)
	// A small batch needs three certificates. It may wait for one bulk batch before each, and never for the backlog of bulk batches.
	if limit := 4 * bulkTime; maximum > limit {
		t.Errorf("the maximum latency of a small batch is %s, expected at most %s", maximum, limit)
	}
	if slices.Min(bulkCounts) < 5 {
		t.Errorf("the bulk senders published %v batches, expected at least 5 each", bulkCounts)
	}
}
