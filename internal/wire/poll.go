package wire

import (
	"crypto/sha256"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// tagPoll is the domain of the signatures of a collected poll. It appears in no stored evidence.
const tagPoll evidence.Tag = 26

// PollRequest asks a collector for a PollCertificate that has Nonce, which is unpredictable.
type PollRequest struct{ Nonce uint64 }

// GetKind returns KindPollRequest.
func (*PollRequest) GetKind() Kind { return KindPollRequest }

// nonce u64
func (m *PollRequest) appendFields(buffer []byte) []byte { return codec.AppendUint64(buffer, m.Nonce) }

func (m *PollRequest) readFields(_ *evidence.Roster, _ int, reader *codec.Reader) {
	m.Nonce = reader.ReadUint64()
}

// PollProposal asks a member to sign that Heights covers each link that it had locked when it first saw NonceDigest, and still holds.
type PollProposal struct {
	NonceDigest evidence.Digest
	// Heights is indexed by sender.
	Heights []uint64
}

// NewPollProposal returns the proposal of heights for nonces.
func NewPollProposal(nonces, heights []uint64) *PollProposal {
	return &PollProposal{NonceDigest: sha256.Sum256(codec.AppendList(nil, nonces, codec.AppendUint64)), Heights: heights}
}

// ComputeDigest covers all fields.
func (m *PollProposal) ComputeDigest() evidence.Digest { return sha256.Sum256(m.appendFields(nil)) }

// BuildPollMessage returns the bytes that a member signs for the PollProposal with digest.
func BuildPollMessage(roster *evidence.Roster, digest evidence.Digest) []byte {
	return evidence.AppendDigest(roster.AppendPrefix(nil, tagPoll), digest)
}

// GetKind returns KindPollProposal.
func (*PollProposal) GetKind() Kind { return KindPollProposal }

// nonce digest [32] | member count u32 | heights uvarint
func (m *PollProposal) appendFields(buffer []byte) []byte {
	return codec.AppendList(evidence.AppendDigest(buffer, m.NonceDigest), m.Heights, codec.AppendUvarint)
}

func (m *PollProposal) readFields(roster *evidence.Roster, _ int, reader *codec.Reader) {
	m.NonceDigest, m.Heights = evidence.ReadDigest(reader), readPerMember(roster, reader, reader.ReadUvarint)
}

// PollSignature answers the PollProposal with Digest. The collector verifies it later, in one batch with the others.
type PollSignature struct {
	Digest    evidence.Digest
	Signature evidence.Signature
}

// GetKind returns KindPollSignature.
func (*PollSignature) GetKind() Kind { return KindPollSignature }

// digest [32] | signature [64]
func (m *PollSignature) appendFields(buffer []byte) []byte {
	return append(evidence.AppendDigest(buffer, m.Digest), m.Signature[:]...)
}

func (m *PollSignature) readFields(_ *evidence.Roster, _ int, reader *codec.Reader) {
	m.Digest = evidence.ReadDigest(reader)
	reader.ReadInto(m.Signature[:])
}

// PollCertificate has a quorum's signatures of NewPollProposal(Nonces, Heights). Only a member that needs it verifies them.
type PollCertificate struct {
	Nonces, Heights []uint64
	// Signatures are in ascending order of member.
	Signatures []evidence.MemberSignature
}

// GetKind returns KindPollCertificate.
func (*PollCertificate) GetKind() Kind { return KindPollCertificate }

// nonce count u32 | nonces u64 | member count u32 | heights uvarint | q times: member u16, signature [64]
func (m *PollCertificate) appendFields(buffer []byte) []byte {
	buffer = codec.AppendList(codec.AppendList(buffer, m.Nonces, codec.AppendUint64), m.Heights, codec.AppendUvarint)
	return evidence.AppendQuorumSignatures(buffer, m.Signatures)
}

func (m *PollCertificate) readFields(roster *evidence.Roster, _ int, reader *codec.Reader) {
	m.Nonces = codec.ReadList(reader, "nonce", roster.GetMemberCount(), reader.ReadUint64)
	m.Heights, m.Signatures = readPerMember(roster, reader, reader.ReadUvarint), roster.ReadQuorumSignatures(reader)
}
