package wire

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// Tip identifies a locked link that no descendant's certificate outranks, and the round of its own.
type Tip struct {
	Height uint64
	Digest evidence.Digest
	Round  evidence.Time
}

// Summary is a voter's state for one sender. It is a bare claim.
type Summary struct {
	// Height is that of the delivered head.
	Height uint64
	// Tips are in ascending order of height, and so in descending order of round.
	Tips []Tip
}

// height uvarint | tip count u32 | tips: height u64, digest [32], round i64
func appendSummary(buffer []byte, summary Summary) []byte {
	return codec.AppendList(codec.AppendUvarint(buffer, summary.Height), summary.Tips, func(buffer []byte, tip Tip) []byte {
		return codec.AppendUint64(evidence.AppendDigest(codec.AppendUint64(buffer, tip.Height), tip.Digest), uint64(tip.Round))
	})
}

func readSummary(reader *codec.Reader) Summary {
	return Summary{
		Height: reader.ReadUvarint(),
		Tips: codec.ReadList(reader, "tip", MaxChainLength, func() Tip {
			return Tip{Height: reader.ReadUint64(), Digest: evidence.ReadDigest(reader), Round: evidence.Time(reader.ReadUint64())}
		}),
	}
}

// Query asks for the state that a rejoining node must merge.
type Query struct {
	// Nonce is random [24] | time i64, so an answer that repeats it also names the time.
	Nonce evidence.Digest
	// ReportDigest is that of a Report which the asker has merged.
	ReportDigest evidence.Digest
}

const queryTimeOffset = 24

// BuildQueryNonce returns random with queryTime in place of its last bytes.
func BuildQueryNonce(random evidence.Digest, queryTime evidence.Time) evidence.Digest {
	binary.BigEndian.PutUint64(random[queryTimeOffset:], uint64(queryTime))
	return random
}

// GetTime returns a past time that is at least the expiry of every block and ballot that the node signed before its start.
func (m *Query) GetTime() evidence.Time {
	return evidence.Time(binary.BigEndian.Uint64(m.Nonce[queryTimeOffset:]))
}

// GetKind returns KindQuery.
func (*Query) GetKind() Kind { return KindQuery }

// nonce [32] | report digest [32]
func (m *Query) appendFields(buffer []byte) []byte {
	return evidence.AppendDigest(evidence.AppendDigest(buffer, m.Nonce), m.ReportDigest)
}

func (m *Query) readFields(_ *evidence.Roster, _ int, reader *codec.Reader) {
	m.Nonce, m.ReportDigest = evidence.ReadDigest(reader), evidence.ReadDigest(reader)
}

// SenderSummary is a Summary with its sender.
type SenderSummary struct {
	Sender int
	Summary
}

// Report is a voter's state for all senders. Most senders of a large group have only a height.
type Report struct {
	// Heights is indexed by sender. It is 0 for the senders in Locked.
	Heights []uint64
	// Locked has the summaries that hold more than a height, in ascending order of sender.
	Locked []SenderSummary
}

// BuildReport calls summarize for each sender, in ascending order.
func BuildReport(memberCount int, summarize func(sender int) Summary) Report {
	report := Report{Heights: make([]uint64, memberCount)}
	for sender := range memberCount {
		if summary := summarize(sender); len(summary.Tips) > 0 {
			report.Locked = append(report.Locked, SenderSummary{Sender: sender, Summary: summary})
		} else {
			report.Heights[sender] = summary.Height
		}
	}
	return report
}

// ComputeDigest covers all fields.
func (r *Report) ComputeDigest() evidence.Digest { return sha256.Sum256(appendReport(nil, r)) }

// member count u32 | heights uvarint | count u32 | locked: sender u16, summary
func appendReport(buffer []byte, report *Report) []byte {
	return AppendSenderSummaries(codec.AppendList(buffer, report.Heights, codec.AppendUvarint), report.Locked)
}

// AppendSenderSummaries appends the encoding that summaries have in a Report.
func AppendSenderSummaries(buffer []byte, summaries []SenderSummary) []byte {
	return codec.AppendList(buffer, summaries, func(buffer []byte, locked SenderSummary) []byte {
		return appendSummary(evidence.AppendMember(buffer, locked.Sender), locked.Summary)
	})
}

