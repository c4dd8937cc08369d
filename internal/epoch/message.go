package epoch

import (
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The first bytes of this package's messages.
const (
	kindStatus = 96 + iota
	kindReportRequest
	kindReport
	kindAnswer
	kindProposal
	kindVote
	kindLossStatement
	kindCount
)

// IsOwnKind reports whether a Decoder takes the messages that start with kind.
func IsOwnKind(kind wire.Kind) bool { return kind >= kindStatus && kind < kindCount }

// Message is a pointer to one of this package's message types. It is immutable.
type Message interface {
	// Append appends: kind u8 | fields.
	Append(buffer []byte) []byte
}

// Status is what a sealed member sends at the start of each ballot.
type Status struct {
	// Ballot is 0 if the member has no trusted time.
	Ballot evidence.Time
	// PreparedBallot is that of the member's Report.
	PreparedBallot evidence.Time
	// Ticket is nil if the member does not offer to propose.
	Ticket *wire.Ticket
	// Heights are the member's certified heights, or nil before it has rejoined.
	Heights []uint64
	// Locks are the inherited locks that the member claims, above Heights.
	Locks []Lock
	// Pin is the member's element of evidence.ClosingTerms.Pins.
	Pin evidence.Digest
	// IsRecovering is true if the member is sealed for a recovery. It then lacks MissingLinks.
	IsRecovering bool
	MissingLinks []evidence.Loss
}

// Append appends: kind u8 | ballot i64 | prepared ballot i64 | has ticket u8 | if so: output [32] | proof [80]
// | pin [32] | is recovering u8 | missing links, as losses
// | height count u32 | heights uvarint | lock count u32 | locks: sender u16, height u64, last sequence u64, digest [32].
func (m *Status) Append(buffer []byte) []byte {
	buffer = codec.AppendUint64(codec.AppendUint64(append(buffer, kindStatus), uint64(m.Ballot)), uint64(m.PreparedBallot))
	if buffer = codec.AppendBool(buffer, m.Ticket != nil); m.Ticket != nil {
		buffer = append(evidence.AppendDigest(buffer, m.Ticket.Output), m.Ticket.Proof[:]...)
	}
	buffer = evidence.AppendLosses(codec.AppendBool(evidence.AppendDigest(buffer, m.Pin), m.IsRecovering), m.MissingLinks)
	return codec.AppendList(codec.AppendList(buffer, m.Heights, codec.AppendUvarint), m.Locks, func(buffer []byte, lock Lock) []byte {
		buffer = codec.AppendUint64(codec.AppendUint64(evidence.AppendMember(buffer, lock.Sender), lock.Height), lock.LastSequence)
		return evidence.AppendDigest(buffer, lock.Digest)
	})
}

// ReportRequest asks for the receiver's Report.
type ReportRequest struct{}

// Append appends: kind u8.
func (*ReportRequest) Append(buffer []byte) []byte { return append(buffer, kindReportRequest) }

// Report is a sealed member's state.
type Report struct {
	// Successor is fully signed, or a self-successor without its closing. Each proposal sets the Recovery of the latter.
	Successor *evidence.RosterFile
	// Certificate is a prepare certificate of Terms, which name Successor. Both are nil if the member knows none.
	Terms       *evidence.ClosingTerms
	Certificate *evidence.Certificate
	// KeyStatements are by members that get a new node key in Successor, and keep their hosts.
	KeyStatements []KeyStatement
	// LossStatements has f+1 if Successor is a self-successor and Certificate is nil.
	LossStatements []LossStatement
}

// GetBallot returns the ballot of m's certificate, or 0.
func (m *Report) GetBallot() evidence.Time {
	if m.Certificate == nil {
		return 0
	}
	return m.Certificate.Expiry
}

// Append appends: kind u8 | report.
func (m *Report) Append(buffer []byte) []byte { return m.appendFields(append(buffer, kindReport)) }

// report: successor bytes32, see encodeSuccessor | form u8 | unless absent: terms | has certificate u8 | if so: certificate
// | key statement count u32 | key statements | for a self-successor: loss statement count u32 | loss statements
func (m *Report) appendFields(buffer []byte) []byte {
	buffer = codec.AppendBytes32(buffer, encodeSuccessor(m.Successor))
	buffer = appendOptionalTerms(buffer, m.Terms)
	if buffer = codec.AppendBool(buffer, m.Certificate != nil); m.Certificate != nil {
		buffer = evidence.AppendCertificate(buffer, m.Certificate)
	}
	if buffer = codec.AppendList(buffer, m.KeyStatements, appendKeyStatement); m.Successor.Roster.IsSelfSuccessor {
		buffer = codec.AppendList(buffer, m.LossStatements, appendLossStatement)
	}
	return buffer
}

// Answer is a sealed member's answer to a rejoin. The receiver stores Report before it counts Content.
type Answer struct {
	Report *Report
	// Content is an encoded wire.Answer.
	Content []byte
}

// Append appends: kind u8 | report | content bytes32.
func (m *Answer) Append(buffer []byte) []byte {
	return codec.AppendBytes32(m.Report.appendFields(append(buffer, kindAnswer)), m.Content)
}

// Proposal offers Terms in Ballot. Its Report always has Terms, and has a Certificate if they were prepared before.
type Proposal struct {
	Ballot evidence.Time
	Report
}

func (m *Proposal) getReport() *Report {
	if m.Certificate == nil {
		return &Report{Successor: m.Successor, KeyStatements: m.KeyStatements, LossStatements: m.LossStatements}
	}
	return &m.Report
}

// Append appends: kind u8 | ballot i64 | report.
func (m *Proposal) Append(buffer []byte) []byte {
	return m.appendFields(codec.AppendUint64(append(buffer, kindProposal), uint64(m.Ballot)))
}

// Phase is the meaning of a Vote.
type Phase uint8

// The phases of a ballot.
const (
	PhasePrepare Phase = iota
	PhaseCommit
)

// Vote is its sender's vote on the block with BlockDigest, which rejects no entry. Its signature is not verified.
type Vote struct {
	Phase       Phase
	Ballot      evidence.Time
	BlockDigest evidence.Digest
	evidence.Vote
}

// Append appends: kind u8 | phase u8 | ballot i64 | block digest [32] | vote.
func (m *Vote) Append(buffer []byte) []byte {
	buffer = codec.AppendUint64(append(buffer, kindVote, byte(m.Phase)), uint64(m.Ballot))
	return evidence.AppendVote(evidence.AppendDigest(buffer, m.BlockDigest), m.Vote)
}
