package sim

import (
	"testing"
	"time"
)

func TestCatchUpFromPeersWithSlowLinksFollowsTheirRate(t *testing.T) {
	// The links carry 1 MB/s, and the senders offer 160 kB/s.
	const memberCount, batchSize, interval = 13, 16 << 10, 100 * time.Millisecond
	s := startSimulationWithLifetime(memberCount, referenceLifetime)
	s.network.byteTime, s.maxSupplyLength = time.Microsecond, 64
	ranking := listMembers(s.roster)
	lagging, publishedCount := s.hosts[ranking[memberCount-1]], 0
	s.scheduleRepeatedly(interval, func() bool {
		if s.hosts[ranking[publishedCount%(memberCount-1)]].publish(make([]byte, batchSize)) {
			publishedCount++
		}
		return true
	})
	s.runFor(5 * time.Second)
	lagging.crash()
	s.runFor(60 * time.Second)
	if links := s.hosts[ranking[1]].process.engine.GetLinks(); links.GetMeasuredByteTime() == 0 {
		t.Fatalf("a supplier has links %+v, expected slow ones", links)
	}
	lagging.start()
	// In timeout, a third of one uplink carries the missed batches.
	startedAt, timeout := s.elapsed, 3*time.Duration(publishedCount)*batchSize*s.network.byteTime
	if !s.runUntil(timeout, lagging.isCurrent) {
		t.Fatalf("the member is behind after %s, with %d of %d batches", timeout, lagging.getCounters().DeliveredBatches, publishedCount)
	}
	t.Logf("caught up with %d batches after %s", publishedCount, s.elapsed-startedAt)
}
