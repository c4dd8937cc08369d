package relay

import (
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestRelayRequestsOnlyANamedLockThatItLacks(t *testing.T) {
	r := startRelay(t, 4)
	links, rival := r.buildLinks(roletest.Sender, 3), r.buildLinks(roletest.Sender, 2)[1]
	r.lock(links[:2]...)
	for _, test := range []struct {
		named        *evidence.Link
		requestCount int
	}{{links[0], 0}, {links[1], 0}, {links[2], 1}, {rival, 1}} {
		r.HandleSubmit(roletest.Sender, &wire.Submit{LockedHeight: test.named.Ready.Height, LockedDigest: test.named.Ready.Digest})
		roletest.RequireSent[*wire.LinkRequest](r.Fixture, test.requestCount)
	}
}

// After a stall of a large group, the small batches of its quiet senders exceed the items of several blocks.
func TestBacklogOfSmallBatchesOverlapsBlocksAndLeavesItemsToLargeOnes(t *testing.T) {
	const memberCount = 2*evidence.MaxBlockEntryCount/chain.SmallBatchesPerTurn + 2
	r := startRelay(t, memberCount)
	r.pacer.byteLimit = r.pacer.getMaxLimit()
	large := r.buildBatches(0, 1, chain.BulkBatchSize)[0]
	r.submit(large)
	for sender := 1; sender < memberCount; sender++ {
		r.submit(r.buildBatches(sender, chain.SmallBatchesPerTurn, 1)...)
	}
	r.runFor(r.Member.Timing.TickInterval)
	blocks := roletest.RequireSent[*wire.Block](r.Fixture, 2)
	roletest.RequireEqual(t, "large batch in the first block", slices.Contains(listEntries(blocks[0].Message), large), true)
}

// Faulty senders submit faster than blocks take their entries.
func TestQueuedWindowsShareOneMemoryLimitAndAreAllProposed(t *testing.T) {
	const senderCount = 60
	r := startRelay(t, 61)
	r.UseOffloadPool()
	submitted := map[evidence.Digest]evidence.Entry{}
	for sender := 1; sender <= senderCount; sender++ {
		for _, batch := range r.buildBatches(sender, int(r.Limits.WindowBytes/evidence.MaxPayloadSize), evidence.MaxBodySize) {
			submitted[batch.GetHeader().Digest] = batch
			r.submit(batch)
		}
	}
	var residentBytes int64
	for _, queued := range r.queue.senders {
		for _, entry := range queued.entries {
			residentBytes += int64(len(entry.(*evidence.Batch).Payload))
		}
	}
	roletest.RequireBetween(t, "resident bytes", residentBytes, 0, 2*r.Member.MaxResidentBytes)
	for builder := newBlockBuilder(r.Relay); r.queue.itemCount > 0; builder.Proposed = nil {
		for sender := range r.queue.senders {
			builder.remainingBytes = r.Limits.WindowBytes
			builder.takeEntries(&r.queue, sender, bulkClass)
		}
		for _, link := range builder.Proposed {
			roletest.RequireEqual(t, "error of the payload", link.GetBatch().CheckPayload(), nil)
			delete(submitted, link.Ready.Subject)
		}
	}
	roletest.RequireEqual(t, "count of the batches without a link", len(submitted), 0)
}
