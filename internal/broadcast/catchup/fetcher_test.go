package catchup

import (
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/local"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

type testedFetcher struct {
	*roletest.Fixture
	*Fetcher
	*fakeChains
}

var outdatedLinks = []evidence.Delivery{buildDelivery(roletest.Sender, 0, 0)}

func newTestedFetcher(t *testing.T) *testedFetcher {
	t.Helper()
	f := &testedFetcher{Fixture: roletest.New(t, 4), fakeChains: newFakeChains()}
	// Each supplied link but an outdated one advances the chain.
	f.Fetcher = NewFetcher(f.Member, f.Writes, f.fakeChains, func(links []evidence.Delivery) bool {
		if len(links) == 0 || links[0].Link == outdatedLinks[0].Link {
			return false
		}
		f.delivered[roletest.Sender]++
		return true
	})
	return f
}

func (f *testedFetcher) claim(peer int, height uint64) {
	f.RecordClaim(peer, Claim{Heights: buildHeights(f.Fixture, height), IsDelivered: true})
}

func (f *testedFetcher) requireFetches(duration time.Duration, expectedCount int) []roletest.Sent[*wire.Fetch] {
	f.T.Helper()
	f.RunTicks(duration, f.Tick)
	return roletest.RequireSent[*wire.Fetch](f.Fixture, expectedCount)
}

func (f *testedFetcher) supplyLink(hasMore bool) bool {
	links := []evidence.Delivery{{Link: &evidence.Link{Ready: &evidence.Ready{}}}}
	return f.HandleSupply(roletest.Other, &wire.Supply{Purpose: wire.PurposeCatchUp, HasMore: hasMore, Deliveries: links})
}

func TestFetcherAsksOnlyIfItStaysBehindAClaim(t *testing.T) {
	f := newTestedFetcher(t)
	f.Member.CycleTime = 100 * time.Millisecond
	f.claim(roletest.Other, 1)
	f.requireFetches(f.Member.CycleTime, 0)
	f.delivered[roletest.Sender] = 1
	f.requireFetches(time.Second, 0)
	// A rising claim does not postpone the fetch.
	height := uint64(1)
	f.RunTicks(time.Second, func() {
		height++
		f.claim(roletest.Other, height)
		f.Tick()
	})
	fetch := roletest.RequireSent[*wire.Fetch](f.Fixture, 1)[0]
	roletest.RequireEqual(t, "peer", fetch.To, roletest.Other)
	roletest.RequireElements(t, "heights", fetch.Message.Heights, buildHeights(f.Fixture, 1)...)
}

func TestClaimOfASealedPeerIsFetchedWithoutTheUsualLag(t *testing.T) {
	f := newTestedFetcher(t)
	f.Member.RelayTimeout = 4 * time.Second
	f.RecordClaim(roletest.Other, Claim{Heights: buildHeights(f.Fixture, 1), IsSealed: true})
	f.requireFetches(100*time.Millisecond, 1)
}

func TestFetchStartsBelowLocksOnlyForTheirConfirmationOrARival(t *testing.T) {
	for _, test := range []struct {
		claims                           []Claim
		threePhaseHeight, twoPhaseHeight uint64
	}{
		{[]Claim{{Heights: []uint64{0, 3, 0, 0}, IsDelivered: true}}, 1, 1},
		{[]Claim{{Heights: []uint64{0, 4, 0, 0}, IsDelivered: true}}, 3, 1},
		{[]Claim{{Heights: []uint64{0, 1, 1, 0}, IsDelivered: true}}, 3, 3},
		{[]Claim{{Heights: []uint64{0, 3, 1, 0}}}, 3, 3},
		{[]Claim{{Heights: []uint64{0, 3, 0, 0}, IsDelivered: true}, {Heights: []uint64{0, 4, 0, 0}}}, 3, 1},
		{[]Claim{{Heights: []uint64{0, 4, 0, 0}}, {Heights: []uint64{0, 3, 0, 0}, IsDelivered: true}}, 3, 1},
		{[]Claim{{Heights: []uint64{0, 3, 0, 0}, IsDelivered: true}, {Heights: []uint64{0, 3, 0, 0}}}, 1, 1},
	} {
		for window, expected := range map[time.Duration]uint64{0: test.threePhaseHeight, time.Millisecond: test.twoPhaseHeight} {
			f := newTestedFetcher(t)
			f.Limits.StampWindow = window
			f.delivered[roletest.Sender], f.certified[roletest.Sender] = 1, make([]evidence.Delivery, 2)
			for _, claim := range test.claims {
				f.RecordClaim(roletest.Other, claim)
			}
			height := f.requireFetches(time.Second, 1)[0].Message.Heights[roletest.Sender]
			roletest.RequireEqual(t, fmt.Sprintf("height with the window %s after %+v", window, test.claims), height, expected)
		}
	}
}

func TestFetcherContinuesAtOnceAfterAReply(t *testing.T) {
	f := newTestedFetcher(t)
	roletest.RequireEqual(t, "result for a reply without a fetch", f.supplyLink(true), false)
	f.claim(roletest.Other, 3)
	f.requireFetches(f.Member.RelayTimeout, 1)
	f.HandleSupply(roletest.Other, &wire.Supply{Purpose: wire.PurposePush})
	roletest.RequireEqual(t, "result", f.supplyLink(true), true)
	f.requireFetches(0, 1)
	roletest.RequireEqual(t, "IsFetchingInBulk", f.IsFetchingInBulk(), true)
	f.supplyLink(false)
	roletest.RequireEqual(t, "IsFetchingInBulk", f.IsFetchingInBulk(), false)
	f.requireFetches(time.Minute, 0)
	roletest.RequireEqual(t, "FetchCount", f.FetchCount, 2)
}

func TestSilentPeersAreAskedOneAfterAnotherAndAgainLater(t *testing.T) {
	f := newTestedFetcher(t)
	for range 2 {
		f.claim(roletest.Relay, 1)
		f.claim(roletest.Other, 1)
		f.requireFetches(2*f.Member.Timing.TickInterval, 1)
		f.requireFetches(time.Minute, 1)
	}
}

func TestPeerThatFailsToBackItsClaimDelaysNoOther(t *testing.T) {
	for name, failFetch := range map[string]func(f *testedFetcher){
		"empty reply":  func(f *testedFetcher) { f.supplyLinks(roletest.Other) },
		"old link":     func(f *testedFetcher) { f.supplyLinks(roletest.Other, outdatedLinks...) },
		"timeout":      func(f *testedFetcher) { f.requireFetches(2*fetchTimeout, 0) },
		"reconnection": func(f *testedFetcher) { f.HandleDisconnection(roletest.Other) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestedFetcher(t)
			f.claim(roletest.Other, falseHeight)
			f.requireFetches(time.Second, 1)
			failFetch(f)
			f.requireFetches(time.Second, 0)
			// Any other peer would now have a second to reply.
			f.timer.recordReply(wire.MaxSupplyBytes, 2*wire.MaxSupplyBytes)
			f.fetchNextLink(roletest.Other, f.Member.RelayTimeout)
			f.fetchNextLink(roletest.Relay, f.Member.RelayTimeout)
		})
	}
}

