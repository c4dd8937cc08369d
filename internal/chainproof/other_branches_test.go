package chainproof

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// The group has 7 members, so f is 2. No trusted link is above the fetched ones, and a peer with a nil store never replies.
func TestOnlyARefutedBranchIsRemoved(t *testing.T) {
	genuine := buildChain(nil, 40, 1)
	discarded, empty := buildChain(genuine[:20], 100, 2), []evidence.Delivery{}
	for name, each := range map[string]struct {
		fetched       []evidence.Delivery
		stores        [][]evidence.Delivery
		expectedCount int
	}{
		"shorter branch":       {discarded[:30], [][]evidence.Delivery{discarded, genuine, genuine, genuine}, 0},
		"longer branch":        {discarded, [][]evidence.Delivery{discarded, genuine, genuine, genuine, nil, nil}, 0},
		"too few peers":        {discarded, [][]evidence.Delivery{discarded, empty, empty}, 0},
		"one unreachable peer": {discarded[:30], [][]evidence.Delivery{discarded, discarded, genuine, genuine, empty}, 0},
		"one holder":           {genuine, [][]evidence.Delivery{genuine, empty, empty, empty, nil, nil}, 40},
		"f peers contradict":   {genuine, [][]evidence.Delivery{discarded, discarded, genuine, empty, empty, empty}, 40},
		"few peers have a tip": {genuine, [][]evidence.Delivery{genuine, genuine[:30], genuine[:25], genuine[:9], nil, nil}, 40},
	} {
		f := newFixture(t, genuine, each.stores...)
		f.heads = nil
		if count := len(f.prover.RemoveOtherBranches(t.Context(), f.epoch, each.fetched, nil)); count != each.expectedCount {
			t.Errorf("%s: %d links remain, expected %d", name, count, each.expectedCount)
		}
	}
}

// q-1 peers reply, f with each branch. The two that would refute the discarded one exceed the timeout.
func TestTimeoutAcceptsNoContradictedLink(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		genuine, discarded := buildChain(nil, 30, 1), buildChain(nil, 30, 2)
		f := newFixture(t, genuine, discarded, discarded, genuine, genuine, nil, nil)
		f.heads = nil
		if count := len(f.prover.RemoveOtherBranches(t.Context(), f.epoch, discarded[29:], nil)); count != 0 {
			t.Errorf("%d links remain, expected 0", count)
		}
	})
}

// The discarded branch is confirmed in the round forkTime, and the genuine one a second later.
func TestPeersVouchOnlyForLinksThatWereConfirmedWhileTheyStayedConnected(t *testing.T) {
	const forkTime, second = evidence.Time(1e18), evidence.Time(time.Second)
	group, genuine, discarded := testGroup, buildChain(nil, 30, 1), buildChain(nil, 30, 2)
	unconfirmed := slices.Clone(discarded)
	genuine[29].Certificate = group.Confirm(forkTime+second, genuine[29].Ready)
	discarded[29].Certificate = group.Confirm(forkTime, discarded[29].Ready)
	unconfirmed[29].Certificate = group.CertifyDigests(forkTime+second, discarded[29].Ready.Digest)
	for name, test := range map[string]struct {
		fetched       []evidence.Delivery
		expectedCount int
	}{"genuine": {genuine, 30}, "discarded": {discarded, 0}, "echoed after the fork": {unconfirmed, 0}} {
		f := newFixture(t, genuine, slices.Repeat([][]evidence.Delivery{genuine}, 6)...)
		// The f faulty peers vouch for every confirmed link.
		f.heads, f.unforkedSince = nil, map[int]evidence.Time{0: 1, 1: 1}
		for peer := 2; peer < 6; peer++ {
			f.unforkedSince[peer] = forkTime + second/2
		}
		count := len(f.prover.RemoveOtherBranches(t.Context(), f.epoch, test.fetched, nil))
		if count != test.expectedCount || count > 0 && f.entryCount > 0 {
			t.Errorf("%s: %d links remain after %d reads, expected %d without a read", name, count, f.entryCount, test.expectedCount)
		}
	}
}

