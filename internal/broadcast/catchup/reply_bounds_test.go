package catchup

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestFloodOfFetchesForCertifiedLinksGetsOnlyItsPeersShare(t *testing.T) {
	const memberCount, linkCount, bodySize, floodTime = 7, 7, 250_000, 4 * time.Second
	f, chains, supplier := newTestedSupplier(t, memberCount)
	chains.delivered[roletest.Sender] = 1
	links := f.BuildBatchLinks(f.BuildOpeningLink(roletest.Sender, 1, nil), linkCount, bodySize)
	chains.certified[roletest.Sender] = f.CertifyChain(links...)
	fetch := &wire.Fetch{Purpose: wire.PurposeCatchUp, Heights: buildHeights(f, 1)}
	f.RunTicks(floodTime, func() {
		for range 100 {
			supplier.HandleFetch(roletest.Other, fetch)
		}
	})
	const shareBytes = 32 << 20 * int(floodTime/time.Second) / memberCount
	roletest.RequireBetween(t, "supplied bytes", len(roletest.TakeSent[*wire.Supply](f))*linkCount*bodySize, shareBytes/2, 2*shareBytes)
	supplier.HandleFetch(roletest.Sender, fetch)
	roletest.RequireSent[*wire.Supply](f, 1)
	supplier.HandleFetch(roletest.Other, &wire.Fetch{Purpose: wire.PurposeCatchUp, Heights: buildHeights(f, 0)})
	roletest.RequireEqual(t, "count of reads for delivered links", len(supplier.TakeReads()), 1)
}

func TestLateRepliesOfOnePeerPostponeNoFetchFromAnother(t *testing.T) {
	const unreachedHeight = 1000
	f := newTestedFetcher(t)
	waitForFetch := func(peer int) (elapsed time.Duration) {
		for f.claim(peer, unreachedHeight); len(roletest.TakeSent[*wire.Fetch](f.Fixture)) == 0 && elapsed < time.Minute; f.Tick() {
			f.AdvanceTime(time.Millisecond)
			elapsed += time.Millisecond
		}
		return elapsed
	}
	replyTime := 2 * f.Member.Timing.MinTimeout
	for range 40 {
		waitForFetch(roletest.Other)
		f.AdvanceTime(replyTime)
		replyTime = min(replyTime*9/8, fetchTimeout)
		f.supplyNextLink(roletest.Other)
	}
	waitForFetch(roletest.Other)
	roletest.RequireBetween(t, "wait for the fetch from another peer", waitForFetch(roletest.Sender), 0, 4*f.Member.Timing.MinTimeout)
}
