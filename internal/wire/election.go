package wire

import (
	"bytes"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// tagComplaint is the domain of the signatures of a Complaint. It appears in no stored evidence.
const tagComplaint evidence.Tag = 58

// FirstTermSpacing divides the number of each term with which a group starts.
const FirstTermSpacing = 1 << 24

// Ticket is one member's verifiable random value for one term. Package election verifies it.
type Ticket struct {
	Member int
	Output evidence.Digest
	Proof  [80]byte
}

// TermPurpose says what a Term states.
type TermPurpose uint8

// The purposes.
const (
	// TermStatus has the member's term, and the lowest ticket that it knows for that.
	TermStatus TermPurpose = iota
	// TermCandidacy has the member's ticket for a term that may not have started.
	TermCandidacy
	// TermQuery asks for the TermCertificate of a term above Number.
	TermQuery
)

// Term is a member's statement about one term.
type Term struct {
	Purpose TermPurpose
	Number  uint64
	// Ticket may be nil.
	Ticket *Ticket
}

// GetKind returns KindTerm.
func (*Term) GetKind() Kind { return KindTerm }

// purpose u8 | number u64 | has ticket u8 | ticket: member u16, output [32], proof [80]
func (m *Term) appendFields(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendUint64(append(buffer, byte(m.Purpose)), m.Number), m.Ticket != nil)
	if m.Ticket == nil {
		return buffer
	}
	return append(evidence.AppendDigest(evidence.AppendMember(buffer, m.Ticket.Member), m.Ticket.Output), m.Ticket.Proof[:]...)
}

func (m *Term) readFields(roster *evidence.Roster, _ int, reader *codec.Reader) {
	if m.Purpose, m.Number = TermPurpose(reader.ReadUint8()), reader.ReadUint64(); m.Purpose > TermQuery {
		reader.Failf("purpose is %d, expected at most %d", m.Purpose, TermQuery)
	}
	if reader.ReadBool() {
		m.Ticket = &Ticket{Member: roster.ReadMember(reader), Output: evidence.ReadDigest(reader)}
		reader.ReadInto(m.Ticket.Proof[:])
	}
}

// ComputeComplaintThreshold returns the number of complaints that start term. The f faulty members may always complain, or never.
// So it takes at least a quarter of the honest members, and at most three quarters. A first term needs a quorum that can vote.
func ComputeComplaintThreshold(roster *evidence.Roster, term uint64) int {
	if term%FirstTermSpacing == 0 {
		return roster.GetQuorumSize()
	}
	return roster.GetFaultBound() + roster.GetFaultBound()/2 + 1
}

// Complaint asks for Term during Slot, a span of trusted time.
type Complaint struct {
	Term uint64
	Slot int64
	evidence.MemberSignature
}

// SignComplaint returns the Complaint of member, whose key signer has.
func SignComplaint(roster *evidence.Roster, member int, term uint64, slot int64, signer evidence.Signer) *Complaint {
	signed := evidence.MemberSignature{Member: member, Signature: signer.Sign(buildComplaintMessage(roster, term, slot))}
	return &Complaint{Term: term, Slot: slot, MemberSignature: signed}
}

// buildComplaintMessage returns: prefix | term u64 | slot i64.
func buildComplaintMessage(roster *evidence.Roster, term uint64, slot int64) []byte {
	return codec.AppendUint64(codec.AppendUint64(roster.AppendPrefix(nil, tagComplaint), term), uint64(slot))
}

// GetKind returns KindComplaint.
func (*Complaint) GetKind() Kind { return KindComplaint }

// term u64 | slot i64 | signature [64]
func (m *Complaint) appendFields(buffer []byte) []byte {
	return append(codec.AppendUint64(codec.AppendUint64(buffer, m.Term), uint64(m.Slot)), m.Signature[:]...)
}

func (m *Complaint) readFields(_ *evidence.Roster, from int, reader *codec.Reader) {
	m.Term, m.Slot, m.Member = reader.ReadUint64(), int64(reader.ReadUint64()), from
	reader.ReadInto(m.Signature[:])
}

// TermCertificate starts Term.
type TermCertificate struct {
	Term uint64
	Slot int64
	// Signatures are those of ComputeComplaintThreshold complaints, in ascending order of member.
	Signatures []evidence.MemberSignature
}

// GetKind returns KindTermCertificate.
func (*TermCertificate) GetKind() Kind { return KindTermCertificate }

// term u64 | slot i64 | for each complaint: member u16, signature [64]
func (m *TermCertificate) appendFields(buffer []byte) []byte {
	return evidence.AppendQuorumSignatures(codec.AppendUint64(codec.AppendUint64(buffer, m.Term), uint64(m.Slot)), m.Signatures)
}

func (m *TermCertificate) readFields(roster *evidence.Roster, _ int, reader *codec.Reader) {
	m.Term, m.Slot = reader.ReadUint64(), int64(reader.ReadUint64())
	for previous := -1; len(m.Signatures) < ComputeComplaintThreshold(roster, m.Term) && reader.Err() == nil; {
		signed := evidence.MemberSignature{Member: roster.ReadMember(reader)}
		if reader.ReadInto(signed.Signature[:]); signed.Member <= previous {
			reader.Failf("complaint of member %d follows that of member %d, expected ascending order", signed.Member, previous)
		}
		m.Signatures, previous = append(m.Signatures, signed), signed.Member
	}
}

// ProbePaddingSize is the number of bytes that Probe.IsPadded adds.
const ProbePaddingSize = 48 << 10

var probePadding [ProbePaddingSize]byte

// Probe measures a link. A member sends one without padding, and then one with padding. The first has only the low
// 32 bits of the nonce, which follows the padding, so the time until a reply bounds that of the transfer.
type Probe struct {
	Nonce    uint64
	IsPadded bool
}

// GetKind returns KindProbe.
func (*Probe) GetKind() Kind { return KindProbe }

// is_padded u8 | padding | nonce u64
func (m *Probe) appendFields(buffer []byte) []byte {
	if buffer = codec.AppendBool(buffer, m.IsPadded); m.IsPadded {
		buffer = append(buffer, probePadding[:]...)
	}
	return codec.AppendUint64(buffer, m.Nonce)
}

func (m *Probe) readFields(_ *evidence.Roster, _ int, reader *codec.Reader) {
	m.IsPadded = reader.ReadBool()
	if m.IsPadded && !bytes.Equal(reader.ReadBytes(ProbePaddingSize), probePadding[:]) {
		reader.Failf("the padding of a probe is not zero")
	}
	m.Nonce = reader.ReadUint64()
}

// ProbeReply reports the time between the arrivals of two probes. Nonce is that of the padded one.
type ProbeReply struct {
	Nonce uint64
	Gap   time.Duration
}

// GetKind returns KindProbeReply.
func (*ProbeReply) GetKind() Kind { return KindProbeReply }

// nonce u64 | gap i64
func (m *ProbeReply) appendFields(buffer []byte) []byte {
	return codec.AppendUint64(codec.AppendUint64(buffer, m.Nonce), uint64(m.Gap))
}

func (m *ProbeReply) readFields(_ *evidence.Roster, _ int, reader *codec.Reader) {
	m.Nonce, m.Gap = reader.ReadUint64(), time.Duration(reader.ReadUint64())
}
