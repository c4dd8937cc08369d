package ceremony

import (
	"errors"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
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
	var violation error
	if CheckOwnRemoval(successor, leaving) == nil {
		violation = errors.New("CheckOwnRemoval accepts a successor that has the firm's identity key under another name")
	}
	knownbug.ExpectFailure(t, "F487", violation)
}
