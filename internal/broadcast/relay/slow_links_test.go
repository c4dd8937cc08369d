package relay

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestNoBlockFollowsALargeOneOnABlockedUplink(t *testing.T) {
	r := startRelay(t, 4)
	batches := r.buildBatches(roletest.Sender, 2, 2*minBlockBytes)
	r.submit(batches[0])
	r.takeBlock()
	r.submit(batches[1])
	r.Member.ProbingUntil = r.Member.Now.Counter
	r.requireNoBlock(r.ComputeVotingTime())
}

func TestSlowLinksCarryOneBlockAndThenIdle(t *testing.T) {
	const quorumTime = 100 * time.Millisecond
	r := startRelay(t, 7)
	r.Member.SpreadTime = time.Second
	batches := r.buildBatches(roletest.Sender, 3, 1)
	r.submit(batches[0])
	block := r.takeBlock()
	r.submit(batches[1])
	r.requireNoBlock(quorumTime)
	r.certify(block)
	r.requireNoBlock(quorumTime)
	r.runFor(quorumTime)
	roletest.RequireSent[*wire.Block](r.Fixture, 1)
	r.submit(batches[2])
	r.requireNoBlock(r.ComputeVotingTime())
}
