package epoch

import (
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The first bytes of this package's messages.
const (
	kindInventoryRequest = 92 + iota
	kindInventoryReply
	kindLockRequest
	kindLockReply
	kindStatus
	kindReportRequest
	kindReport
	kindAnswer
	kindProposal
	kindVote
	kindLossStatement
	kindCount
)

// IsOwnKind reports whether a Decoder takes the messages that start with kind.
func IsOwnKind(kind wire.Kind) bool { return kind >= kindInventoryRequest && kind < kindCount }

// Message is a pointer to one of this package's message types. It is immutable.
type Message interface {
	// Append appends: kind u8 | fields.
	Append(buffer []byte) []byte
}

// Reason is why a member is sealed. Until it knows a prepare certificate, it follows the highest one that is proven.
type Reason uint8

// The reasons.
const (
	ReasonUpgrade Reason = iota
	ReasonSuccessor
	ReasonRecovery
)

// Tip identifies the last link of a chain of locks.
type Tip struct {
	Sender int
	Digest evidence.Digest
}

// appendTip appends: sender u16 | digest [32].
func appendTip(buffer []byte, tip Tip) []byte {
	return evidence.AppendDigest(evidence.AppendMember(buffer, tip.Sender), tip.Digest)
}

// LockRequest asks for the receiver's locks of Sender: the chain that it has proposed if that has Digest, or else its best one.
type LockRequest struct{ Tip }

// Append appends: kind u8 | tip.
func (m *LockRequest) Append(buffer []byte) []byte {
	return appendTip(append(buffer, kindLockRequest), m.Tip)
}

// LockReply has at least one link. Locks is that of a Chain.
type LockReply struct {
	Locks []evidence.Delivery
}

// Append appends: kind u8 | deliveries.
func (m *LockReply) Append(buffer []byte) []byte {
	return evidence.AppendDeliveries(append(buffer, kindLockReply), m.Locks)
}

// Status is what a sealed member sends at the start of each ballot.
type Status struct {
	// Ballot is 0 if the member has no trusted time.
	Ballot evidence.Time
	// PreparedBallot is that of the member's Report.
	PreparedBallot evidence.Time
	// Ticket is nil if the member does not offer to propose.
	Ticket *wire.Ticket
	// Heights are those of the heads of the member's chains, or nil before it has rejoined.
	Heights []uint64
	// Tips has one for each sender with locks above Heights.
	Tips []Tip
	// Pin is the member's element of evidence.ClosingTerms.Pins.
	Pin evidence.Digest
	// Reason is that of the member's Report, or ReasonRecovery while it is recovering. With the latter, the member lacks MissingLinks.
	Reason       Reason
	MissingLinks []evidence.Loss
	// IsSearching is true while the member may still find some of MissingLinks in its own files.
	IsSearching bool
}

// Append appends: kind u8 | ballot i64 | prepared ballot i64 | has ticket u8 | if so: output [32] | proof [80]
// | pin [32] | reason u8 | missing links, as losses | is searching u8
// | height count u32 | heights uvarint | tip count u32 | tips.
func (m *Status) Append(buffer []byte) []byte {
	buffer = codec.AppendUint64(codec.AppendUint64(append(buffer, kindStatus), uint64(m.Ballot)), uint64(m.PreparedBallot))
	if buffer = codec.AppendBool(buffer, m.Ticket != nil); m.Ticket != nil {
		buffer = append(evidence.AppendDigest(buffer, m.Ticket.Output), m.Ticket.Proof[:]...)
	}
	buffer = evidence.AppendLosses(append(evidence.AppendDigest(buffer, m.Pin), byte(m.Reason)), m.MissingLinks)
	buffer = codec.AppendBool(buffer, m.IsSearching)
	return codec.AppendList(codec.AppendList(buffer, m.Heights, codec.AppendUvarint), m.Tips, appendTip)
}

// ReportRequest asks for the receiver's Report.
type ReportRequest struct{}

// Append appends: kind u8.
func (*ReportRequest) Append(buffer []byte) []byte { return append(buffer, kindReportRequest) }

// Report is a sealed member's state.
type Report struct {
	// Successor is fully signed, or a self-successor without its closing. That has a Recovery only together with Terms.
	Successor *evidence.RosterFile
	// Certificate is a prepare certificate of Terms, which name Successor. Both are nil if the member knows none.
	Terms       *evidence.ClosingTerms
	Certificate *evidence.Certificate
	// KeyStatements are by members that get a new node key in Successor, and keep their hosts.
	KeyStatements []KeyStatement
	// Statements authorize a self-successor, unless there is a Certificate.
	Statements []Statement
}

func (m *Report) getReason() Reason {
	switch successor := m.Successor.Roster; {
	case !successor.IsSelfSuccessor:
		return ReasonSuccessor
	case successor.IsRecovery() || len(m.Statements) > 0 && !m.Successor.ChangesProtocol():
		return ReasonRecovery
	}
	return ReasonUpgrade
}

func (m *Report) hasPreparedRecovery() bool {
	return m.Certificate != nil && m.Successor.Roster.IsRecovery()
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
// | key statement count u32 | key statements | for a self-successor: statement count u32 | statements
func (m *Report) appendFields(buffer []byte) []byte {
	buffer = codec.AppendBytes32(buffer, encodeSuccessor(m.Successor))
	buffer = appendOptionalTerms(buffer, m.Terms)
	if buffer = codec.AppendBool(buffer, m.Certificate != nil); m.Certificate != nil {
		buffer = evidence.AppendCertificate(buffer, m.Certificate)
	}
	if buffer = codec.AppendList(buffer, m.KeyStatements, appendKeyStatement); m.Successor.Roster.IsSelfSuccessor {
		buffer = codec.AppendList(buffer, m.Statements, appendStatement)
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

// getReport returns what m proves. No statement covers a Recovery, and each answer to a rejoin would have to carry it.
func (m *Proposal) getReport() *Report {
	if m.Certificate != nil {
		return &m.Report
	}
	successor := m.Successor
	if successor.Roster.IsRecovery() || len(successor.Roster.Losses) > 0 {
		successor, _ = successor.Predecessor.NewSelfSuccessor(evidence.Recovery{}) // It has fewer terms than a valid one.
	}
	return &Report{Successor: successor, KeyStatements: m.KeyStatements, Statements: m.Statements}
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