func TestFalseClaimsCauseOneFetchInEachTimeout(t *testing.T) {
	f := newLargeFetcher(t)
	f.RunTicks(10*time.Second, func() {
		f.claimFromPeers(f.Member.Roster.GetFaultBound())
		f.Tick()
		for _, fetch := range roletest.TakeSent[*wire.Fetch](f.Fixture) {
			f.supplyLinks(fetch.To)
		}
	})
	roletest.RequireBetween(t, "FetchCount", f.FetchCount, 1, uint64(10*time.Second/f.timer.computeTimeout()))
}

func TestMemberThatGetsNoBlocksFetchesEachClaimAtOnce(t *testing.T) {
	f := newTestedFetcher(t)
	f.fetchNextLink(roletest.Other, time.Second)
	f.supplyNextLink(roletest.Other)
	f.fetchNextLink(roletest.Relay, 0)
	// A block has come first.
	f.delivered[roletest.Sender]++
	f.supplyLinks(roletest.Relay, outdatedLinks...)
	f.claim(roletest.Other, 100)
	f.requireFetches(f.Member.Timing.TickInterval, 0)
}

func TestDisconnectionDiscardsAClaim(t *testing.T) {
	f := newTestedFetcher(t)
	f.claim(roletest.Other, 1)
	f.HandleDisconnection(roletest.Other)
	f.requireFetches(time.Second, 0)
}

