package conflict

import (
	"reflect"
	"testing"
	"unicode"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

var roster = testroster.NewGroup(4).Roster

// buildChains returns chains in which sender 0 has one link for each letter of digests. The link "?" is unreadable.
// A head has the time 1, or 2 if its letter is a capital.
func buildChains(digests string) Chains {
	chains := Chains{Heads: make([]evidence.Head, 4), ReadDigest: func(_ int, height uint64) (evidence.Digest, bool) {
		return evidence.Digest{digests[height-1]}, digests[height-1] != '?'
	}}
	chains.ReadHeadTimes = func(int) (evidence.Interval, bool) {
		stampedAt := evidence.Time(1)
		if unicode.IsUpper(rune(digests[len(digests)-1])) {
			stampedAt++
		}
		return evidence.Interval{Earliest: stampedAt, Latest: stampedAt}, true
	}
	if height := len(digests); height > 0 {
		chains.Heads[0].Height, chains.Heads[0].Digest = uint64(height), evidence.Digest{digests[height-1]}
	}
	return chains
}

// listTips returns the last link of each of chains.
func listTips(chains ...string) (tips []Claim) {
	for _, digests := range chains {
		tips = append(tips, Claim{Height: uint64(len(digests)), Digest: evidence.Digest{digests[len(digests)-1]}})
	}
	return tips
}

func exchangeMessages(t *testing.T, tracker *tracker, own string, peer int, other string) {
	t.Helper()
	query, err := DecodeMessage(roster, AppendMessage(nil, KindQuery, tracker.buildQuery(peer, listTips(own))))
	if err != nil {
		t.Fatal(err)
	}
	reply, err := DecodeMessage(roster, AppendMessage(nil, KindReply, buildChains(other).Compare(query)))
	if err != nil {
		t.Fatal(err)
	}
	tracker.recordReply(peer, reply, buildChains(own))
}

func TestOnlyAnotherLinkAtOneHeightIsAConflict(t *testing.T) {
	for other, expectedCount := range map[string]int{"": 0, "ab": 0, "abc": 0, "abcd": 0, "ab?z": 0, "ax": 1, "axy": 1, "axyz": 1} {
		tracker := newTracker(roster)
		if exchangeMessages(t, tracker, "abc", 1, other); len(tracker.listConflicts()) != expectedCount {
			t.Errorf("conflicts with the chain %q are %v, expected %d", other, tracker.listConflicts(), expectedCount)
		}
	}
}

func TestConflictIsConfirmedWhileMoreThanFPeersClaimIt(t *testing.T) {
	tracker := newTracker(roster)
	for _, step := range []struct {
		peer     int
		chain    string
		expected []Conflict
	}{
		{2, "ax", []Conflict{{Peers: []int{2}}}},
		{2, "axy", []Conflict{{Peers: []int{2}}}},
		{1, "ax", []Conflict{{Peers: []int{1, 2}, IsConfirmed: true}}},
		{2, "ab", []Conflict{{Peers: []int{1}}}},
		{1, "", nil},
	} {
		if exchangeMessages(t, tracker, "ab", step.peer, step.chain); !reflect.DeepEqual(tracker.listConflicts(), step.expected) {
			t.Fatalf("conflicts after %+v are %+v", step, tracker.listConflicts())
		}
	}
}

func TestAlternatingRepliesAreReportedOnce(t *testing.T) {
	tracker, reportCount := newTracker(roster), 0
	for range 10 {
		reportCount += len(tracker.recordReply(1, nil, buildChains("ab")))
		reportCount += len(tracker.recordReply(1, []Claim{{Height: 1}}, buildChains("ab")))
	}
	if reportCount != 1 || len(tracker.listConflicts()) != 1 {
		t.Errorf("%d reports and the conflicts %v, expected one of each", reportCount, tracker.listConflicts())
	}
}

func TestAdvancingHeadIsNotQueried(t *testing.T) {
	tracker := newTracker(roster)
	tracker.buildQuery(1, listTips("a"))
	if query := tracker.buildQuery(1, listTips("ab")); query != nil {
		t.Errorf("query is %v, expected none", query)
	}
}

func TestMalformedClaimsAreRefused(t *testing.T) {
	for _, claims := range [][]Claim{{{Height: 0}}, {{Sender: 4, Height: 1}}, {{Sender: 1, Height: 1}, {Sender: 1, Height: 1}}} {
		if _, err := DecodeMessage(roster, AppendMessage(nil, KindReply, claims)); err == nil {
			t.Errorf("claims %v are accepted, expected an error", claims)
		}
	}
}

func TestAssumedConflictEndsOnceAllButFPeersHaveReplied(t *testing.T) {
	tracker := newTracker(roster)
	for _, peer := range []int{1, 2, 3} {
		tracker.addContradiction(0, peer)
	}
	for peer, expected := range []bool{true, false} {
		if exchangeMessages(t, tracker, "ab", peer+1, "ab"); tracker.listConflicts()[0].IsConfirmed != expected {
			t.Fatalf("conflicts after %d replies are %+v, expected IsConfirmed %t", peer+1, tracker.listConflicts(), expected)
		}
	}
	if tracker.buildQuery(1, nil); tracker.listConflicts() != nil {
		t.Errorf("conflicts without a link are %+v, expected none", tracker.listConflicts())
	}
}

func TestUnreadableLinkDoesNotEndAConflict(t *testing.T) {
	for _, chains := range [][2]string{{"ab", "a?z"}, {"a?c", "ax"}} {
		tracker := newTracker(roster)
		tracker.addContradiction(0, 1)
		tracker.addContradiction(0, 2)
		exchangeMessages(t, tracker, chains[0], 1, chains[1])
		exchangeMessages(t, tracker, chains[0], 3, chains[1])
		if expected := []Conflict{{Peers: []int{1, 2}, IsConfirmed: true}}; !reflect.DeepEqual(tracker.listConflicts(), expected) {
			t.Errorf("conflicts of the chains %q are %+v, expected %+v", chains, tracker.listConflicts(), expected)
		}
	}
}

func TestHeadAtAnUnreadableLinkIsAConflictOnlyIfItIsLaterThanTheOwnHead(t *testing.T) {
	for other, expectedCount := range map[string]int{"a": 0, "ab": 0, "ax": 0, "aX": 1, "X": 1} {
		tracker := newTracker(roster)
		if exchangeMessages(t, tracker, "??c", 1, other); len(tracker.listConflicts()) != expectedCount {
			t.Errorf("conflicts with the chain %q are %v, expected %d", other, tracker.listConflicts(), expectedCount)
		}
	}
}

// The own chain has skipped three links, and fetched two of them.
func TestOlderHeadIsComparedBesideTheHead(t *testing.T) {
	own := buildChains("ab?d")
	for other, expectedCount := range map[string]int{"abcd": 0, "a": 0, "ab": 0, "???d": 0, "ax": 1, "axcd": 1, "abcz": 1, "???z": 1} {
		tracker := newTracker(roster)
		query := tracker.buildQuery(1, listTips("ab", "abcd"))
		reply, err := DecodeMessage(roster, AppendMessage(nil, KindReply, buildChains(other).Compare(query)))
		if err != nil {
			t.Fatal(err)
		}
		if tracker.recordReply(1, reply, own); len(tracker.listConflicts()) != expectedCount {
			t.Errorf("the chain %q gives the conflicts %v, expected %d", other, tracker.listConflicts(), expectedCount)
		}
	}
}

func TestOneContradictionIsConfirmedOnlyIfMoreThanFPeersCannotReadTheLink(t *testing.T) {
	for chains, expected := range map[[3]string]bool{
		{"axyz", "???z", "???z"}: true,
		{"axyz", "???z", "abcd"}: false,
		{"axyz", "a", "a"}:       false,
		{"???z", "???z", "???z"}: false,
	} {
		tracker := newTracker(roster)
		for index, chain := range chains {
			exchangeMessages(t, tracker, "?bc", index+1, chain)
		}
		if conflicts := tracker.listConflicts(); (len(conflicts) > 0 && conflicts[0].IsConfirmed) != expected {
			t.Errorf("conflicts with the chains %q are %+v, expected IsConfirmed %t", chains, conflicts, expected)
		}
	}
}

// The peers without a chain agree, or are absent. With f of them, an honest one may have this member's links.
func TestOneContradictionIsNotConfirmedWhileFPeersMayAgree(t *testing.T) {
	for memberCount := 5; memberCount <= 6; memberCount++ {
		tracker := newTracker(testroster.NewGroup(memberCount).Roster)
		exchangeMessages(t, tracker, "?bc", 1, "axyz")
		for peer := 2; peer < memberCount; peer++ {
			exchangeMessages(t, tracker, "?bc", peer, "???z")
			if conflicts, expected := tracker.listConflicts(), peer == memberCount-1; conflicts[0].IsConfirmed != expected {
				t.Errorf("conflicts after %d of %d peers are %+v, expected IsConfirmed %t", peer, memberCount-1, conflicts, expected)
			}
		}
	}
}

func TestPeerIsUncomparedUntilItsNextComparableReply(t *testing.T) {
	for _, chains := range [][2]string{{"ab", "a?z"}, {"a?c", "ax"}} {
		tracker := newTracker(roster)
		for index, other := range []string{chains[1], "abc"} {
			if exchangeMessages(t, tracker, chains[0], 1, other); len(tracker.uncompared) != 1-index {
				t.Errorf("uncompared is %v for the chains %q and %q", tracker.uncompared, chains[0], other)
			}
		}
	}
}
