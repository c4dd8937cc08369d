package ceremony

import (
	"crypto/rand"
	"encoding/hex"
	"errors"
	"fmt"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/version"
)

// CreateRoster returns the unsigned first roster of a new cluster, with members in the given order.
// Its Start is the time of the host clock.
func CreateRoster(members []Member, limits evidence.Limits) (*evidence.RosterFile, error) {
	terms := evidence.RosterTerms{Epoch: 1, Limits: limits, Start: evidence.Time(time.Now().Truncate(time.Second).UnixNano())}
	if version.GetProtocol() != evidence.DefaultProtocol {
		terms.Protocol = version.GetProtocol()
	}
	rand.Read(terms.ClusterID[:])
	addresses := make([]string, len(members))
	for index, member := range members {
		terms.Members, addresses[index] = append(terms.Members, member.getSignedFields()), member.Address
	}
	return evidence.NewRosterFile(terms, addresses)
}

// CheckDraft refuses the terms that neither CreateRoster nor CreateSuccessor writes, since the collecting firm can edit a draft.
func CheckDraft(file *evidence.RosterFile) error {
	if file.Predecessor != nil {
		return refuseRetiredKeys(file)
	} else if protocol := file.Roster.GetProtocol(); protocol > version.GetProtocol() {
		return fmt.Errorf("the roster needs peer protocol %d, and this program speaks %d: install the release that has created it, "+
			"or do not sign this roster", protocol, version.GetProtocol())
	}
	return nil
}

// CheckOwnEntry precedes the signature of member. It refuses a roster whose entry for member
// differs from the member file: with a substituted node key, someone else could publish as member.
func CheckOwnEntry(file *evidence.RosterFile, member Member) error {
	index, found := file.Roster.FindMember(member.Name)
	if !found && file.Predecessor != nil {
		return fmt.Errorf("the roster has no member %q: add --leave if your firm agrees to its own removal", member.Name)
	} else if !found {
		return fmt.Errorf("the roster has no member %q: ask for a roster that includes your member file", member.Name)
	}
	entry := file.Roster.Members[index]
	for _, field := range []struct{ name, actual, expected string }{
		{"legal_name", entry.LegalName, member.LegalName},
		{"identity_key", hex.EncodeToString(entry.IdentityKey[:]), hex.EncodeToString(member.IdentityKey[:])},
		{"node_key", hex.EncodeToString(entry.NodeKey[:]), hex.EncodeToString(member.NodeKey[:])},
	} {
		if field.actual != field.expected {
			advice := "do not sign this roster"
			if file.Predecessor != nil {
				advice = "if your firm has made new keys, set --dir to their directory; otherwise " + advice
			}
			return fmt.Errorf("the roster's %s for %s is %q, expected %q as in your member file: %s",
				field.name, member.Name, field.actual, field.expected, advice)
		}
	}
	return nil
}

// MergeSignatures copies the signatures of source to destination, whose addresses stay.
// Both must have one digest, and every signature in source must be valid.
func MergeSignatures(destination, source *evidence.RosterFile) error {
	if actual, expected := source.Roster.GetDigest(), destination.Roster.GetDigest(); actual != expected {
		return fmt.Errorf("roster digest is %s, expected %s: every member must sign a copy of one roster", actual, expected)
	}
	if err := source.VerifyLastEpoch(); errors.Is(err, evidence.ErrInvalidSignature) {
		return err
	}
	copySignatures(destination.Signatures, source.Signatures)
	copySignatures(destination.Approvals, source.Approvals)
	return nil
}

func copySignatures(destination, source []*evidence.Signature) {
	for index, signature := range source {
		if signature != nil {
			destination[index] = signature
		}
	}
}
