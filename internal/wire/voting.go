package wire

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// MaxSubmitEntryCount bounds the entries of one Submit.
const MaxSubmitEntryCount = 128

// Submit hands the entries of one sender to a relay or a witness. A witness forwards them in a Submit of its own.
type Submit struct {
	Entries []evidence.Entry
	// Locks are undelivered links of the sender that the relay or its voters may lack.
	Locks []evidence.Delivery
	// LockedHeight and LockedDigest name the sender's last lock in place of Locks, unless the height is 0.
	// A relay that lacks it sends a LinkRequest.
	LockedHeight uint64
	LockedDigest evidence.Digest
}

// GetKind returns KindSubmit.
func (*Submit) GetKind() Kind { return KindSubmit }

// GetSender returns the sender of the entries, which have come from the member from.
func (m *Submit) GetSender(from int) int {
	if len(m.Entries) == 0 {
		return from
	}
	return m.Entries[0].GetHeader().Sender
}

// entry count u32 | entries | deliveries | locked height uvarint | unless that is 0: locked digest [32]
func (m *Submit) appendFields(buffer []byte) []byte {
	buffer = codec.AppendUvarint(evidence.AppendDeliveries(appendEntries(buffer, m.Entries), m.Locks), m.LockedHeight)
	if m.LockedHeight > 0 {
		buffer = evidence.AppendDigest(buffer, m.LockedDigest)
	}
	return buffer
}

func (m *Submit) readFields(roster *evidence.Roster, from int, reader *codec.Reader) {
	m.Entries = codec.ReadList(reader, "entry", MaxSubmitEntryCount, func() evidence.Entry { return readSubject(roster, reader) })
	if reader.Err() != nil {
		return
	}
	for _, entry := range m.Entries {
		if sender := entry.GetHeader().Sender; sender != m.GetSender(from) {
			reader.Failf("member %d submits entries of the members %d and %d, expected one", from, m.GetSender(from), sender)
		}
	}
	m.Locks = readLocks(roster, reader)
	if m.LockedHeight = reader.ReadUvarint(); m.LockedHeight > 0 {
		m.LockedDigest = evidence.ReadDigest(reader)
	}
	isForeign := func(link evidence.Delivery) bool { return link.Ready.Sender != from || m.GetSender(from) != from }
	if reader.Err() == nil && slices.ContainsFunc(m.Locks, isForeign) {
		reader.Failf("member %d submits a link of another member", from)
	}
}

// Vote returns a voter's own vote to the block's relay. Its signature is verified
// later, in one batch with the others of its certificate.
type Vote struct {
	BlockDigest evidence.Digest
	Vote        evidence.Vote
}

// GetKind returns KindVote.
func (*Vote) GetKind() Kind { return KindVote }

// block digest [32] | vote
func (m *Vote) appendFields(buffer []byte) []byte {
	return evidence.AppendVote(evidence.AppendDigest(buffer, m.BlockDigest), m.Vote)
}

func (m *Vote) readFields(roster *evidence.Roster, from int, reader *codec.Reader) {
	m.BlockDigest = evidence.ReadDigest(reader)
	m.Vote = roster.ReadVote(reader)
	if m.Vote.Voter != from {
		reader.Failf("member %d sends a vote of member %d", from, m.Vote.Voter)
	}
}

// Certificate publishes a quorum's votes on a block.
type Certificate struct {
	Certificate *evidence.Certificate
}

// GetKind returns KindCertificate.
func (*Certificate) GetKind() Kind { return KindCertificate }

func (m *Certificate) appendFields(buffer []byte) []byte {
	return evidence.AppendCertificate(buffer, m.Certificate)
}

func (m *Certificate) readFields(roster *evidence.Roster, _ int, reader *codec.Reader) {
	m.Certificate = roster.ReadCertificate(reader)
}

// Comparison carries one or two signed entries, without payloads, so that the receiver
// can detect equivocation.
type Comparison struct {
	Entries []evidence.Entry
}

// GetKind returns KindComparison.
func (*Comparison) GetKind() Kind { return KindComparison }

// entry count u32 | entries
func (m *Comparison) appendFields(buffer []byte) []byte { return appendEntries(buffer, m.Entries) }

func (m *Comparison) readFields(roster *evidence.Roster, _ int, reader *codec.Reader) {
	m.Entries = readEntries(roster, reader, 2)
	for _, entry := range m.Entries {
		if ready, isReady := entry.(*evidence.Ready); isReady && !ready.IsSigned() {
			reader.Failf("entry is an unsigned link header, expected a signed entry")
		}
	}
}

// LinkRequest tells a sender that its relay lacks a link that one of its entries needs.
type LinkRequest struct{}

// GetKind returns KindLinkRequest.
func (*LinkRequest) GetKind() Kind { return KindLinkRequest }

func (*LinkRequest) appendFields(buffer []byte) []byte { return buffer }

func (*LinkRequest) readFields(*evidence.Roster, int, *codec.Reader) {}
