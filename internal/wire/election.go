package wire

import (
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
	Requested uint64
	// IsOmitted is true if the member asks because the relay does not serve it.
	IsOmitted bool
	// Ticket is the lowest that the member knows for Requested, or nil.
	Ticket *Ticket
}

// GetKind returns KindTerm.
func (*Term) GetKind() Kind { return KindTerm }

// requested u64 | is omitted u8 | has ticket u8 | ticket: member u16, output [32], proof [80]
func (m *Term) appendFields(buffer []byte) []byte {
	buffer = codec.AppendBool(codec.AppendBool(codec.AppendUint64(buffer, m.Requested), m.IsOmitted), m.Ticket != nil)
	if m.Ticket == nil {
		return buffer
	}
	return append(evidence.AppendDigest(evidence.AppendMember(buffer, m.Ticket.Member), m.Ticket.Output), m.Ticket.Proof[:]...)
}

func (m *Term) readFields(roster *evidence.Roster, _ int, reader *codec.Reader) {
	m.Requested, m.IsOmitted = reader.ReadUint64(), reader.ReadBool()
	if reader.ReadBool() {
		m.Ticket = &Ticket{Member: roster.ReadMember(reader), Output: evidence.ReadDigest(reader)}
		reader.ReadInto(m.Ticket.Proof[:])
	}
}
