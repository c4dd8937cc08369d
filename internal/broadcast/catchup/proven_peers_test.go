package catchup

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The peers from firstFaultyPeer on are the 20 faulty ones of newLargeFetcher.
const firstFaultyPeer = 41

func buildDelivery(sender int, height uint64, payloadSize uint32) evidence.Delivery {
	ready, batch := &evidence.Ready{Height: height}, &evidence.Batch{}
	ready.Sender, batch.Size = sender, payloadSize
	return evidence.Delivery{Link: &evidence.Link{Ready: ready, Subject: batch}}
}

func (f *testedFetcher) supplyLinks(peer int, links ...evidence.Delivery) {
	f.HandleSupply(peer, &wire.Supply{Purpose: wire.PurposeCatchUp, Deliveries: links})
}

// claimBothChains has the peers in [firstPeer, endPeer) claim heights of roletest.Sender and firstFaultyPeer.
func (f *testedFetcher) claimBothChains(firstPeer, endPeer int, honestHeight, faultyHeight uint64) {
	heights := buildHeights(f.Fixture, honestHeight)
	heights[firstFaultyPeer] = faultyHeight
	for peer := firstPeer; peer < endPeer; peer++ {
		f.RecordClaim(peer, Claim{Heights: heights, IsDelivered: true})
	}
}

// countFetchesUntil returns the number of fetches before the first one to a peer for which isExpected holds, or maxCount.
// Each of them gets one new link of firstFaultyPeer that fills the reply, so late that a proven peer is always available.
func (f *testedFetcher) countFetchesUntil(maxCount int, isExpected func(peer int) bool) (fetchCount int) {
	f.T.Helper()
	for ; fetchCount < maxCount; fetchCount++ {
		peer := roletest.RequireSent[*wire.Fetch](f.Fixture, 1)[0].To
		if isExpected(peer) {
			break
		}
		f.AdvanceTime(600 * time.Millisecond)
		f.supplyLinks(peer, buildDelivery(firstFaultyPeer, f.delivered[firstFaultyPeer]+1, wire.MaxSupplyBytes))
	}
	return fetchCount
}

func (f *testedFetcher) startFetch() {
	f.AdvanceTime(time.Second)
	f.Tick()
}

func TestSuppliersOfUnclaimedLinksDoNotTakeEveryFetch(t *testing.T) {
	f := newLargeFetcher(t)
	f.claimBothChains(firstFaultyPeer, 61, 0, falseHeight)
	f.startFetch()
	f.countFetchesUntil(100, func(int) bool { return false })
	f.claimBothChains(1, firstFaultyPeer, 1, f.delivered[firstFaultyPeer])
	fetchCount := f.countFetchesUntil(5000, func(peer int) bool { return peer < firstFaultyPeer })
	roletest.RequireBetween(t, "count of fetches before one to an honest peer", fetchCount, 1, 6)
}

func TestProvenPeersDoNotStarveAnotherClaimant(t *testing.T) {
	f := newLargeFetcher(t)
	f.claimBothChains(2, 61, 0, falseHeight)
	f.startFetch()
	f.countFetchesUntil(100, func(int) bool { return false })
	f.claimBothChains(1, 2, 1, 0)
	fetchCount := f.countFetchesUntil(5000, func(peer int) bool { return peer == 1 })
	roletest.RequireBetween(t, "count of fetches before one to peer 1", fetchCount, 1, 16*60)
}

func TestOnlyNewCommonlyClaimedLinksProveAPeer(t *testing.T) {
	buildLarge := func(height uint64) evidence.Delivery {
		return buildDelivery(firstFaultyPeer, height, wire.MaxSupplyBytes)
	}
	small := buildDelivery(roletest.Sender, 1, wire.MaxSupplyBytes/8)
	for name, test := range map[string]struct {
		// Of claimCount peers, includingCount claim the links of firstFaultyPeer.
		claimCount, includingCount int
		links                      []evidence.Delivery
		expected                   bool
	}{
		"claimed by a majority": {60, 31, []evidence.Delivery{buildLarge(2)}, true},
		"claimed by half":       {60, 30, []evidence.Delivery{buildLarge(2)}, false},
		"claimed by f+1":        {21, 21, []evidence.Delivery{buildLarge(2)}, true},
		"claimed by f":          {20, 20, []evidence.Delivery{buildLarge(2)}, false},
		"old":                   {60, 60, []evidence.Delivery{small, buildLarge(1)}, false},
		"above a gap":           {60, 60, []evidence.Delivery{small, buildLarge(3)}, false},
		"repeated":              {60, 60, []evidence.Delivery{small, small, small}, false},
	} {
		f := newLargeFetcher(t)
		f.delivered[firstFaultyPeer] = 1
		f.claimBothChains(1, 1+test.includingCount, 100, 100)
		f.claimFromPeers(test.claimCount)
		f.startFetch()
		peer := roletest.RequireSent[*wire.Fetch](f.Fixture, 1)[0].To
		f.supplyLinks(peer, test.links...)
		roletest.RequireEqual(t, "whether a link counts that is "+name, f.timer.size > wire.MaxSupplyBytes/4, test.expected)
	}
}
