package ceremony

import (
	"slices"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/version"
)

// The collector renames the firm that leaves, and puts its own node key into that entry.
func TestLeavingFirmSignsNoEntryWithItsIdentityKey(t *testing.T) {
	current := testroster.NewGroup(4).NewRosterFile()
	roster := current.Roster
	leaving := Member{Name: roster.Members[3].Name, IdentityKey: roster.Members[3].IdentityKey, NodeKey: roster.Members[3].NodeKey}
	terms := evidence.RosterTerms{
		ClusterID: roster.ClusterID, Epoch: 2, PreviousDigest: roster.GetDigest(), Limits: roster.Limits, Protocol: roster.Protocol,
		Members: slices.Clone(roster.Members),
	}
	terms.Members[3].Name, terms.Members[3].NodeKey = "renamed", keyfile.GenerateKey().GetPublicKey()
	successor, err := current.NewSuccessor(terms, current.Addresses)
	if err != nil {
		t.Fatal(err)
	}
	if err := CheckOwnRemoval(successor, leaving); err == nil || !strings.Contains(err.Error(), `"renamed"`) {
		t.Errorf("CheckOwnRemoval returns %v, expected an error that names the entry with the firm's identity key", err)
	}
}

// The collector gives one member's node key to another, which CreateSuccessor refuses as a key of an earlier epoch.
func TestEditedDraftWithAnEarlierNodeKeyIsRefused(t *testing.T) {
	current := testroster.NewGroup(4).NewRosterFile()
	draft, err := CreateSuccessor(current, Change{Removed: []string{current.Roster.Members[3].Name}, Limits: current.Roster.Limits})
	if err != nil || CheckDraft(draft) != nil {
		t.Fatalf("the unedited draft is refused: %v, %v", err, CheckDraft(draft))
	}
	terms := draft.Roster.RosterTerms
	terms.Members = slices.Clone(terms.Members)
	terms.Members[0].NodeKey = current.Roster.Members[3].NodeKey
	edited, err := current.NewSuccessor(terms, draft.Addresses)
	if err != nil {
		t.Fatal(err)
	}
	if err := CheckDraft(edited); err == nil || !strings.Contains(err.Error(), "was in use in epoch 1") {
		t.Errorf("CheckDraft returns %v, expected a refusal of the node key", err)
	}
}

func TestFirstRosterOfALaterProtocolIsRefused(t *testing.T) {
	first := testroster.NewGroup(4).NewRosterFile()
	terms := first.Roster.RosterTerms
	terms.Protocol = version.GetProtocol() + 1
	edited, err := evidence.NewRosterFile(terms, first.Addresses)
	if err != nil {
		t.Fatal(err)
	}
	if CheckDraft(first) != nil || CheckDraft(edited) == nil {
		t.Errorf("CheckDraft returns %v and %v, expected a refusal of only the later protocol", CheckDraft(first), CheckDraft(edited))
	}
}