func TestFetcherWaitsForALaggingDisk(t *testing.T) {
	f := newTestedFetcher(t)
	f.Writes.EditWrite(1 << 30)
	f.claim(roletest.Other, 1)
	f.requireFetches(time.Second, 0)
	f.SyncWrite()
	f.requireFetches(time.Second, 1)
}

func TestLateReplyDoesNotPostponeLaterFetches(t *testing.T) {
	f := newTestedFetcher(t)
	f.claim(roletest.Other, 100)
	f.requireFetches(4*time.Second, 1)
	// The late reply causes a second fetch from the same peer, which gets no reply.
	f.supplyLink(false)
	f.claim(roletest.Relay, 100)
	f.requireFetches(time.Second, 2)
}

func TestReplySizeFollowsTheDownlink(t *testing.T) {
	const minTimeout = 60 * time.Millisecond
	var size ReplySize
	for range 20 {
		size.RecordFetch()
	}
	roletest.RequireEqual(t, "shift after unanswered fetches", size.shift, wire.MaxSizeShift)
	for range 20 {
		size.RecordReply(time.Second, 0, minTimeout)
	}
	roletest.RequireEqual(t, "shift after replies whose delay does not depend on their size", size.shift, 0)
	size.RecordReply(4*time.Second, 0, minTimeout)
	roletest.RequireEqual(t, "shift after a slow transfer", size.shift, 1)
}

func TestUnansweredFetchesInARowAskForLess(t *testing.T) {
	f := newTestedFetcher(t)
	for range 5 {
		f.claim(roletest.Other, 100)
		roletest.RequireEqual(t, "size shift with replies", f.requireFetches(time.Second, 1)[0].Message.SizeShift, 0)
		f.HandleSupply(roletest.Other, &wire.Supply{Purpose: wire.PurposeCatchUp, Deliveries: outdatedLinks})
	}
	f = newTestedFetcher(t)
	f.claimFromPeers(3)
	roletest.RequireEqual(t, "size shift without replies", f.requireFetches(time.Second, 3)[2].Message.SizeShift, 1)
	for range 5 {
		f.replySize.RecordReply(10*time.Second, 0, f.Member.Timing.MinTimeout)
	}
	roletest.RequireEqual(t, "size shift after equally late replies", f.replySize.shift, 0)
}

func TestOldestClaimOfEachKindIsKept(t *testing.T) {
	for _, isDelivered := range []bool{false, true} {
		f := newTestedFetcher(t)
		for height := range uint64(2) {
			f.RecordClaim(roletest.Other, Claim{Heights: buildHeights(f.Fixture, height+1), IsDelivered: isDelivered})
		}
		f.delivered[roletest.Sender] = 1
		f.requireFetches(time.Second, 0)
	}
}

func TestReplySizeStaysWhileTransfersAreNeitherFastNorSlow(t *testing.T) {
	const minTimeout = 60 * time.Millisecond
	size := ReplySize{shift: 2, minReplyTime: local.Never}
	size.RecordReply(minTimeout, 0, minTimeout)
	size.RecordReply(10*minTimeout, 0, minTimeout)
	roletest.RequireEqual(t, "shift", size.shift, 1)
	size = ReplySize{shift: wire.MaxSizeShift}
	size.RecordReply(100*minTimeout, 0, minTimeout)
	roletest.RequireEqual(t, "shift after a late reply of the smallest size", size.shift, wire.MaxSizeShift-1)
}

func TestFaultyPeersAloneCannotMakeAMemberCountAsBehind(t *testing.T) {
	f := newTestedFetcher(t)
	f.claim(roletest.Other, 100)
	f.RunTicks(1, f.Tick)
	roletest.RequireEqual(t, "IsBehindHonestPeer with f claims", f.IsBehindHonestPeer(), false)
	f.claim(roletest.Sender, 1)
	f.RunTicks(1, f.Tick)
	roletest.RequireEqual(t, "IsBehindHonestPeer with f+1 claims", f.IsBehindHonestPeer(), true)
	f.delivered[roletest.Sender]++
	f.RunTicks(1, f.Tick)
	roletest.RequireEqual(t, "IsBehindHonestPeer once the honest claim is reached", f.IsBehindHonestPeer(), false)
}
