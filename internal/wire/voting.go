package wire

import (
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// MaxSubmitEntryCount bounds the entries of one Submit.
const MaxSubmitEntryCount = 128

// Submit hands a sender's own entries to a relay.
type Submit struct {
	Entries []evidence.Entry
	// Links are undelivered links of the sender that the relay or its voters may lack.
	Links []evidence.Delivery
}

// GetKind returns KindSubmit.
func (*Submit) GetKind() Kind { return KindSubmit }

// entry count u32 | entries | deliveries
func (m *Submit) appendFields(buffer []byte) []byte {
	return evidence.AppendDeliveries(appendEntries(buffer, m.Entries), m.Links)
}

func (m *Submit) readFields(roster *evidence.Roster, from int, reader *codec.Reader) {
	m.Entries = readEntries(roster, reader, MaxSubmitEntryCount)
	for _, entry := range m.Entries {
		requirePayload(reader, entry)
		if sender := entry.GetHeader().Sender; sender != from {
			reader.Failf("member %d submits an entry of member %d", from, sender)
		}
	}
	m.Links = readChains(roster, reader, false)
	if reader.Err() == nil && slices.ContainsFunc(m.Links, func(link evidence.Delivery) bool { return link.Ready.Sender != from }) {
		reader.Failf("member %d submits a link of another member", from)
	}
}

// Confirmation asks a voter whether it holds a certified link. It has no signature.
type Confirmation struct {
	Sender int
	// Ready is the digest of the link's ready entry.
	Ready evidence.Digest
}

// Block asks a voter to vote on entries. The member that sends it is its relay.
type Block struct {
	// Previous, if not nil, is a certificate of the same relay that is handled first, as if
	// it had come in a message of its own. Digest does not cover it.
	Previous *evidence.Certificate
	Entries  []evidence.Entry
	// Confirmations follow Entries in Header.Entries.
	Confirmations []Confirmation
	// Links are those that some voters may lack. Digest does not cover them.
	Links []evidence.Delivery
	// Header and Digest are derived from the relay, the expiry, Entries and Confirmations.
	Header evidence.BlockHeader
	Digest evidence.Digest
}

// ComputeVotingTime returns the time from an honest relay's block to its expiry. It leaves a quarter of
// BlockLifetime for voters whose lower bound is earlier than the relay's.
func ComputeVotingTime(roster *evidence.Roster) time.Duration {
	return roster.Limits.BlockLifetime * 3 / 4
}

// NewBlock returns relay's block of entries and confirmations, which must be distinct.
func NewBlock(
	roster *evidence.Roster, relay int, expiry evidence.Time, entries []evidence.Entry, confirmations ...Confirmation,
) *Block {
	digests := make([]evidence.Digest, 0, len(entries)+len(confirmations))
	for _, entry := range entries {
		digests = append(digests, entry.GetHeader().Digest)
	}
	for _, confirmation := range confirmations {
		digests = append(digests, roster.ComputeConfirmationDigest(confirmation.Ready))
	}
	header := evidence.BlockHeader{Relay: relay, Expiry: expiry, Entries: digests}
	return &Block{Entries: entries, Confirmations: confirmations, Header: header, Digest: roster.ComputeBlockDigest(&header)}
}

// GetKind returns KindBlock.
func (*Block) GetKind() Kind { return KindBlock }

// expiry i64 | entry count u32 | entries | confirmation count u32 | confirmations: sender u16, ready [32]
// deliveries | has previous u8 | previous certificate
func (m *Block) appendFields(buffer []byte) []byte {
	buffer = codec.AppendUint64(buffer, uint64(m.Header.Expiry))
	buffer = codec.AppendList(appendEntries(buffer, m.Entries), m.Confirmations, func(buffer []byte, c Confirmation) []byte {
		return evidence.AppendDigest(evidence.AppendMember(buffer, c.Sender), c.Ready)
	})
	buffer = evidence.AppendDeliveries(buffer, m.Links)
	buffer = codec.AppendBool(buffer, m.Previous != nil)
	if m.Previous != nil {
		buffer = evidence.AppendCertificate(buffer, m.Previous)
	}
	return buffer
}

func (m *Block) readFields(roster *evidence.Roster, from int, reader *codec.Reader) {
	expiry := evidence.Time(reader.ReadUint64())
	entries := readEntries(roster, reader, evidence.MaxBlockEntryCount)
	confirmations := codec.ReadList(reader, "confirmation", evidence.MaxBlockEntryCount, func() Confirmation {
		return Confirmation{Sender: roster.ReadMember(reader), Ready: evidence.ReadDigest(reader)}
	})
	*m = *NewBlock(roster, from, expiry, entries, confirmations...)
	for _, entry := range m.Entries {
		requirePayload(reader, entry)
	}
	if !m.Header.IsWellFormed() {
		reader.Failf("block has no entry, or has one entry twice")
	}
	m.Links = readChains(roster, reader, false)
	if reader.ReadBool() {
		m.Previous = roster.ReadCertificate(reader)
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
}

// LinkRequest tells a sender that its relay lacks a link that one of its entries needs.
type LinkRequest struct{}

// GetKind returns KindLinkRequest.
func (*LinkRequest) GetKind() Kind { return KindLinkRequest }

func (*LinkRequest) appendFields(buffer []byte) []byte { return buffer }

func (*LinkRequest) readFields(*evidence.Roster, int, *codec.Reader) {}
