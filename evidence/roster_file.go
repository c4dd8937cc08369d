package evidence

import (
	"errors"
	"fmt"
	"net"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// ErrUnknownFormatVersion reports a document whose format version this release cannot read.
var ErrUnknownFormatVersion = errors.New("unknown format version, which may need a later release of quorate")

// RosterFile is a roster with the members' addresses and signatures, and with the rosters of all earlier epochs.
// Invariant: Addresses and Signatures have one element per member, in roster order.
type RosterFile struct {
	Roster *Roster
	// Addresses are the peer addresses, as HOST:PORT. They are not signed, and are empty in evidence.
	Addresses []string
	// Signatures are the identity keys' signatures of BuildMessage.
	// An element is nil until that member has signed, and stays nil unless NeedsSignature.
	Signatures []*Signature

	// Predecessor is the file of the previous epoch. It and the fields below are nil in epoch 1.
	Predecessor *RosterFile
	// Approvals are signatures of the same message by the identity keys of Predecessor, in its order.
	Approvals []*Signature
	// PreviousClosing is verified. It is nil until the members of Predecessor have adopted this roster.
	PreviousClosing *Closing

	// supersededBy is nil, or the verifier's file if a recovery in it has undone the last epochs of this one.
	supersededBy *RosterFile
}

// NewRosterFile validates the terms and addresses of epoch 1, and returns a file that no member has signed.
func NewRosterFile(terms RosterTerms, addresses []string) (*RosterFile, error) {
	return (*RosterFile)(nil).NewSuccessor(terms, addresses)
}

// NewSuccessor is NewRosterFile for the epoch after that of f.
func (f *RosterFile) NewSuccessor(terms RosterTerms, addresses []string) (*RosterFile, error) {
	file, err := newUnsignedFile(f, terms)
	if err != nil {
		return nil, err
	}
	if len(addresses) != len(terms.Members) {
		return nil, fmt.Errorf("roster has %d addresses, expected %d", len(addresses), len(terms.Members))
	}
	for index, address := range addresses {
		if err := ValidateAddress(address); err != nil {
			return nil, fmt.Errorf("member %q: %w", terms.Members[index].Name, err)
		}
	}
	file.Addresses = addresses
	return file, nil
}

func newUnsignedFile(predecessor *RosterFile, terms RosterTerms) (*RosterFile, error) {
	roster, err := NewRoster(terms)
	if err != nil {
		return nil, err
	}
	file := &RosterFile{
		Roster: roster, Addresses: make([]string, len(terms.Members)), Signatures: make([]*Signature, len(terms.Members)),
		Predecessor: predecessor,
	}
	if predecessor != nil {
		file.Approvals = make([]*Signature, predecessor.Roster.GetMemberCount())
	}
	return file, file.validateSuccession()
}

var hostPattern = regexp.MustCompile(`^[0-9A-Za-z._:%-]{1,253}$`)

// ValidateAddress checks that address is a HOST:PORT that can be dialed. It resolves nothing.
func ValidateAddress(address string) error {
	host, portText, splitErr := net.SplitHostPort(address)
	port, portErr := strconv.ParseUint(portText, 10, 16)
	if splitErr != nil || portErr != nil || port == 0 || !hostPattern.MatchString(host) {
		return fmt.Errorf("address is %q, expected HOST:PORT with a port from 1 to 65535", address)
	}
	return nil
}

// Sign adds the signature and the approval of the member whose identity key is identityKey, whichever apply. It
// returns that member's index in Roster, or -1 if only Predecessor has the key.
func (f *RosterFile) Sign(identityKey PrivateKey) (int, error) {
	return f.AddSignature(identityKey.GetPublicKey(), identityKey.Sign(f.BuildMessage()))
}

// BuildMessage returns the bytes that the identity keys sign.
func (f *RosterFile) BuildMessage() []byte { return f.Roster.AppendPrefix(nil, TagRoster) }

// AddSignature is Sign for a signature of BuildMessage that was made elsewhere. It adds no invalid one.
func (f *RosterFile) AddSignature(publicKey PublicKey, signature Signature) (int, error) {
	if f.Roster.IsSelfSuccessor {
		return 0, fmt.Errorf("epoch %d is a self-successor, which no identity key signs", f.Roster.Epoch)
	}
	if !f.isValidSignature(Member{IdentityKey: publicKey}, &signature) {
		return 0, fmt.Errorf("%w for roster %s and identity_key %x, expected pure Ed25519 of this roster's message",
			ErrInvalidSignature, f.Roster.digest, publicKey[:])
	}
	hasKey := func(member Member) bool { return member.IdentityKey == publicKey }
	index, approver := slices.IndexFunc(f.Roster.Members, hasKey), -1
	if index >= 0 && f.NeedsSignature(index) {
		f.Signatures[index] = &signature
	}
	if f.Predecessor != nil {
		if approver = slices.IndexFunc(f.Predecessor.Roster.Members, hasKey); approver >= 0 {
			f.Approvals[approver] = &signature
		}
	}
	if index < 0 && approver < 0 {
		return 0, fmt.Errorf("no member has the identity_key %x", publicKey[:])
	}
	return index, nil
}

// NeedsSignature reports whether the member at index is new, or differs in any field from its entry in Predecessor.
func (f *RosterFile) NeedsSignature(index int) bool {
	if f.Predecessor == nil {
		return true
	}
	member, previous := f.Roster.Members[index], f.Predecessor.Roster
	previousIndex, found := previous.FindMember(member.Name)
	return !found || previous.Members[previousIndex] != member
}

// HasValidSignature reports whether the member at index has signed this roster.
func (f *RosterFile) HasValidSignature(index int) bool {
	return f.isValidSignature(f.Roster.Members[index], f.Signatures[index])
}

// HasValidApproval reports whether the member at index of Predecessor has approved this roster.
func (f *RosterFile) HasValidApproval(index int) bool {
	return f.isValidSignature(f.Predecessor.Roster.Members[index], f.Approvals[index])
}

func (f *RosterFile) isValidSignature(signer Member, signature *Signature) bool {
	return signature != nil &&
		ed25519.VerifyWithOptions(signer.IdentityKey[:], f.BuildMessage(), signature[:], acceptanceRule)
}

// hasAllSignatures reports whether HasValidSignature holds for every member, with one batch check.
func (f *RosterFile) hasAllSignatures() bool {
	batch, message := ed25519.NewBatchVerifier().ForceNoPublicKeyExpansion(), f.BuildMessage()
	for index, signature := range f.Signatures {
		if signature == nil {
			return false
		}
		batch.AddWithOptions(f.Roster.Members[index].IdentityKey[:], message, signature[:], acceptanceRule)
	}
	return batch.VerifyBatchOnly(nil)
}

// Verify requires the signatures of every epoch, as VerifyLastEpoch does.
func (f *RosterFile) Verify() error {
	for _, earlier := range f.Predecessor.ListEpochs() {
		if err := earlier.VerifyLastEpoch(); err != nil {
			return fmt.Errorf("epoch %d: %w", earlier.Roster.Epoch, err)
		}
	}
	return f.VerifyLastEpoch()
}

// VerifyLastEpoch requires a valid signature by every member that NeedsSignature, and valid approvals by a quorum of
// Predecessor. Its error names the members without one, and wraps ErrInvalidSignature if one is present but invalid.
// A self-successor needs its closing instead.
func (f *RosterFile) VerifyLastEpoch() error {
	if f.Roster.IsSelfSuccessor {
		return f.verifySelfSuccessor()
	}
	if f.Predecessor == nil && f.hasAllSignatures() {
		return nil
	}
	var missing, invalid, abstaining []string
	for index, member := range f.Roster.Members {
		if f.Signatures[index] == nil && f.NeedsSignature(index) {
			missing = append(missing, member.Name)
		} else if f.Signatures[index] != nil && !f.HasValidSignature(index) {
			invalid = append(invalid, member.Name)
		}
	}
	for index, approval := range f.Approvals {
		if name := f.Predecessor.Roster.Members[index].Name; approval == nil {
			abstaining = append(abstaining, name)
		} else if !f.HasValidApproval(index) {
			invalid = append(invalid, name)
		}
	}
	if len(invalid) > 0 {
		return fmt.Errorf("roster has an %w for %s: a signed field or a signature changed after signing",
			ErrInvalidSignature, joinNames(invalid))
	}
	var gaps []string
	if len(missing) > 0 {
		gaps = append(gaps, "no signature of "+joinNames(missing))
	}
	if count := len(f.Approvals) - len(abstaining); f.Predecessor != nil && count < f.Predecessor.Roster.GetQuorumSize() {
		gaps = append(gaps, fmt.Sprintf("%d members of epoch %d approve it, expected at least %d: no approval of %s",
			count, f.Predecessor.Roster.Epoch, f.Predecessor.Roster.GetQuorumSize(), joinNames(abstaining)))
	}
	if len(gaps) > 0 {
		return fmt.Errorf("roster is not fully signed: %s", strings.Join(gaps, "; "))
	}
	return nil
}

// joinNames lists names, abbreviated to fit an error message.
func joinNames(names []string) string {
	const maxListedCount = 10
	if len(names) > maxListedCount {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:maxListedCount], ", "), len(names)-maxListedCount)
	}
	return strings.Join(names, ", ")
}
