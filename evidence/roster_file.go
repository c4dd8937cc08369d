package evidence

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"regexp"
	"strconv"
	"strings"
	"time"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
)

// ErrUnknownFormatVersion reports a document whose format version this release cannot read.
var ErrUnknownFormatVersion = errors.New("unknown format version, which may need a later release of quorate")

const rosterFormat = "quorate-roster"

// RosterFile is a roster with the members' addresses and signatures.
// Invariant: Addresses and Signatures have one element per member, in roster order.
type RosterFile struct {
	Roster *Roster
	// Addresses are the peer addresses, as HOST:PORT. They are not signed.
	Addresses []string
	// Signatures are the identity keys' signatures of Roster.AppendPrefix(nil, TagRoster).
	// An element is nil until that member has signed.
	Signatures []*Signature
}

type rosterJSON struct {
	Format         string       `json:"format"`
	FormatVersion  int          `json:"format_version"`
	ClusterID      Digest       `json:"cluster_id"`
	Epoch          uint64       `json:"epoch"`
	PreviousDigest Digest       `json:"previous_digest"`
	Limits         limitsJSON   `json:"limits"`
	Members        []memberJSON `json:"members"`
}

type limitsJSON struct {
	MaxStampWidth        int64 `json:"max_stamp_width_ns"`
	MaxReadingWidth      int64 `json:"max_reading_width_ns"`
	BlockLifetime        int64 `json:"block_lifetime_ns"`
	WindowBytes          int64 `json:"window_bytes"`
	SenderBytesPerSecond int64 `json:"sender_bytes_per_second"`
}

type memberJSON struct {
	Name        string     `json:"name"`
	LegalName   string     `json:"legal_name"`
	IdentityKey PublicKey  `json:"identity_key"`
	NodeKey     PublicKey  `json:"node_key"`
	Address     string     `json:"address"`
	Signature   *Signature `json:"signature,omitzero"`
}

