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
	// Links belong to the ready entries whose subjects or echo certificates the relay's voters may lack.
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
	m.Links = readAttachedLinks(roster, reader, m.Entries)
}

// readAttachedLinks reads links with payloads and without ready certificates. Their
// ready entries are among entries, in the same order.
func readAttachedLinks(roster *evidence.Roster, reader *codec.Reader, entries []evidence.Entry) []evidence.Delivery {
	links := roster.ReadDeliveries(reader, len(entries))
	if reader.Err() != nil {
		return nil
	}
	for _, link := range links {
		requirePayload(reader, link.Subject)
		index := slices.IndexFunc(entries, func(entry evidence.Entry) bool {
			return entry.GetHeader().Digest == link.Ready.Digest
		})
		if index < 0 || link.Certificate != nil {
			reader.Failf("link of ready entry %s has a ready certificate, or belongs to no entry", link.Ready.Digest)
			return nil
		}
		entries = entries[index+1:]
	}
	return links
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
	// Links are as in Submit. Digest does not cover them.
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
	m.Links = readAttachedLinks(roster, reader, m.Entries)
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

// Term states the relay term that a member asks the group to use.
type Term struct {
	Requested uint64
	// Preferred is the term of the last standby that the member has used in a large group, or 0.
	Preferred uint64
	// IsResigning is true if the member is the relay of its current term, and cannot serve.
	IsResigning bool
}

// GetKind returns KindTerm.
func (*Term) GetKind() Kind { return KindTerm }

// requested u64 | preferred u64 | is resigning u8
func (m *Term) appendFields(buffer []byte) []byte {
	return codec.AppendBool(codec.AppendUint64(codec.AppendUint64(buffer, m.Requested), m.Preferred), m.IsResigning)
}

func (m *Term) readFields(_ *evidence.Roster, _ int, reader *codec.Reader) {
	m.Requested = reader.ReadUint64()
	m.Preferred = reader.ReadUint64()
	m.IsResigning = reader.ReadBool()
}

// Exhibit shows one or two signed entries, without payloads, so that the receiver
// can detect equivocation.
type Exhibit struct {
	Entries []evidence.Entry
}

// GetKind returns KindExhibit.
func (*Exhibit) GetKind() Kind { return KindExhibit }

// entry count u32 | entries
func (m *Exhibit) appendFields(buffer []byte) []byte { return appendEntries(buffer, m.Entries) }

func (m *Exhibit) readFields(roster *evidence.Roster, _ int, reader *codec.Reader) {
	m.Entries = readEntries(roster, reader, 2)
}

// LinkRequest tells a sender that its relay lacks the subject or the echo certificate of a ready entry.
type LinkRequest struct {
	Ready evidence.Digest
}

// GetKind returns KindLinkRequest.
func (*LinkRequest) GetKind() Kind { return KindLinkRequest }

// ready entry's digest [32]
func (m *LinkRequest) appendFields(buffer []byte) []byte {
	return evidence.AppendDigest(buffer, m.Ready)
}

func (m *LinkRequest) readFields(_ *evidence.Roster, _ int, reader *codec.Reader) {
	m.Ready = evidence.ReadDigest(reader)
}

// SubmitRequest tells a sender that its new relay has discarded a submission that arrived before the change of relay.
type SubmitRequest struct{}

// GetKind returns KindSubmitRequest.
func (*SubmitRequest) GetKind() Kind { return KindSubmitRequest }

func (*SubmitRequest) appendFields(buffer []byte) []byte { return buffer }

func (*SubmitRequest) readFields(*evidence.Roster, int, *codec.Reader) {}
