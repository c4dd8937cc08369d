package catchup

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
)

const (
	faultyPeer, stalledPeer, fastPeer = roletest.Other, roletest.Relay, roletest.Sender
	lateReplyTime, falseHeight        = 4 * time.Second, 1 << 30
)

// fetchNextLink has peer claim one further link, requires a Fetch to it within duration, and returns after duration.
func (f *testedFetcher) fetchNextLink(peer int, duration time.Duration) {
	f.T.Helper()
	f.claim(peer, f.delivered[roletest.Sender]+1)
	roletest.RequireEqual(f.T, "peer of the fetch", f.requireFetches(duration, 1)[0].To, peer)
}

func (f *testedFetcher) supplyNextLink(peer int) {
	f.supplyLinks(peer, buildDelivery(roletest.Sender, f.delivered[roletest.Sender]+1, 0))
}

// startLateReplies has faultyPeer answer one Fetch after lateReplyTime. Its false claim gets it the next Fetch too.
func (f *testedFetcher) startLateReplies() {
	f.T.Helper()
	f.claim(faultyPeer, falseHeight)
	f.requireFetches(lateReplyTime, 1)
	f.supplyNextLink(faultyPeer)
	f.requireFetches(0, 1)
}

func TestOneLateHonestReplyDoesNotLetAFaultyPeerPostponeFetches(t *testing.T) {
	f := newTestedFetcher(t)
	f.fetchNextLink(stalledPeer, lateReplyTime)
	f.supplyNextLink(stalledPeer)
	f.startLateReplies()
	f.fetchNextLink(fastPeer, ComputeMaxLag(f.Member.Roster)/2)
}

func TestFastRepliesLowerTheOutdatedReplyTimeOfAnotherPeer(t *testing.T) {
	f := newTestedFetcher(t)
	f.fetchNextLink(stalledPeer, lateReplyTime)
	f.supplyNextLink(stalledPeer)
	for range 30 {
		f.fetchNextLink(fastPeer, f.Member.RelayTimeout)
		f.supplyNextLink(fastPeer)
	}
	f.startLateReplies()
	f.fetchNextLink(fastPeer, 3*f.Member.RelayTimeout)
}

// Faulty peers can exhaust this member's rate at an honest peer, which then drops a Fetch.
func TestDroppedFetchDoesNotLetAFaultyPeerPostponeFetches(t *testing.T) {
	for name, duration := range map[string]time.Duration{"outstanding": fetchTimeout / 50, "expired": 2 * fetchTimeout} {
		t.Run(name, func(t *testing.T) {
			f := newTestedFetcher(t)
			f.claim(stalledPeer, 100)
			f.requireFetches(duration, 1)
			f.startLateReplies()
			f.fetchNextLink(fastPeer, 3*f.Member.RelayTimeout)
		})
	}
}

func TestSlowRepliesOfHonestPeersPreventACopyOfTheNextOmittedLink(t *testing.T) {
	f := newTestedFetcher(t)
	replyTime := ComputeMaxLag(f.Member.Roster) / 4
	f.fetchNextLink(roletest.Relay, replyTime)
	f.claim(roletest.Sender, 1)
	f.supplyNextLink(roletest.Relay)
	f.claimFromPeers(3)
	f.requireFetches(replyTime, 1)
}

// The faulty sender withholds each link before the member has the previous one, so the member is always behind an honest peer.
func TestOneLateHonestReplyDoesNotPostponeTheFetchesOfAMemberThatStaysBehind(t *testing.T) {
	f := newTestedFetcher(t)
	f.fetchNextLink(stalledPeer, lateReplyTime)
	f.claim(faultyPeer, falseHeight)
	f.claim(fastPeer, 100)
	f.requireFetches(lateReplyTime/8, 2)
	f.supplyNextLink(stalledPeer)
	f.requireFetches(lateReplyTime, 0)
	f.supplyNextLink(faultyPeer)
	roletest.RequireBetween(t, "retry timeout", f.timer.computeTimeout(), 0, ComputeMaxLag(f.Member.Roster)/2)
}
