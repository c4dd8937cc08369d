package relay

import (
	"math"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
)

func TestVoteFromTheFutureDoesNotDelayAReleaseTime(t *testing.T) {
	r := startRelay(t, 4)
	link := r.lock(r.buildLinks(roletest.Sender, 1)...)
	block := r.takeBlock()
	r.voteAt(math.MaxInt64, block, roletest.Other)
	r.vote(block, roletest.Sender)
	r.takeUnverified(0)
	r.vote(block, roletest.Relay)
	release := r.ComputeRelease(evidence.Delivery{Link: link, Certificate: r.verifyCertificate()})
	roletest.RequireBetween(t, "release time", release.Latest, block.Round, r.GetTime())
}

func TestVoteWithAWideIntervalCountsOnceItsTimeIsNear(t *testing.T) {
	r := startRelay(t, 4)
	r.lock(r.buildLinks(roletest.Sender, 1)...)
	block := r.takeBlock()
	r.voteAt(r.GetTime().Add(r.Limits.MaxReadingWidth), block, roletest.Other)
	r.vote(block, roletest.Sender)
	r.takeUnverified(0)
	r.runFor(r.Limits.MaxReadingWidth)
	r.takeUnverified(1)
}
