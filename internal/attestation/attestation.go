// Package attestation defines a quorum's signed statement of the delivered heads for a nonce. Its receiver needs no clock and
// trusts no node: the heads cover every link that an honest member had delivered when the receiver drew the nonce.
package attestation

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// tag is the domain of an attestation's signatures and nonces. It appears in no stored evidence.
const tag evidence.Tag = 25

// Bounds of a parsed attestation: the length of a chain of followers, and the nonces that one node combines.
const maxBatchCount, maxBatchSize = 32, 4096

// Nonce is unpredictable.
type Nonce = evidence.Digest

// Attestation is immutable.
type Attestation struct {
	// Checkpoint has signatures of BuildMessage, so it is no valid checkpoint by itself.
	*evidence.Checkpoint
	// Batches leads from the receiver's nonce, which is in the first, to the signed one. Each has the hash of the previous one.
	Batches [][]Nonce
}

// BuildMessage returns the bytes that a member signs: prefix | nonce [32] | SHA-256(statement). It signs them only if the statement is
// that of a checkpoint, and also covers the links that it had locked when it first saw nonce and still holds.
func BuildMessage(roster *evidence.Roster, statement *evidence.CheckpointStatement, nonce Nonce) []byte {
	message := evidence.AppendDigest(roster.AppendPrefix(nil, tag), nonce)
	return evidence.AppendDigest(message, sha256.Sum256(evidence.AppendCheckpointStatement(nil, statement)))
}

func appendBatch(buffer []byte, batch []Nonce) []byte {
	return codec.AppendList(buffer, batch, evidence.AppendDigest)
}

func hashBatch(batch []Nonce) Nonce { return sha256.Sum256(appendBatch([]byte{byte(tag)}, batch)) }

// Append appends: checkpoint with digests | batch count u32 | for each: nonce count u32 | nonces [32].
func (a *Attestation) Append(buffer []byte) []byte {
	return codec.AppendList(evidence.AppendCheckpoint(buffer, a.Checkpoint), a.Batches, appendBatch)
}

// Verify parses data, and requires that a quorum of roster has signed it after nonce was drawn.
func Verify(roster *evidence.Roster, data []byte, nonce Nonce) (*Attestation, error) {
	reader := codec.NewReader(data)
	parsed := &Attestation{Checkpoint: roster.ReadCheckpoint(reader, true)}
	parsed.Batches = codec.ReadList(reader, "batch", maxBatchCount, func() []Nonce {
		return codec.ReadList(reader, "nonce", maxBatchSize, func() Nonce { return evidence.ReadDigest(reader) })
	})
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("attestation: %w", err)
	}
	for _, batch := range parsed.Batches {
		if !slices.Contains(batch, nonce) {
			return nil, errors.New("the attestation is for another nonce")
		}
		nonce = hashBatch(batch)
	}
	if !VerifySignatures(roster, BuildMessage(roster, &parsed.CheckpointStatement, nonce), parsed.Signatures...) {
		return nil, fmt.Errorf("attestation: %w", evidence.ErrInvalidSignature)
	}
	return parsed, nil
}

// VerifySignatures reports whether each of signatures is one of message, by that member of roster.
func VerifySignatures(roster *evidence.Roster, message []byte, signatures ...evidence.MemberSignature) bool {
	checks := make([]evidence.SignatureCheck, len(signatures))
	for index, signed := range signatures {
		checks[index] = evidence.SignatureCheck{Member: signed.Member, Message: message, Signature: signed.Signature}
	}
	return roster.VerifySignatures(checks)
}
