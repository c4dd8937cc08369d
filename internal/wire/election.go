package wire

import (
	"bytes"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// Ticket is one member's verifiable random value for one term. Package election verifies it.
type Ticket struct {
	Member int
	Output evidence.Digest
	Proof  [80]byte
}

// Term states the term that a member asks the group to use.
type Term struct {
	// Requested is 0 if the member only asks for the receiver's request.
	Requested uint64
	// IsComplaint is true if the member only finds that the relay has failed. For the agreement, it still requests Requested-1.
	IsComplaint bool
	// Ticket is the lowest that the member knows for Requested, or nil.
	Ticket *Ticket
}

// GetCommittedTerm returns the highest term that the member has agreed to start.
func (m *Term) GetCommittedTerm() uint64 {
	if m.IsComplaint && m.Requested > 0 {
		return m.Requested - 1
	}
	return m.Requested
}

// GetKind returns KindTerm.
func (*Term) GetKind() Kind { return KindTerm }

// requested u64 | is complaint u8 | has ticket u8 | ticket: member u16, output [32], proof [80]
func (m *Term) appendFields(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendUint64(buffer, m.Requested), m.IsComplaint)
	buffer = codec.AppendBool(buffer, m.Ticket != nil)
	if m.Ticket == nil {
		return buffer
	}
	return append(evidence.AppendDigest(evidence.AppendMember(buffer, m.Ticket.Member), m.Ticket.Output), m.Ticket.Proof[:]...)
}

func (m *Term) readFields(roster *evidence.Roster, _ int, reader *codec.Reader) {
	m.Requested, m.IsComplaint = reader.ReadUint64(), reader.ReadBool()
	if reader.ReadBool() {
		m.Ticket = &Ticket{Member: roster.ReadMember(reader), Output: evidence.ReadDigest(reader)}
		reader.ReadInto(m.Ticket.Proof[:])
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