// Each search costs a group of 1,000 members up to 18 MB, which is more than the reply that it compares.
func TestCatchUpNeedsOneSearchWhileTheQuorumLasts(t *testing.T) {
	const forkTime, second = evidence.Time(1e18), evidence.Time(time.Second)
	genuine, discarded := buildChain(nil, 30, 1), buildChain(nil, 30, 2)
	for index := range genuine {
		genuine[index].Certificate = testGroup.Confirm(forkTime+second*evidence.Time(1+index), genuine[index].Ready)
	}
	discarded[29].Certificate = testGroup.Confirm(forkTime, discarded[29].Ready)
	f := newFixture(t, genuine, slices.Repeat([][]evidence.Delivery{genuine}, 6)...)
	// One faulty peer vouches for every link, and the other for none.
	f.heads, f.unforkedSince = nil, map[int]evidence.Time{0: 1, 2: forkTime + 1, 3: forkTime + 1, 4: forkTime + 1, 5: forkTime + 1}
	queryCount, sendQuery := 0, f.epoch.SendQuery
	f.epoch.SendQuery = func(peer int, query []byte) bool {
		queryCount++
		return sendQuery(peer, query)
	}
	requireResult := func(step string, links []evidence.Delivery, expectedCount int, expectsQuery bool) {
		t.Helper()
		queryCount = 0
		count := len(f.prover.RemoveOtherBranches(t.Context(), f.epoch, links, nil))
		if count != expectedCount || queryCount > 0 != expectsQuery {
			t.Fatalf("%s: %d links remain after %d queries, expected %d, and a query: %t",
				step, count, queryCount, expectedCount, expectsQuery)
		}
	}
	requireResult("without a quorum", genuine[:1], 1, true)
	requireResult("still without a quorum", genuine[1:2], 1, true)
	f.prover.SetQuorum(true)
	requireResult("first reply", genuine[2:10], 8, true)
	requireResult("second reply", genuine[10:20], 10, false)
	requireResult("discarded branch", discarded, 0, true)
	f.prover.SetQuorum(false)
	f.prover.SetQuorum(true)
	requireResult("after a loss of the quorum", genuine[20:25], 5, true)
}

// The honest peers lack the links. Peer 0 contradicts the first query of each search, and ignores the further ones.
func TestContradictingPeerDelaysNoComparison(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const round = evidence.Time(1e18)
		hidden, empty := buildChain(nil, 30, 1), []evidence.Delivery{}
		hidden[29].Certificate = testGroup.Confirm(round, hidden[29].Ready)
		f := newFixture(t, hidden, buildChain(nil, 30, 2), empty, empty, empty, empty, nil)
		f.heads, f.unforkedSince = nil, map[int]evidence.Time{1: round, 2: round, 3: round, 4: round}
		hasReplied, sendQuery := map[uint64]bool{}, f.epoch.SendQuery
		f.epoch.SendQuery = func(peer int, data []byte) bool {
			if query, _ := ParseQuery(testRoster, data); peer == 0 {
				defer func() { hasReplied[query.nonce] = true }()
				return hasReplied[query.nonce] || sendQuery(peer, data)
			}
			return sendQuery(peer, data)
		}
		// The peers vouch for the last link, from which none of them can trace the others.
		for _, links := range [][]evidence.Delivery{hidden[:10], hidden[29:], hidden[:20]} {
			startedAt := time.Now()
			count := len(f.prover.RemoveOtherBranches(t.Context(), f.epoch, links, nil))
			if count != len(links) || time.Since(startedAt) > 0 {
				t.Errorf("%d links remain after %s, expected %d without a wait", count, time.Since(startedAt), len(links))
			}
		}
	})
}

func TestVouchedLinksWaitForNoOtherSearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const round = evidence.Time(1e18)
		genuine := buildChain(nil, 30, 1)
		genuine[29].Certificate = testGroup.Confirm(round, genuine[29].Ready)
		f := newFixture(t, genuine, slices.Repeat([][]evidence.Delivery{genuine}, 6)...)
		f.heads, f.unforkedSince = nil, map[int]evidence.Time{0: round, 1: round, 2: round, 3: round, 4: round, 5: round}
		f.prover.SetQuorum(true)
		f.prover.RemoveOtherBranches(t.Context(), f.epoch, genuine, nil)
		f.prover.turn <- struct{}{}
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		if count := len(f.prover.RemoveOtherBranches(ctx, f.epoch, genuine, nil)); count != len(genuine) {
			t.Errorf("%d links remain during another search, expected %d", count, len(genuine))
		}
	})
}
