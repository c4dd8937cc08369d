package fanout

import (
	"crypto/sha256"
	"fmt"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Envelope is an encoded block or certificate that reaches a member through a forwarder. The relay's
// signature stands in for the authenticated connection that a direct message arrives on.
type Envelope struct {
	Relay int
	// SentAt is the relay's trusted time. It increases with each envelope, which exposes replays.
	SentAt evidence.Time
	// Digest is that of the block or of the certificate. Replies name it.
	Digest evidence.Digest
	// RoutesDigest is ComputeRoutesDigest of the first routes, which may pass through a distributor.
	RoutesDigest evidence.Digest
	Signature    evidence.Signature
	Message      []byte
}

// IsBlock reports whether Message is a block, to which a member replies with its vote.
func (e *Envelope) IsBlock() bool { return wire.Kind(e.Message[0]) == wire.KindBlock }

// BuildCheck returns the check of the signature on:
//
//	prefix | sent at i64 | digest [32] | routes digest [32] | SHA-256(message) [32]
func (e *Envelope) BuildCheck(roster *evidence.Roster) evidence.SignatureCheck {
	message := e.appendHeader(roster.AppendPrefix(nil, evidence.TagEnvelope))
	return evidence.SignatureCheck{
		Member:    e.Relay,
		Message:   evidence.AppendDigest(message, sha256.Sum256(e.Message)),
		Signature: e.Signature,
	}
}

func (e *Envelope) appendHeader(buffer []byte) []byte {
	buffer = evidence.AppendDigest(codec.AppendUint64(buffer, uint64(e.SentAt)), e.Digest)
	return evidence.AppendDigest(buffer, e.RoutesDigest)
}

// AppendEnvelope appends:
//
//	KindEnvelope | relay u16 | sent at i64 | digest [32] | routes digest [32] | signature [64] | message
func AppendEnvelope(buffer []byte, envelope *Envelope) []byte {
	buffer = evidence.AppendMember(append(buffer, byte(wire.KindEnvelope)), envelope.Relay)
	buffer = envelope.appendHeader(buffer)
	return append(append(buffer, envelope.Signature[:]...), envelope.Message...)
}

// DecodeEnvelope parses the encoding of AppendEnvelope. Message aliases data and is not decoded.
func DecodeEnvelope(roster *evidence.Roster, data []byte) (*Envelope, error) {
	reader := codec.NewReader(data)
	kind := wire.Kind(reader.ReadUint8())
	envelope := &Envelope{Relay: roster.ReadMember(reader), SentAt: evidence.Time(reader.ReadUint64())}
	envelope.Digest, envelope.RoutesDigest = evidence.ReadDigest(reader), evidence.ReadDigest(reader)
	reader.ReadInto(envelope.Signature[:])
	envelope.Message = reader.GetRemaining()
	inner := wire.Kind(reader.ReadUint8())
	if kind != wire.KindEnvelope || inner != wire.KindBlock && inner != wire.KindCertificate {
		reader.Failf("kinds are %d and %d, expected an envelope of a block or of a certificate", kind, inner)
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("decode envelope: %w", err)
	}
	return envelope, nil
}
