package evidence_test

import (
	"bytes"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

const (
	recoveryTime  = evidence.Time(1_800_000_000_000_000_000)
	recoveryFloor = uint64(1_800_000_000_000_000)
)

// newRecoveredEpoch returns epoch 3. Epoch 1 closed at sequence 9 of node-0, of which sequences 5 to 9 are declared lost.
func newRecoveredEpoch() testroster.Epoch {
	first := testroster.NewFirstEpoch(4)
	heads := first.GetStartHeads()
	heads[0].Position = evidence.Position{Height: 5, LastSequence: 9, Digest: evidence.Digest{5}}
	second := first.Adopt(first.NewSuccessor(nil, nil), heads, recoveryTime-1e12)
	return second.Recover(evidence.Recovery{SequenceFloor: recoveryFloor, Losses: []evidence.Loss{{
		Epoch: 1, Sender: "node-0", After: evidence.Position{Height: 3, LastSequence: 4, Digest: evidence.Digest{3}},
		LastHeight: 5, LastSequence: 9,
	}}}, second.GetStartHeads(), recoveryTime)
}

func TestSelfSuccessorIsAuthorizedOnlyByItsClosing(t *testing.T) {
	file := newRecoveredEpoch().File
	encoded := requireValue(file.Encode())
	parsed := requireValue(evidence.ParseRosterFileStrictly(encoded))
	if err := parsed.Verify(); err != nil || parsed.Roster.GetDigest() != file.Roster.GetDigest() {
		t.Fatalf("Verify returns %v for digest %s, expected nil and %s", err, parsed.Roster.GetDigest(), file.Roster.GetDigest())
	}
	recovery := evidence.ReadRecovery(codec.NewReader(evidence.AppendRecovery(nil, file.Roster.Recovery)))
	proposed := requireValue(file.Predecessor.NewSelfSuccessor(recovery))
	if _, err := file.Predecessor.ParseSuccessor(proposed.EncodeLastEpoch()); err == nil ||
		proposed.Roster.GetDigest() != file.Roster.GetDigest() {
		t.Errorf("ParseSuccessor returns %v without the closing, expected an error and the same digest", err)
	}
	for original, altered := range map[string]string{
		`"sequence_floor": 18`: `"sequence_floor": 19`, `"after_sequence": 4`: `"after_sequence": 3`,
		`"self_successor": true,`: ``, `"format_version": 2`: `"format_version": 1`,
	} {
		if _, err := evidence.ParseRosterFile(bytes.Replace(encoded, []byte(original), []byte(altered), 1)); err == nil {
			t.Errorf("roster with %q for %q is accepted", altered, original)
		}
	}
}

func TestSelfSuccessorOfAThreePhaseEpochHasTheFixedStampWindow(t *testing.T) {
	t.Parallel()
	for memberCount, expected := range map[int]time.Duration{100: 8 * time.Millisecond, 101: 50 * time.Millisecond} {
		group := testroster.NewThreePhaseGroup(memberCount)
		first := testroster.Epoch{Group: group, File: group.NewRosterFile()}
		second := first.Recover(evidence.Recovery{}, first.GetStartHeads(), recoveryTime)
		if second.Limits.StampWindow != expected {
			t.Errorf("stamp window is %s at %d members, expected %s", second.Limits.StampWindow, memberCount, expected)
		}
		output, _ := runNode(t, "testdata/classify_rosters.mjs", writeTemporaryFile(t, requireValue(second.File.Encode())))
		if verdict := strings.TrimSpace(string(output)); verdict != "valid" {
			t.Errorf("the second verifier's verdict is %s at %d members, expected valid", verdict, memberCount)
		}
	}
}

func TestSelfSuccessorCannotChangeOtherTerms(t *testing.T) {
	file := newRecoveredEpoch().File
	for _, test := range []struct {
		expected string
		edit     func(*evidence.RosterTerms)
	}{
		{"members or limits", func(terms *evidence.RosterTerms) { terms.Limits.WindowBytes++ }},
		{"members or limits", func(terms *evidence.RosterTerms) { terms.Members = terms.Members[:3] }},
		{"members or limits", func(terms *evidence.RosterTerms) { slices.Reverse(terms.Members) }},
		{"members or limits", func(terms *evidence.RosterTerms) {
			terms.Members[0].NodeKey = evidence.NewPrivateKey([32]byte{1}).GetPublicKey()
		}},
		{"members or limits", func(terms *evidence.RosterTerms) { terms.Limits.StampWindow++ }},
		{"stamp_window is 0", func(terms *evidence.RosterTerms) { terms.Limits.StampWindow, terms.IsSelfSuccessor = 0, false }},
		{"only in epoch 1", func(terms *evidence.RosterTerms) { terms.Start = recoveryTime }},
		{"sequence_floor is", func(terms *evidence.RosterTerms) { terms.SequenceFloor = recoveryFloor }},
		{"without self_successor", func(terms *evidence.RosterTerms) { terms.IsSelfSuccessor, terms.SequenceFloor = false, 1 }},
		{"epoch is 4", func(terms *evidence.RosterTerms) {
			terms.Losses = []evidence.Loss{{Epoch: 4, Sender: "node-0", LastHeight: 1}}
		}},
		{"sender is", func(terms *evidence.RosterTerms) {
			terms.Losses = []evidence.Loss{{Epoch: 1, Sender: "other", LastHeight: 1}}
		}},
	} {
		terms := requireValue(file.NewSelfSuccessor(evidence.Recovery{})).Roster.RosterTerms
		terms.Members = slices.Clone(terms.Members)
		test.edit(&terms)
		if _, err := file.NewSuccessor(terms, file.Addresses[:len(terms.Members)]); err == nil ||
			!strings.Contains(err.Error(), test.expected) {
			t.Errorf("NewSuccessor returns %v, expected %q", err, test.expected)
		}
	}
}

func TestRosterDeclaresGaps(t *testing.T) {
	third := newRecoveredEpoch()
	fourth := third.Adopt(third.NewSuccessor(nil, []string{"node-4"}), third.GetStartHeads(), recoveryTime+1e12)
	file := fourth.Recover(evidence.Recovery{}, fourth.GetStartHeads(), recoveryTime+2e12).File
	newGap := func(epoch uint64, sender string, first, last uint64) evidence.Gap {
		return evidence.Gap{Epoch: epoch, Sender: sender, SequenceRange: evidence.SequenceRange{First: first, Last: last}}
	}
	expected := []evidence.Gap{
		newGap(1, "node-0", 5, 9), newGap(2, "node-0", 10, recoveryFloor), newGap(2, "node-1", 1, recoveryFloor),
		newGap(2, "node-2", 1, recoveryFloor), newGap(2, "node-3", 1, recoveryFloor), newGap(3, "node-4", 1, recoveryFloor),
	}
	expected[len(expected)-1].PrecedesMembership = true
	if gaps := file.ListGaps(); !reflect.DeepEqual(gaps, expected) {
		t.Errorf("gaps are %#v, expected %#v", gaps, expected)
	}
	if starts := file.ComputeStartSequences(); !slices.Equal(starts, slices.Repeat([]uint64{recoveryFloor}, 5)) {
		t.Errorf("start sequences are %v, expected %d for each member", starts, recoveryFloor)
	}
	if head := file.ListRetainedHeads(1)[0]; head != third.Losses[0].After {
		t.Errorf("retained head is %+v, expected %+v", head, third.Losses[0].After)
	}
}

func TestStartIsSignedInTheFirstRoster(t *testing.T) {
	first := testroster.NewFirstEpoch(4)
	terms := first.RosterTerms
	terms.Start = recoveryTime
	encoded := requireValue(requireValue(evidence.NewRosterFile(terms, first.File.Addresses)).Encode())
	parsed := requireValue(evidence.ParseRosterFile(encoded)).Roster
	if parsed.Start != recoveryTime || parsed.GetDigest() == first.GetDigest() {
		t.Errorf("start is %s and the digest %s, expected %s and another digest", parsed.Start, parsed.GetDigest(), recoveryTime)
	}
}
