package evidence

import (
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/oasisprotocol/curve25519-voi/curve"
	"github.com/oasisprotocol/curve25519-voi/curve/scalar"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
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

// decodePoint checks that k canonically encodes a point of prime order.
func (k PublicKey) decodePoint() (*curve.EdwardsPoint, error) {
	compressed := curve.CompressedEdwardsY(k)
	point, err := curve.NewEdwardsPoint().SetCompressedY(&compressed)
	if err != nil || !compressed.IsCanonicalVartime() || point.IsSmallOrder() || !isTorsionFree(point) {
		return nil, fmt.Errorf("key %x is not the canonical encoding of a point of prime order", k[:])
	}
	return point, nil
}

// isTorsionFree is point.IsTorsionFree in variable time, which is faster.
func isTorsionFree(point *curve.EdwardsPoint) bool {
	product := curve.NewEdwardsPoint().DoubleScalarMulBasepointVartime(scalar.BASEPOINT_ORDER, point, scalar.New())
	return product.IsIdentity()
}

// expandKey checks k as decodePoint does, and precomputes its tables.
func (k PublicKey) expandKey() (*expandedKey, error) {
	point, err := k.decodePoint()
	if err != nil {
		return nil, err
	}
	single, err := ed25519.NewExpandedPublicKey(k[:])
	return &expandedKey{single: single, point: curve.NewExpandedEdwardsPoint(point)}, err
}

// expandedKey holds a public key's tables for single checks and for batches.
type expandedKey struct {
	single *ed25519.ExpandedPublicKey
	point  *curve.ExpandedEdwardsPoint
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
	return ed25519.VerifyExpandedWithOptions(r.nodeKeys[check.Member].single, check.Message, check.Signature[:], acceptanceRule)
}
