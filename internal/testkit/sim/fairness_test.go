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
	var senders []int
	isSeen := map[evidence.Digest]bool{}
	s.observeTraffic = func(_ *host, message wire.Message) {
		block, isBlock := message.(*wire.Block)
		if !isBlock {
			return
		}
		for _, link := range block.Proposed {
			if batch := link.GetBatch(); batch != nil && !isSeen[batch.Digest] {
				isSeen[batch.Digest], senders = true, append(senders, batch.Sender)
			}
		}
	}
	relay.pause(10 * time.Millisecond)
	for _, sender := range s.hosts {
		for index := 0; sender != relay && index < batchCount; index++ {
			sender.publish(make([]byte, 32<<10))
		}
	}
	s.runFor(time.Second)
	if len(senders) != senderCount*batchCount {
		t.Fatalf("blocks have %d batches, expected %d", len(senders), senderCount*batchCount)
	}
	for round := range slices.Chunk(senders, senderCount) {
		if len(slices.Compact(slices.Sorted(slices.Values(round)))) != senderCount {
			t.Fatalf("the batches have the senders %v, expected each once in every %d", senders, senderCount)
		}
	}
}
