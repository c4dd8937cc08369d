package relay

import (
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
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
