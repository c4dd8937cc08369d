package wire

import (
	"encoding/binary"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// MaxSummaryEchoLockCount bounds Summary.EchoLocks.
const MaxSummaryEchoLockCount = 64

// maxSummaryTipCount bounds Summary.Tips. An honest voter has at most two, since it merges none after a fork.
const maxSummaryTipCount = 16

// Tip identifies the last link of a chain of ready locks.
type Tip struct {
	Height uint64
	Digest evidence.Digest
}

// Summary is a voter's state for one sender. Height and Tips are bare claims; the
// entries carry that sender's signatures.
type Summary struct {
	// Height is that of the certified head.
	Height uint64
	Tips   []Tip
	// Promises has at most two opening entries, of the highest promised incarnation.
	Promises []*evidence.Opening
	// EchoLocks have no payloads.
	EchoLocks []*evidence.Batch
	// Fork is empty, or is two conflicting ready entries. Then Tips may omit locks up to their incarnation.
	Fork []*evidence.Ready
}

func (s *Summary) hasLocks() bool {
	return len(s.Tips)+len(s.Promises)+len(s.EchoLocks)+len(s.Fork) > 0
}

// height uvarint | tip count u32 | tips: height u64, digest [32] | promise count u32 | promises
// lock count u32 | echo locks | fork count u32 | fork
func appendSummary(buffer []byte, summary Summary) []byte {
	buffer = codec.AppendUvarint(buffer, summary.Height)
	buffer = codec.AppendList(buffer, summary.Tips, func(buffer []byte, tip Tip) []byte {
		return evidence.AppendDigest(codec.AppendUint64(buffer, tip.Height), tip.Digest)
	})
	buffer = appendEntries(buffer, summary.Promises)
	buffer = appendEntries(buffer, summary.EchoLocks)
	return appendEntries(buffer, summary.Fork)
}

func readSummary(roster *evidence.Roster, reader *codec.Reader, sender int) Summary {
	summary := Summary{
		Height: reader.ReadUvarint(),
		Tips: codec.ReadList(reader, "tip", maxSummaryTipCount, func() Tip {
			return Tip{Height: reader.ReadUint64(), Digest: evidence.ReadDigest(reader)}
		}),
		Promises:  readEntriesOfSender[*evidence.Opening](roster, reader, sender, 2),
		EchoLocks: readEntriesOfSender[*evidence.Batch](roster, reader, sender, MaxSummaryEchoLockCount),
		Fork:      readEntriesOfSender[*evidence.Ready](roster, reader, sender, 2),
	}
	for _, lock := range summary.EchoLocks {
		if lock.Payload != nil {
			reader.Failf("echo lock %s has a payload of %d bytes, expected none", lock.Digest, len(lock.Payload))
		}
	}
	return summary
}

func readEntriesOfSender[T evidence.Entry](roster *evidence.Roster, reader *codec.Reader, sender, maxCount int) []T {
	return codec.ReadList(reader, "entry", maxCount, func() T {
		entry := evidence.ReadEntryOf[T](roster, reader)
		if reader.Err() == nil && entry.GetHeader().Sender != sender {
			reader.Failf("summary of member %d has an entry of member %d", sender, entry.GetHeader().Sender)
		}
		return entry
	})
}

// Query asks for the state that a rejoining node must merge.
type Query struct {
	// Nonce is random [24] | time i64, so an answer that repeats it also names the time.
	Nonce evidence.Digest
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

// nonce [32]
func (m *Query) appendFields(buffer []byte) []byte { return evidence.AppendDigest(buffer, m.Nonce) }

func (m *Query) readFields(_ *evidence.Roster, _ int, reader *codec.Reader) {
	m.Nonce = evidence.ReadDigest(reader)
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
		if summary := summarize(sender); summary.hasLocks() {
			report.Locked = append(report.Locked, SenderSummary{Sender: sender, Summary: summary})
		} else {
			report.Heights[sender] = summary.Height
		}
	}
	return report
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
	Report
}

// GetKind returns KindAnswer.
func (*Answer) GetKind() Kind { return KindAnswer }

// nonce [32] | state u8 | process id [7] | member count u32 | heights uvarint | count u32 | locked: sender u16, summary
func (m *Answer) appendFields(buffer []byte) []byte {
	buffer = codec.AppendUint64(evidence.AppendDigest(buffer, m.Nonce), uint64(m.State)<<processIDBits|m.ProcessID)
	buffer = codec.AppendList(buffer, m.Heights, codec.AppendUvarint)
	return codec.AppendList(buffer, m.Locked, func(buffer []byte, locked SenderSummary) []byte {
		return appendSummary(evidence.AppendMember(buffer, locked.Sender), locked.Summary)
	})
}

func (m *Answer) readFields(roster *evidence.Roster, _ int, reader *codec.Reader) {
	m.Nonce = evidence.ReadDigest(reader)
	stateAndID := reader.ReadUint64()
	if m.State, m.ProcessID = VoterState(stateAndID>>processIDBits), stateAndID&MaxProcessID; m.State > VoterRestored {
		reader.Failf("voter state is %d, expected at most %d", m.State, VoterRestored)
	}
	m.Heights = readPerMember(roster, reader, reader.ReadUvarint)
	previous := -1
	m.Locked = codec.ReadList(reader, "summary", roster.GetMemberCount(), func() SenderSummary {
		sender := roster.ReadMember(reader)
		summary := readSummary(roster, reader, sender)
		if sender <= previous || m.Heights[sender] != 0 || !summary.hasLocks() {
			reader.Failf("summary of member %d follows member %d, expected ascending order, locks and one height",
				sender, previous)
		}
		previous = sender
		return SenderSummary{Sender: sender, Summary: summary}
	})
}

// LockRequest asks for a voter's current summary of Sender and for one chain of its ready locks.
type LockRequest struct {
	// Nonce is that of the requester's Query. It is zero if the requester is Sender and has rejoined.
	Nonce  evidence.Digest
	Sender int
	// Tip selects the chain. If it is no lock, the reply has the highest chain. Without a
	// Nonce, it is instead the tip of the requester's own chain, and the reply has the highest chain if there is another tip.
	Tip evidence.Digest
}

// GetKind returns KindLockRequest.
func (*LockRequest) GetKind() Kind { return KindLockRequest }

// nonce [32] | sender u16 | tip [32]
func (m *LockRequest) appendFields(buffer []byte) []byte {
	return evidence.AppendDigest(evidence.AppendMember(evidence.AppendDigest(buffer, m.Nonce), m.Sender), m.Tip)
}

func (m *LockRequest) readFields(roster *evidence.Roster, _ int, reader *codec.Reader) {
	m.Nonce = evidence.ReadDigest(reader)
	m.Sender = roster.ReadMember(reader)
	m.Tip = evidence.ReadDigest(reader)
}

// LockReply answers a LockRequest.
type LockReply struct {
	Nonce evidence.Digest
	// ProcessID is as in Answer.
	ProcessID uint64
	Sender    int
	Summary   Summary
	// Chain holds the links above the voter's head, ancestors first.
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
	m.Summary = readSummary(roster, reader, m.Sender)
	m.Chain = readChains(roster, reader, false)
}
