package catchup

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The held links of skippedSender wait for one of awaitedSender, so no claim that includes more of them can be reached before it.
func TestClaimOfSkippedSenderDoesNotBlockTheFetchOfAnother(t *testing.T) {
	const skippedSender, awaitedSender = 1, 2
	older, newer := []uint64{0, 9, 0, 0}, []uint64{0, 9, 1, 0}
	for name, test := range map[string]struct {
		claims         []Claim
		certifiedCount int
	}{
		"link after the first claim":     {claims: []Claim{{Heights: older, IsDelivered: true}, {Heights: newer, IsDelivered: true}}},
		"link after a certified claim":   {claims: []Claim{{Heights: older}, {Heights: newer, IsDelivered: true}}},
		"repeated older certified claim": {claims: []Claim{{Heights: newer, IsDelivered: true}, {Heights: older}}},
		"missing confirmation": {
			claims: []Claim{{Heights: newer}, {Heights: newer, IsDelivered: true}, {Heights: newer}}, certifiedCount: 1,
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newTestedFetcher(t)
			f.certified[awaitedSender] = make([]evidence.Delivery, test.certifiedCount)
			f.GetFetchHeight = func(sender int, height uint64) uint64 {
				if sender == skippedSender {
					return wire.SkipSender
				}
				return height
			}
			for _, claim := range test.claims {
				f.RecordClaim(roletest.Other, claim)
			}
			roletest.RequireElements(t, "heights", f.requireFetches(time.Second, 1)[0].Message.Heights, 0, wire.SkipSender, 0, 0)
		})
	}
}

// A run that lacks a certificate stalls the order across senders until f+1 peers have supplied it again.
func TestRefetchReachesDistinctPeersWithoutATimeout(t *testing.T) {
	f := newLargeFetcher(t)
	f.delivered[roletest.Sender], f.GetFetchHeight = 1, func(int, uint64) uint64 { return 0 }
	f.claimFromPeers(60)
	f.startFetch()
	isAsked := map[int]bool{}
	for range f.Member.Roster.GetFaultBound() + 1 {
		peer := roletest.RequireSent[*wire.Fetch](f.Fixture, 1)[0].To
		isAsked[peer] = true
		f.supplyLinks(peer, buildDelivery(roletest.Sender, 1, 0))
		f.claim(peer, 100)
	}
	roletest.RequireEqual(t, "count of distinct peers", len(isAsked), f.Member.Roster.GetFaultBound()+1)
}
