package evidence

import (
	"encoding/hex"
	"errors"
	"iter"

	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/hillcrest-clearing/quorate/internal/ed25519x8"
)

// acceptanceRule is the only Ed25519 rule in quorate: RFC 8032 with the cofactored
// equation and canonical R and S. Batch and single checks agree under it on all inputs.
var acceptanceRule = &ed25519.Options{Verify: ed25519.VerifyOptionsFIPS_186_5}

// ErrInvalidSignature reports a signature that the acceptance rule rejects.
var ErrInvalidSignature = errors.New("invalid signature")

// Signature is an Ed25519 signature. Its text form is lowercase hexadecimal.
type Signature [64]byte

// MarshalText returns the text form.
func (s Signature) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, s[:]), nil }

// UnmarshalText parses the text form.
func (s *Signature) UnmarshalText(text []byte) error { return decodeHex(s[:], text) }

// PublicKey is an Ed25519 public key. Its text form is lowercase hexadecimal.
type PublicKey [32]byte

// MarshalText returns the text form.
func (k PublicKey) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, k[:]), nil }

// UnmarshalText parses the text form.
func (k *PublicKey) UnmarshalText(text []byte) error { return decodeHex(k[:], text) }

// keyTables verifies signatures by the members' node keys.
type keyTables = *ed25519x8.Verifier

// newKeyTables requires node keys that validateEncoding accepts.
func newKeyTables(members []Member) keyTables {
	return ed25519x8.NewVerifier(ed25519x8.ListBackends()[0], listNodeKeys(members))
}

func listNodeKeys(members []Member) [][32]byte {
	keys := make([][32]byte, len(members))
	for index := range members {
		keys[index] = members[index].NodeKey
	}
	return keys
}

// Signer signs messages with one member's key.
type Signer interface {
	Sign(message []byte) Signature
}

// PrivateKey is an Ed25519 private key in the layout of crypto/ed25519: seed, then public key.
type PrivateKey []byte

// NewPrivateKey derives the key of seed.
func NewPrivateKey(seed [32]byte) PrivateKey { return PrivateKey(ed25519.NewKeyFromSeed(seed[:])) }

// GetPublicKey returns the public half of k.
func (k PrivateKey) GetPublicKey() PublicKey { return PublicKey(k[32:]) }

// Sign returns the deterministic signature of message.
func (k PrivateKey) Sign(message []byte) Signature {
	return Signature(ed25519.Sign(ed25519.PrivateKey(k), message))
}

// SignatureCheck is one signature by a member's node key that remains to be verified.
type SignatureCheck struct {
	Member    int
	Message   []byte
	Signature Signature
}

// VerifySignature reports whether check satisfies the acceptance rule.
func (r *Roster) VerifySignature(check SignatureCheck) bool {
	return r.VerifySignatures([]SignatureCheck{check})
}

// VerifySignatures reports whether all checks satisfy the acceptance rule. It is several times faster than a call for each.
func (r *Roster) VerifySignatures(checks []SignatureCheck) bool {
	return r.findInvalidSignature(checks) < 0
}

// FindInvalidSignatures yields the index of each check that fails the acceptance rule, in ascending order.
func (r *Roster) FindInvalidSignatures(checks []SignatureCheck) iter.Seq[int] {
	return func(yield func(int) bool) {
		// The library confirms the first rejection, so a defect in the tables' arithmetic cannot reject
		// a valid certificate. It costs as much as 15 checks, so faulty members get it only once in a call.
		isConfirmed := false
		for index, isAccepted := range r.verifyWithTables(checks) {
			if isAccepted {
				continue
			}
			if isConfirmed = isConfirmed || !r.verifyWithLibrary(&checks[index]); isConfirmed && !yield(index) {
				return
			}
		}
	}
}

// findInvalidSignature returns the index of the first check that fails the acceptance rule, or -1.
func (r *Roster) findInvalidSignature(checks []SignatureCheck) int {
	for index := range r.FindInvalidSignatures(checks) {
		return index
	}
	return -1
}

// verifyWithLibrary defines the acceptance rule. verifyWithTables must agree with it on all inputs.
func (r *Roster) verifyWithLibrary(check *SignatureCheck) bool {
	return ed25519.VerifyWithOptions(r.Members[check.Member].NodeKey[:], check.Message, check.Signature[:], acceptanceRule)
}

// verifyWithTables returns the verdict of each check.
func (r *Roster) verifyWithTables(checks []SignatureCheck) []bool {
	tableChecks := make([]ed25519x8.Check, len(checks))
	for index := range checks {
		check := &checks[index]
		tableChecks[index] = ed25519x8.Check{KeyIndex: check.Member, Message: check.Message, Signature: (*[64]byte)(&check.Signature)}
	}
	return r.nodeKeys.Verify(tableChecks)
}
