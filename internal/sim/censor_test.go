package sim

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast"
)

func TestCensoredSendersShareOneRelay(t *testing.T) {
	const memberCount, publishInterval, publishCount = 16, 20 * time.Millisecond, 100
	s := startHealthySimulation(memberCount)
	ranking := broadcast.RankRelays(s.roster)
	relay, victims := s.hosts[s.hosts[0].process.engine.GetRelay()], ranking[memberCount-s.roster.GetFaultBound():]
	s.adversary.faultyMembers.addIndex(relay.member)
	relay.liar = &liar{host: relay}
	relay.liar.censors = true
	for _, victim := range victims {
		relay.liar.victims.addIndex(victim)
	}
	for range publishCount {
		for _, victim := range victims {
			s.hosts[victim].publish([]byte("halt"))
			s.runFor(publishInterval / time.Duration(len(victims)))
		}
	}
	s.runFor(time.Second)
	var blockCount, sharedCount uint64
	for _, victim := range victims {
		process := s.hosts[victim].process
		sharedCount = process.engine.GetCounters().RelayedBlocks
		if blockCount += sharedCount; len(process.publisher.pending) > 0 {
			t.Errorf("member %d has %d undelivered batches, expected 0", victim, len(process.publisher.pending))
		}
	}
	if 4*sharedCount <= 3*blockCount {
		t.Errorf("the lowest rank relayed %d of the censored senders' %d blocks, expected more than three quarters",
			sharedCount, blockCount)
	}
}
