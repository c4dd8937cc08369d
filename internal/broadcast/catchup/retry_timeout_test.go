package catchup

import (
	"math/rand/v2"
	"slices"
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
		roletest.RequireBetween(t, "retry timeout", f.timer.computeTimeout(), 0, f.Member.Timing.MinTimeout)
	}
}

func TestSilentPeersWithTheHighestRatesAreNotAskedInARow(t *testing.T) {
	f := newLargeFetcher(t)
	f.claimFromPeers(60)
	for peer := firstFaultyPeer; peer < 61; peer++ {
		f.sources[peer].rate = wire.MaxSupplyBytes
	}
	faultBound := f.Member.Roster.GetFaultBound()
	f.RunTicks(time.Duration(faultBound)*f.Member.Timing.MinTimeout, f.Tick)
	fetches := roletest.TakeSent[*wire.Fetch](f.Fixture)
	isToHonestPeer := func(fetch roletest.Sent[*wire.Fetch]) bool { return fetch.To < firstFaultyPeer }
	roletest.RequireBetween(t, "index of the first fetch to an honest peer", slices.IndexFunc(fetches, isToHonestPeer), 1, faultBound)
}

func TestRepliesWithOldLinksCauseNoBackoff(t *testing.T) {
	f := newTestedFetcher(t)
	for range 20 {
		f.claimFromPeers(3)
		f.RunTicks(f.Member.Timing.MinTimeout, func() {
			f.Tick()
			for _, fetch := range roletest.TakeSent[*wire.Fetch](f.Fixture) {
				f.HandleSupply(fetch.To, &wire.Supply{Purpose: wire.PurposeCatchUp, Deliveries: outdatedLinks})
			}
			f.claimFromPeers(3)
		})
	}
	roletest.RequireBetween(t, "retry timeout", f.timer.computeTimeout(), 0, f.Member.Timing.MinTimeout)
}

// K180: under contention, half of the replies were copies.
func TestRepliesOfVaryingDurationCauseFewCopies(t *testing.T) {
	const replyCount, baseTime = 60, 300 * time.Millisecond
	_, fetchCount := measureCatchUp(t, baseTime, func(random *rand.Rand, linkCount int, delay time.Duration) (int, time.Duration) {
		return linkCount, delay + time.Duration(random.Int64N(int64(delay)))
	})
	roletest.RequireBetween(t, "count of fetches", fetchCount, replyCount, replyCount*5/4)
}

func TestPeerWithAHigherRateIsPreferredWithinItsShare(t *testing.T) {
	f := newLargeFetcher(t)
	f.claimFromPeers(60)
	f.startFetch()
	var peers []int
	for _, replyTime := range []time.Duration{100, 100, 100, 10, 100} {
		peers = append(peers, roletest.RequireSent[*wire.Fetch](f.Fixture, 1)[0].To)
		f.AdvanceTime(replyTime * time.Millisecond)
		f.supplyLinks(peers[len(peers)-1], buildDelivery(roletest.Sender, f.delivered[roletest.Sender]+1, wire.MaxSupplyBytes))
	}
	roletest.RequireElements(t, "peers", peers, peers[0], peers[0], peers[0], peers[3], peers[3])
	roletest.RequireEqual(t, "whether a fourth reply exceeds the share", peers[3] != peers[0], true)
}

func TestLateReplyWithManyDeliveredLinksDoesNotRaiseTheTimeout(t *testing.T) {
	f := newLargeFetcher(t)
	f.claim(firstFaultyPeer, falseHeight)
	f.requireFetches(time.Minute, 1)
	f.claimFromPeers(60)
	var links []evidence.Delivery
	for range 8 {
		f.delivered[roletest.Sender]++
		links = append(links, buildDelivery(roletest.Sender, f.delivered[roletest.Sender], wire.MaxSupplyBytes))
	}
	f.supplyLinks(firstFaultyPeer, links...)
	roletest.RequireBetween(t, "retry timeout", f.timer.computeTimeout(), 0, f.Member.Timing.MinTimeout)
}
