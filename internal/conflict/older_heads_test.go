package conflict

import "testing"

// exchangeOlderHeads compares other with a chain that has skipped three links, and fetched two of them.
func exchangeOlderHeads(t *testing.T, tracker *tracker, peer int, other string, unprovenHeight uint64) {
	t.Helper()
	own := buildChains("ab?d")
	own.olderHeights = map[int]uint64{0: unprovenHeight}
	query := tracker.buildQuery(peer, listTips("ab", "abcd"))
	reply, err := DecodeMessage(roster, AppendMessage(nil, KindReply, buildChains(other).Compare(query)))
	if err != nil {
		t.Fatal(err)
	}
	tracker.recordReply(peer, reply, own)
}

func hasConfirmedConflict(tracker *tracker) bool {
	conflicts := tracker.listConflicts()
	return len(conflicts) > 0 && conflicts[0].IsConfirmed
}

func TestOnlyAgreementEndsTheContradictionOfAnOlderHead(t *testing.T) {
	for other, expected := range map[string]bool{"???d": true, "": true, "a": true, "ab": false, "abcd": false} {
		for _, isAssumed := range []bool{false, true} {
			tracker := newTracker(roster)
			if isAssumed {
				tracker.addContradiction(0, 1)
				tracker.addContradiction(0, 2)
			} else {
				exchangeOlderHeads(t, tracker, 2, "axcd", 2)
			}
			exchangeOlderHeads(t, tracker, 1, "axcd", 2)
			if exchangeOlderHeads(t, tracker, 2, other, 2); hasConfirmedConflict(tracker) != expected {
				t.Errorf("conflicts after the chain %q are %+v, expected IsConfirmed %t", other, tracker.listConflicts(), expected)
			}
		}
	}
}

func TestUnreadableOlderHeadRetainsNoOtherContradiction(t *testing.T) {
	for other, unprovenHeight := range map[string]uint64{"abcz": 2, "???z": 2, "axcd": 0} {
		tracker := newTracker(roster)
		exchangeOlderHeads(t, tracker, 1, other, unprovenHeight)
		if exchangeOlderHeads(t, tracker, 1, "???d", unprovenHeight); tracker.listConflicts() != nil {
			t.Errorf("conflicts after the chain %q are %+v, expected none", other, tracker.listConflicts())
		}
	}
}

func TestOneContradictionOfAnOlderHeadIsConfirmedOnlyIfMoreThanFPeersCannotReadIt(t *testing.T) {
	for chains, expected := range map[[3]string]bool{
		{"axcd", "???d", "???d"}: true,
		{"axcd", "???d", "abcd"}: false,
		{"axcd", "a", ""}:        false,
		{"abcz", "???d", "???d"}: false,
		{"???d", "???d", "???d"}: false,
	} {
		tracker := newTracker(roster)
		for index, chain := range chains {
			exchangeOlderHeads(t, tracker, index+1, chain, 2)
		}
		if hasConfirmedConflict(tracker) != expected {
			t.Errorf("conflicts with the chains %q are %+v, expected IsConfirmed %t", chains, tracker.listConflicts(), expected)
		}
	}
}
