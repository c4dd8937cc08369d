package conflict

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// exchangeOlderHeads compares other with a chain that has skipped three links, and fetched two of them.
func exchangeOlderHeads(t *testing.T, tracker *Tracker, peer int, other string, unprovenHeight uint64) {
	t.Helper()
	own := buildChains("ab?d")
	own.SkippedHeights, own.ReadUnprovenHeight = []uint64{3, 0, 0, 0}, func(int) uint64 { return unprovenHeight }
	query := AddOlderHeads(tracker.BuildQuery(own.Heads), buildChains("ab").Heads)
	reply, err := DecodeMessage(roster, AppendMessage(nil, KindReply, buildChains(other).Compare(query)))
	if err != nil {
		t.Fatal(err)
	}
	tracker.RecordReply(peer, reply, own)
}

func hasConfirmedConflict(tracker *Tracker) bool {
	conflicts := tracker.ListConflicts()
	return len(conflicts) > 0 && conflicts[0].IsConfirmed
}

func TestOnlyAgreementEndsTheContradictionOfAnOlderHead(t *testing.T) {
	for other, expected := range map[string]bool{"???d": true, "": true, "a": true, "ab": false, "abcd": false} {
		for _, isAssumed := range []bool{false, true} {
			tracker := NewTracker(roster)
			if isAssumed {
				tracker.AssumeConflict(0, []int{1, 2})
			} else {
				exchangeOlderHeads(t, tracker, 2, "axcd", 2)
			}
			exchangeOlderHeads(t, tracker, 1, "axcd", 2)
			if exchangeOlderHeads(t, tracker, 2, other, 2); hasConfirmedConflict(tracker) != expected {
				t.Errorf("conflicts after the chain %q are %+v, expected IsConfirmed %t", other, tracker.ListConflicts(), expected)
			}
		}
	}
}

func TestUnreadableOlderHeadRetainsNoOtherContradiction(t *testing.T) {
	for other, unprovenHeight := range map[string]uint64{"abcz": 2, "???z": 2, "axcd": 0} {
		tracker := NewTracker(roster)
		exchangeOlderHeads(t, tracker, 1, other, unprovenHeight)
		if exchangeOlderHeads(t, tracker, 1, "???d", unprovenHeight); tracker.ListConflicts() != nil {
			t.Errorf("conflicts after the chain %q are %+v, expected none", other, tracker.ListConflicts())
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
		tracker := NewTracker(roster)
		for index, chain := range chains {
			exchangeOlderHeads(t, tracker, index+1, chain, 2)
		}
		if hasConfirmedConflict(tracker) != expected {
			t.Errorf("conflicts with the chains %q are %+v, expected IsConfirmed %t", chains, tracker.ListConflicts(), expected)
		}
	}
}

func TestOlderHeadIsSelectedUntilThePeerAgrees(t *testing.T) {
	for other, expected := range map[string]bool{"???d": true, "": true, "a": true, "axcd": true, "ab": false, "abcd": false} {
		tracker := NewTracker(roster)
		tracker.RequireAgreement(0)
		exchangeOlderHeads(t, tracker, 1, other, 2)
		isSelected := func(peer int) bool {
			return tracker.SelectOlderHeads(peer, buildChains("ab").Heads)[0] != evidence.Head{}
		}
		if isSelected(1) != expected || !isSelected(2) {
			t.Errorf("the chain %q selects peer 1: %t, and 2: %t, expected %t and true", other, isSelected(1), isSelected(2), expected)
		}
	}
}
