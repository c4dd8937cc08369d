package chainproof

import (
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
