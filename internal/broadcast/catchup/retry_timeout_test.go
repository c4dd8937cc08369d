package catchup

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// newLargeFetcher returns a fetcher of 61 members, which delivers each supplied link that follows a head.
func newLargeFetcher(t *testing.T) *testedFetcher {
	t.Helper()
	f := &testedFetcher{Fixture: roletest.New(t, 61), fakeChains: newFakeChains()}
	f.Fetcher = NewFetcher(f.Member, f.Writes, f.fakeChains, func(links []evidence.Delivery) bool {
		hasAdvanced := false
		for _, link := range links {
			if link.Ready.Height == f.delivered[link.Ready.Sender]+1 {
				f.delivered[link.Ready.Sender], hasAdvanced = link.Ready.Height, true
			}
		}
		return hasAdvanced
	})
	return f
}

func (f *testedFetcher) claimFromPeers(peerCount int) {
	for peer := range peerCount {
		f.claim(peer+1, 100)
	}
}

func TestRetriesBackOffIfMostClaimantsAreHonest(t *testing.T) {
	f := newLargeFetcher(t)
	f.claimFromPeers(60)
	f.RunTicks(3*time.Second, f.Tick)
	roletest.RequireBetween(t, "count of fetches", len(roletest.TakeSent[*wire.Fetch](f.Fixture)), 5, 8)
}

func TestSilentFaultyClaimantsCauseNoBackoff(t *testing.T) {
	f := newLargeFetcher(t)
	faultBound := f.Member.Roster.GetFaultBound()
	f.claimFromPeers(faultBound)
	for range 20 {
		f.RunTicks(time.Second, func() {
			f.claimFromPeers(faultBound)
			f.Tick()
		})
		roletest.RequireBetween(t, "retry timeout", f.computeRetryTimeout(), 0, f.Member.Timing.MinTimeout)
	}
}

func TestSilentProvenPeersCauseNoBackoff(t *testing.T) {
	f := newLargeFetcher(t)
	f.AdvanceTime(provenPeerInterval)
	f.claimFromPeers(60)
	faultBound := f.Member.Roster.GetFaultBound()
	for peer := range faultBound {
		f.sources[peer+1].isProven = true
	}
	f.RunTicks(time.Duration(faultBound)*f.Member.Timing.MinTimeout, f.Tick)
	roletest.RequireBetween(t, "count of fetches", len(roletest.TakeSent[*wire.Fetch](f.Fixture)), faultBound+1, 2*faultBound)
}

func TestRepliesWithOldLinksCauseNoBackoff(t *testing.T) {
	f := newTestedFetcher(t)
	for range 20 {
		f.claimFromPeers(3)
		f.RunTicks(f.Member.Timing.MinTimeout, func() {
			f.Tick()
			for _, fetch := range roletest.TakeSent[*wire.Fetch](f.Fixture) {
				f.HandleSupply(fetch.To, &wire.Supply{Purpose: wire.PurposeCatchUp, Deliveries: make([]evidence.Delivery, 1)})
			}
			f.claimFromPeers(3)
		})
	}
	roletest.RequireBetween(t, "retry timeout", f.computeRetryTimeout(), 0, f.Member.Timing.MinTimeout)
}

func TestPeerWithALateFullReplyIsNotPreferred(t *testing.T) {
	for replyTime, expected := range map[time.Duration]bool{provenPeerInterval / 2: true, 2 * provenPeerInterval: false} {
		f := newLargeFetcher(t)
		f.claim(roletest.Other, 1)
		f.requireFetches(replyTime, 1)
		f.claimFromPeers(60)
		f.supplyLinks(roletest.Other, buildDelivery(roletest.Sender, 1, wire.MaxSupplyBytes))
		roletest.RequireEqual(t, "isProven after "+replyTime.String(), f.sources[roletest.Other].isProven, expected)
	}
}
