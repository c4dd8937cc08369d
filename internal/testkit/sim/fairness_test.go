package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestBulkSendersTakeTurnsInBlocks(t *testing.T) {
	const memberCount, senderCount, batchCount = 4, 3, 3
	s := startHealthySimulation(memberCount)
	relay := s.hosts[s.hosts[0].process.engine.GetRelays().Current]
	counts, totalCount := make([]int, memberCount), 0
	isSeen := map[evidence.Digest]bool{}
	s.observeTraffic = func(_ *host, message wire.Message) {
		block, isBlock := message.(*wire.Block)
		if !isBlock {
			return
		}
		for _, link := range block.Proposed {
			if batch := link.GetBatch(); batch != nil && !isSeen[batch.Digest] {
				isSeen[batch.Digest], totalCount = true, totalCount+1
				counts[batch.Sender]++
			}
		}
		// Within a block the links are grouped by sender, so only its end shows the turns.
		senderCounts := slices.Delete(slices.Clone(counts), relay.member, relay.member+1)
		if slices.Max(senderCounts)-slices.Min(senderCounts) > 1 {
			t.Errorf("after a block the senders have %v batches, expected a difference of at most 1", senderCounts)
		}
	}
	relay.pause(10 * time.Millisecond)
	for _, sender := range s.hosts {
		for index := 0; sender != relay && index < batchCount; index++ {
			sender.publish(make([]byte, 32<<10))
		}
	}
	s.runFor(time.Second)
	if totalCount != senderCount*batchCount {
		t.Fatalf("blocks have %d batches, expected %d", totalCount, senderCount*batchCount)
	}
}