// ReadSenderSummaries reads the encoding of AppendSenderSummaries.
func ReadSenderSummaries(roster *evidence.Roster, reader *codec.Reader) []SenderSummary {
	return codec.ReadList(reader, "summary", roster.GetMemberCount(), func() SenderSummary {
		return SenderSummary{Sender: roster.ReadMember(reader), Summary: readSummary(reader)}
	})
}

const (
	processIDBits = 56
	// MaxProcessID bounds Answer.ProcessID.
	MaxProcessID = 1<<processIDBits - 1
)

// Answer answers a Query.
type Answer struct {
	Nonce evidence.Digest
	// ProcessID is random, at most MaxProcessID, and new at each start of the member.
	ProcessID uint64
	State     VoterState
	// Report is zero if it has the ReportDigest of the Query, so that the asker has nothing to merge.
	Report
}

// GetKind returns KindAnswer.
func (*Answer) GetKind() Kind { return KindAnswer }

// nonce [32] | state u8 | process id [7] | has report u8 | report
func (m *Answer) appendFields(buffer []byte) []byte {
	buffer = codec.AppendUint64(evidence.AppendDigest(buffer, m.Nonce), uint64(m.State)<<processIDBits|m.ProcessID)
	if buffer = codec.AppendBool(buffer, m.Heights != nil); m.Heights != nil {
		buffer = appendReport(buffer, &m.Report)
	}
	return buffer
}

func (m *Answer) readFields(roster *evidence.Roster, _ int, reader *codec.Reader) {
	m.Nonce = evidence.ReadDigest(reader)
	stateAndID := reader.ReadUint64()
	if m.State, m.ProcessID = VoterState(stateAndID>>processIDBits), stateAndID&MaxProcessID; m.State > VoterRestored {
		reader.Failf("voter state is %d, expected at most %d", m.State, VoterRestored)
	}
	if !reader.ReadBool() {
		return
	}
	m.Heights = readPerMember(roster, reader, reader.ReadUvarint)
	previous := -1
	m.Locked = ReadSenderSummaries(roster, reader)
	for _, summary := range m.Locked {
		if reader.Err() == nil && (summary.Sender <= previous || m.Heights[summary.Sender] != 0 || len(summary.Tips) == 0) {
			reader.Failf("summary of member %d follows member %d, expected ascending order, locks and one height",
				summary.Sender, previous)
		}
		previous = summary.Sender
	}
}

// LockRequest asks for a voter's current summary of Sender and for its locked links.
type LockRequest struct {
	// Nonce is that of the requester's Query.
	Nonce  evidence.Digest
	Sender int
}

// GetKind returns KindLockRequest.
func (*LockRequest) GetKind() Kind { return KindLockRequest }

// nonce [32] | sender u16
func (m *LockRequest) appendFields(buffer []byte) []byte {
	return evidence.AppendMember(evidence.AppendDigest(buffer, m.Nonce), m.Sender)
}

func (m *LockRequest) readFields(roster *evidence.Roster, _ int, reader *codec.Reader) {
	m.Nonce = evidence.ReadDigest(reader)
	m.Sender = roster.ReadMember(reader)
}

// LockReply answers a LockRequest.
type LockReply struct {
	Nonce evidence.Digest
	// ProcessID is as in Answer.
	ProcessID uint64
	Sender    int
	Summary   Summary
	// Chain holds the links above the voter's delivered head, ancestors first.
	Chain []evidence.Delivery
}

// GetKind returns KindLockReply.
func (*LockReply) GetKind() Kind { return KindLockReply }

// nonce [32] | process id u64 | sender u16 | summary | deliveries
func (m *LockReply) appendFields(buffer []byte) []byte {
	buffer = codec.AppendUint64(evidence.AppendDigest(buffer, m.Nonce), m.ProcessID)
	buffer = appendSummary(evidence.AppendMember(buffer, m.Sender), m.Summary)
	return evidence.AppendDeliveries(buffer, m.Chain)
}

func (m *LockReply) readFields(roster *evidence.Roster, _ int, reader *codec.Reader) {
	m.Nonce = evidence.ReadDigest(reader)
	m.ProcessID = reader.ReadUint64()
	m.Sender = roster.ReadMember(reader)
	m.Summary = readSummary(reader)
	m.Chain = readLocks(roster, reader)
}