// NewRosterFile validates terms and addresses, and returns a file that no member has signed.
func NewRosterFile(terms RosterTerms, addresses []string) (*RosterFile, error) {
	roster, err := NewRoster(terms)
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
	return &RosterFile{Roster: roster, Addresses: addresses, Signatures: make([]*Signature, len(addresses))}, nil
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

// ParseRosterFile checks the structure of data, a JSON document with an optional UTF-8 byte
// order mark. It does not check signatures: call Verify before relying on the roster.
func ParseRosterFile(data []byte) (*RosterFile, error) {
	data = bytes.TrimPrefix(data, []byte("\ufeff"))
	if err := checkRosterFormat(data); err != nil {
		return nil, err
	}
	var document rosterJSON
	if err := json.Unmarshal(data, &document, json.RejectUnknownMembers(true)); err != nil {
		return nil, describeRosterError(data, err)
	}
	terms := RosterTerms{
		ClusterID: document.ClusterID, Epoch: document.Epoch, PreviousDigest: document.PreviousDigest,
		Limits: Limits{
			MaxStampWidth:        time.Duration(document.Limits.MaxStampWidth),
			MaxReadingWidth:      time.Duration(document.Limits.MaxReadingWidth),
			BlockLifetime:        time.Duration(document.Limits.BlockLifetime),
			WindowBytes:          document.Limits.WindowBytes,
			SenderBytesPerSecond: document.Limits.SenderBytesPerSecond,
		},
	}
	addresses, signatures := make([]string, len(document.Members)), make([]*Signature, len(document.Members))
	for index, member := range document.Members {
		terms.Members = append(terms.Members, Member{
			Name: member.Name, LegalName: member.LegalName, IdentityKey: member.IdentityKey, NodeKey: member.NodeKey,
		})
		addresses[index], signatures[index] = member.Address, member.Signature
	}
	file, err := NewRosterFile(terms, addresses)
	if err != nil {
		return nil, err
	}
	file.Signatures = signatures
	return file, nil
}

// checkRosterFormat reads only the format members, because a later version may define any others.
func checkRosterFormat(data []byte) error {
	var header struct {
		Format        string `json:"format"`
		FormatVersion int    `json:"format_version"`
	}
	if err := json.Unmarshal(data, &header); err != nil {
		return describeRosterError(data, err)
	}
	if header.Format != rosterFormat {
		return fmt.Errorf("format is %q, expected %q: this is not a roster file", header.Format, rosterFormat)
	}
	if header.FormatVersion != FormatVersion {
		return fmt.Errorf("%w: format_version is %d, expected %d", ErrUnknownFormatVersion, header.FormatVersion, FormatVersion)
	}
	return nil
}

// describeRosterError restates a JSON error with its line in data and without Go type names.
func describeRosterError(data []byte, err error) error {
	computeLine := func(offset int64) int { return 1 + bytes.Count(data[:min(offset, int64(len(data)))], []byte("\n")) }
	if syntactic, found := errors.AsType[*jsontext.SyntacticError](err); found {
		return fmt.Errorf("line %d: invalid JSON: %w", computeLine(syntactic.ByteOffset), syntactic.Err)
	}
	if semantic, found := errors.AsType[*json.SemanticError](err); found {
		cause := semantic.Err
		if cause == nil {
			cause = fmt.Errorf("unexpected JSON %s", semantic.JSONKind)
		}
		return fmt.Errorf("line %d: %q: %w", computeLine(semantic.ByteOffset), semantic.JSONPointer, cause)
	}
	return err
}

// Encode returns the indented JSON document that ParseRosterFile reads.
func (f *RosterFile) Encode() ([]byte, error) {
	limits := f.Roster.Limits
	document := rosterJSON{
		Format: rosterFormat, FormatVersion: FormatVersion,
		ClusterID: f.Roster.ClusterID, Epoch: f.Roster.Epoch, PreviousDigest: f.Roster.PreviousDigest,
		Limits: limitsJSON{
			MaxStampWidth: int64(limits.MaxStampWidth), MaxReadingWidth: int64(limits.MaxReadingWidth),
			BlockLifetime: int64(limits.BlockLifetime), WindowBytes: limits.WindowBytes, SenderBytesPerSecond: limits.SenderBytesPerSecond,
		},
	}
	for index, member := range f.Roster.Members {
		document.Members = append(document.Members, memberJSON{
			Name: member.Name, LegalName: member.LegalName, IdentityKey: member.IdentityKey, NodeKey: member.NodeKey,
			Address: f.Addresses[index], Signature: f.Signatures[index],
		})
	}
	data, err := json.Marshal(document, jsontext.WithIndent("  "))
	return append(data, '\n'), err
}

// Sign adds the signature of the member whose identity key is identityKey, and returns that member's index.
func (f *RosterFile) Sign(identityKey PrivateKey) (int, error) {
	publicKey := identityKey.GetPublicKey()
	for index, member := range f.Roster.Members {
		if member.IdentityKey == publicKey {
			f.Signatures[index] = new(identityKey.Sign(f.Roster.AppendPrefix(nil, TagRoster)))
			return index, nil
		}
	}
	return 0, fmt.Errorf("no member has the identity_key %x", publicKey[:])
}

// HasValidSignature reports whether the member at index has signed this roster.
func (f *RosterFile) HasValidSignature(index int) bool {
	key, signature := f.Roster.Members[index].IdentityKey, f.Signatures[index]
	return signature != nil && ed25519.VerifyWithOptions(key[:], f.Roster.AppendPrefix(nil, TagRoster), signature[:], acceptanceRule)
}

// hasAllSignatures reports whether HasValidSignature holds for every member, with one batch check.
func (f *RosterFile) hasAllSignatures() bool {
	batch, message := ed25519.NewBatchVerifier().ForceNoPublicKeyExpansion(), f.Roster.AppendPrefix(nil, TagRoster)
	for index, signature := range f.Signatures {
		if signature == nil {
			return false
		}
		batch.AddWithOptions(f.Roster.Members[index].IdentityKey[:], message, signature[:], acceptanceRule)
	}
	return batch.VerifyBatchOnly(nil)
}

// Verify requires a valid signature by every member. Its error names the members without one,
// and wraps ErrInvalidSignature if a signature is present but invalid.
func (f *RosterFile) Verify() error {
	if f.hasAllSignatures() {
		return nil
	}
	var missing, invalid []string
	for index, member := range f.Roster.Members {
		if f.Signatures[index] == nil {
			missing = append(missing, member.Name)
		} else if !f.HasValidSignature(index) {
			invalid = append(invalid, member.Name)
		}
	}
	if len(invalid) > 0 {
		return fmt.Errorf("roster has an %w for %s: a signed field or a signature changed after signing",
			ErrInvalidSignature, joinNames(invalid))
	}
	if len(missing) > 0 {
		return fmt.Errorf("roster is not fully signed: no signature of %s", joinNames(missing))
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
