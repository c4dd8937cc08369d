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

func exchangeMessages(t *testing.T, tracker *Tracker, own string, peer int, other string) {
	t.Helper()
	query, err := DecodeMessage(roster, AppendMessage(nil, KindQuery, tracker.BuildQuery(buildChains(own).Heads)))
	if err != nil {
		t.Fatal(err)
	}
	reply, err := DecodeMessage(roster, AppendMessage(nil, KindReply, buildChains(other).Compare(query)))
	if err != nil {
		t.Fatal(err)
	}
	tracker.RecordReply(peer, reply, buildChains(own))
}

func TestOnlyAnotherLinkAtOneHeightIsAConflict(t *testing.T) {
	for other, expectedCount := range map[string]int{"": 0, "ab": 0, "abc": 0, "abcd": 0, "ab?z": 0, "ax": 1, "axy": 1, "axyz": 1} {
		tracker := NewTracker(roster)
		if exchangeMessages(t, tracker, "abc", 1, other); len(tracker.ListConflicts()) != expectedCount {
			t.Errorf("conflicts with the chain %q are %v, expected %d", other, tracker.ListConflicts(), expectedCount)
		}
	}
}

func TestConflictIsConfirmedWhileMoreThanFPeersClaimIt(t *testing.T) {
	tracker := NewTracker(roster)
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
		if exchangeMessages(t, tracker, "ab", step.peer, step.chain); !reflect.DeepEqual(tracker.ListConflicts(), step.expected) {
			t.Fatalf("conflicts after %+v are %+v", step, tracker.ListConflicts())
		}
	}
}

func TestAlternatingRepliesAreReportedOnce(t *testing.T) {
	tracker, reportCount := NewTracker(roster), 0
	for range 10 {
		reportCount += len(tracker.RecordReply(1, nil, buildChains("ab")))
		reportCount += len(tracker.RecordReply(1, []Claim{{Height: 1}}, buildChains("ab")))
	}
	if reportCount != 1 || len(tracker.ListConflicts()) != 1 {
		t.Errorf("%d reports and the conflicts %v, expected one of each", reportCount, tracker.ListConflicts())
	}
}

func TestAdvancingHeadIsNotQueried(t *testing.T) {
	tracker := NewTracker(roster)
	tracker.BuildQuery(buildChains("a").Heads)
	if query := tracker.BuildQuery(buildChains("ab").Heads); query != nil {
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
	tracker := NewTracker(roster)
	tracker.AssumeConflict(0, []int{1, 2, 3})
	for peer, expected := range []bool{true, false} {
		if exchangeMessages(t, tracker, "ab", peer+1, "ab"); tracker.ListConflicts()[0].IsConfirmed != expected {
			t.Fatalf("conflicts after %d replies are %+v, expected IsConfirmed %t", peer+1, tracker.ListConflicts(), expected)
		}
	}
	if tracker.RemoveSettled(buildChains("").Heads); tracker.ListConflicts() != nil {
		t.Errorf("conflicts without a link are %+v, expected none", tracker.ListConflicts())
	}
}

func TestUnreadableLinkDoesNotEndAConflict(t *testing.T) {
	for _, chains := range [][2]string{{"ab", "a?z"}, {"a?c", "ax"}} {
		tracker := NewTracker(roster)
		tracker.AssumeConflict(0, []int{1, 2})
		exchangeMessages(t, tracker, chains[0], 1, chains[1])
		exchangeMessages(t, tracker, chains[0], 3, chains[1])
		if expected := []Conflict{{Peers: []int{1, 2}, IsConfirmed: true}}; !reflect.DeepEqual(tracker.ListConflicts(), expected) {
			t.Errorf("conflicts of the chains %q are %+v, expected %+v", chains, tracker.ListConflicts(), expected)
		}
	}
}

func TestHeadAtAnUnreadableLinkIsAConflictOnlyIfItIsLaterThanTheOwnHead(t *testing.T) {
	for other, expectedCount := range map[string]int{"a": 0, "ab": 0, "ax": 0, "aX": 1, "X": 1} {
		tracker := NewTracker(roster)
		if exchangeMessages(t, tracker, "??c", 1, other); len(tracker.ListConflicts()) != expectedCount {
			t.Errorf("conflicts with the chain %q are %v, expected %d", other, tracker.ListConflicts(), expectedCount)
		}
	}
}

func TestPeerIsUncomparedUntilItsNextComparableReply(t *testing.T) {
	tracker := NewTracker(roster)
	for _, step := range []struct {
		own, other        string
		peer              int
		peers, lowerPeers []int
	}{
		{"??c", "ab", 2, []int{2}, []int{2}},
		{"??c", "???d", 1, []int{1, 2}, []int{2}},
		{"??cd", "???d", 1, []int{2}, []int{2}},
		{"??cde", "a", 2, []int{2}, []int{2}},
		{"??cde", "abc", 2, nil, nil},
	} {
		exchangeMessages(t, tracker, step.own, step.peer, step.other)
		if actual := tracker.ListUncompared(); !reflect.DeepEqual(actual, Uncompared{Peers: step.peers, LowerPeers: step.lowerPeers}) {
			t.Fatalf("the uncompared peers after %+v are %+v", step, actual)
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
		tracker := NewTracker(roster)
		for index, chain := range chains {
			exchangeMessages(t, tracker, "?bc", index+1, chain)
		}
		if conflicts := tracker.ListConflicts(); (len(conflicts) > 0 && conflicts[0].IsConfirmed) != expected {
			t.Errorf("conflicts with the chains %q are %+v, expected IsConfirmed %t", chains, conflicts, expected)
		}
	}
}

// The own chain has skipped three links, and fetched two of them.
func TestOlderHeadIsComparedBesideTheHead(t *testing.T) {
	own := buildChains("ab?d")
	own.SkippedHeights = []uint64{3, 0, 0, 0}
	for other, expectedCount := range map[string]int{"abcd": 0, "a": 0, "ab": 0, "???d": 0, "ax": 1, "axcd": 1, "abcz": 1, "???z": 1} {
		tracker := NewTracker(roster)
		query := AddOlderHeads(tracker.BuildQuery(own.Heads), buildChains("ab").Heads)
		reply, err := DecodeMessage(roster, AppendMessage(nil, KindReply, buildChains(other).Compare(query)))
		if err != nil {
			t.Fatal(err)
		}
		if tracker.RecordReply(1, reply, own); len(tracker.ListConflicts()) != expectedCount || tracker.ListUncompared().Peers != nil {
			t.Errorf("the chain %q gives the conflicts %v and %+v, expected %d and no uncompared peer",
				other, tracker.ListConflicts(), tracker.ListUncompared(), expectedCount)
		}
	}
}

// The peers without a chain agree, or are absent. With f of them, an honest one may have this member's links.
func TestOneContradictionIsNotConfirmedWhileFPeersMayAgree(t *testing.T) {
	for memberCount := 5; memberCount <= 6; memberCount++ {
		tracker := NewTracker(testroster.NewGroup(memberCount).Roster)
		exchangeMessages(t, tracker, "?bc", 1, "axyz")
		for peer := 2; peer < memberCount; peer++ {
			exchangeMessages(t, tracker, "?bc", peer, "???z")
			if conflicts, expected := tracker.ListConflicts(), peer == memberCount-1; conflicts[0].IsConfirmed != expected {
				t.Errorf("conflicts after %d of %d peers are %+v, expected IsConfirmed %t", peer, memberCount-1, conflicts, expected)
			}
		}
	}
}
