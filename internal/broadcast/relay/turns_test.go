package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestBatchOfAnExpiredBlockKeepsItsTurnOnce(t *testing.T) {
	r := startRelay(t, 4)
	first, second := r.buildBatches(roletest.Sender, 1, 128<<10)[0], r.buildBatches(roletest.Other, 1, 128<<10)[0]
	r.submit(first)
	r.takeBlock()
	r.SetRetiring(true)
	r.submit(second)
	var proposed []evidence.Entry
	for range 2 {
		r.requireNoBlock(r.Member.Timing.RejoinWait)
		r.SetRetiring(false)
		r.runFor(r.Member.Timing.AnswerWindow / 4)
		proposed = append(proposed, listEntries(roletest.RequireSent[*wire.Block](r.Fixture, 1)[0].Message)...)
		r.SetRetiring(true)
	}
	roletest.RequireElements(t, "entries", proposed, first, second)
}

func TestRepeatedLargeBatchDelaysNoSmallOne(t *testing.T) {
	r := startRelay(t, 4)
	large := r.lock(r.BuildBatchLinks(r.roots[roletest.Sender], 1, 128<<10)...)
	small := r.BuildBatch(large, 1)
	r.queue.nextSenders[bulkClass] = roletest.Other
	r.submit(large.Subject, small, r.buildBatches(roletest.Other, 1, 128<<10)[0])
	roletest.RequireEqual(t, "presence of the small batch", slices.Contains(listEntries(r.takeBlock()), evidence.Entry(small)), true)
}

func TestPredictionOnSlowLinksFollowsTheSize(t *testing.T) {
	const byteTime, smallSize, largeSize = 3 * time.Microsecond, 33 << 10, 63 << 10
	f := roletest.New(t, 4)
	f.Member.SpreadTime = byteTime / slowCopyCount * local.SpreadCopyCount * wire.ProbePaddingSize
	predictor, latest := arrivalPredictor{member: f.Member, hasSlowLinks: true}, evidence.Time((overheadSize+smallSize)*byteTime)
	for range 2 {
		predictor.tryRecordSample(&blockArrivals{size: smallSize, latests: []evidence.Time{latest, latest, latest, latest}})
	}
	const expected = (overheadSize + largeSize) * byteTime
	roletest.RequireBetween(t, "predicted delay", predictor.predictDelay(largeSize), expected*9/10, expected*11/10)
}

func TestShortQueueWaitsForNoRotation(t *testing.T) {
	const memberCount = 21
	r := startRelay(t, memberCount)
	for sender := 1; sender < memberCount-1; sender++ {
		r.submit(r.buildBatches(sender, chain.SmallBatchesPerTurn, chain.BulkBatchSize/2)...)
	}
	short := r.buildBatches(memberCount-1, 1, 1)[0]
	r.submit(short)
	roletest.RequireEqual(t, "presence of the short queue's batch", slices.Contains(listEntries(r.drainBlocks()[0]), short), true)
}

func TestBulkSenderWaitsForTheBytesOfItsLastBatch(t *testing.T) {
	const memberCount, smallerCount = 9, 4
	r := startRelay(t, memberCount)
	for sender := 2; sender < memberCount; sender++ {
		r.submit(r.buildBatches(sender, 3, evidence.MaxBodySize)...)
	}
	r.submit(r.buildBatches(1, smallerCount, chain.BulkBatchSize)...)
	counts := make([]int, memberCount)
	for _, block := range r.drainBlocks() {
		for _, link := range block.Proposed {
			counts[link.Ready.Sender]++
		}
		if counts[1] < smallerCount {
			roletest.RequireBetween(t, "most large batches of one sender", slices.Max(counts[2:]), 0, 1)
		}
	}
	roletest.RequireEqual(t, "count of the smaller batches", counts[1], smallerCount)
}
