package wire

import (
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// MaxBlockItemCount bounds the items of a block. It leaves one entry for the rounds.
const MaxBlockItemCount = evidence.MaxBlockEntryCount - 1

// Repetition asks a voter to echo a link again that it has locked.
type Repetition struct {
	Sender int
	// Ready is the digest of the link.
	Ready evidence.Digest
}

// Confirmation asks a voter for its ready vote: that it has a link locked at Round or later, and has echoed no rival since Round.
type Confirmation struct {
	Sender int
	// Ready is the digest of the link.
	Ready evidence.Digest
	Round evidence.Time
}

// Items are what a block asks a voter, in the order of the entries of its header.
type Items struct {
	// Proposed are fresh links: their Time is the block's round. A parent precedes its child.
	Proposed      []*evidence.Link
	Repetitions   []Repetition
	Confirmations []Confirmation
}

// CountItems returns the number of all items.
func (i *Items) CountItems() int { return len(i.Proposed) + len(i.Repetitions) + len(i.Confirmations) }

// GetSender returns that of the item at index.
func (i *Items) GetSender(index int) int {
	if index < len(i.Proposed) {
		return i.Proposed[index].Ready.Sender
	}
	if index -= len(i.Proposed); index < len(i.Repetitions) {
		return i.Repetitions[index].Sender
	}
	return i.Confirmations[index-len(i.Repetitions)].Sender
}

// Block asks a voter to vote on items. The member that sends it is its relay.
type Block struct {
	// Previous, if not nil, is a certificate of the same relay that is handled first, as if
	// it had come in a message of its own. Digest does not cover it.
	Previous *evidence.Certificate
	Items
	// Locks are links that some voters may lack. Digest does not cover them.
	Locks []evidence.Delivery
	// Signature is that of GetSelfProposal, if there is one.
	Signature evidence.Signature
	// Round, Header and Digest are derived from the relay, the expiry and Items.
	Round  evidence.Time
	Header evidence.BlockHeader
	Digest evidence.Digest
}

// NewBlock returns relay's block of items, which must be distinct, in round.
func NewBlock(roster *evidence.Roster, relay int, round evidence.Time, items Items) *Block {
	digests, rounds := make([]evidence.Digest, 0, items.CountItems()+1), make([]evidence.Time, 0, len(items.Confirmations))
	for _, link := range items.Proposed {
		digests = append(digests, link.Ready.Digest)
	}
	for _, repetition := range items.Repetitions {
		digests = append(digests, repetition.Ready)
	}
	for _, confirmation := range items.Confirmations {
		digests, rounds = append(digests, roster.ComputeConfirmationDigest(confirmation.Ready)), append(rounds, confirmation.Round)
	}
	if len(rounds) > 0 {
		digests = append(digests, roster.ComputeRoundsDigest(rounds))
	}
	header := evidence.BlockHeader{Relay: relay, Expiry: round.Add(roster.ComputeVotingTime()), Entries: digests}
	return &Block{Items: items, Round: round, Header: header, Digest: roster.ComputeBlockDigest(&header)}
}

// GetKind returns KindBlock.
func (*Block) GetKind() Kind { return KindBlock }

// round i64 | count u32 | proposed: subject entry, predecessor's height uvarint, predecessor [32]
// count u32 | repetitions: sender u16, link [32] | count u32 | confirmations: sender u16, link [32], round i64
// signature [64] of a self-proposal | locks | has previous u8 | previous certificate
func (m *Block) appendFields(buffer []byte) []byte {
	buffer = codec.AppendList(codec.AppendUint64(buffer, uint64(m.Round)), m.Proposed, func(buffer []byte, link *evidence.Link) []byte {
		buffer = codec.AppendUvarint(evidence.AppendEntry(buffer, link.Subject), link.Ready.Height-1)
		return evidence.AppendDigest(buffer, link.Ready.Predecessor)
	})
	buffer = codec.AppendList(buffer, m.Repetitions, func(buffer []byte, r Repetition) []byte {
		return evidence.AppendDigest(evidence.AppendMember(buffer, r.Sender), r.Ready)
	})
	buffer = codec.AppendList(buffer, m.Confirmations, func(buffer []byte, c Confirmation) []byte {
		return codec.AppendUint64(evidence.AppendDigest(evidence.AppendMember(buffer, c.Sender), c.Ready), uint64(c.Round))
	})
	if m.GetSelfProposal() != nil {
		buffer = append(buffer, m.Signature[:]...)
	}
	buffer = codec.AppendBool(evidence.AppendDeliveries(buffer, m.Locks), m.Previous != nil)
	if m.Previous != nil {
		buffer = evidence.AppendCertificate(buffer, m.Previous)
	}
	return buffer
}

func (m *Block) readFields(roster *evidence.Roster, from int, reader *codec.Reader) {
	round := evidence.Time(reader.ReadUint64())
	items := Items{
		Proposed: codec.ReadList(reader, "link", MaxBlockItemCount, func() *evidence.Link { return readProposed(roster, reader, round) }),
		Repetitions: codec.ReadList(reader, "repetition", MaxBlockItemCount, func() Repetition {
			return Repetition{Sender: roster.ReadMember(reader), Ready: evidence.ReadDigest(reader)}
		}),
		Confirmations: codec.ReadList(reader, "confirmation", MaxBlockItemCount, func() Confirmation {
			return Confirmation{
				Sender: roster.ReadMember(reader), Ready: evidence.ReadDigest(reader), Round: evidence.Time(reader.ReadUint64()),
			}
		}),
	}
	if reader.Err() != nil {
		return
	}
	*m = *NewBlock(roster, from, round, items)
	if !m.Header.IsWellFormed() || round <= 0 || roster.ComputeRound(&m.Header) != round {
		reader.Failf("block has no entry, too many, one entry twice, or the round %s, which is out of range", round)
	}
	if m.GetSelfProposal() != nil {
		reader.ReadInto(m.Signature[:])
	}
	m.Locks = readLocks(roster, reader)
	if reader.ReadBool() {
		m.Previous = roster.ReadCertificate(reader)
	}
}

func readProposed(roster *evidence.Roster, reader *codec.Reader, round evidence.Time) *evidence.Link {
	subject := readSubject(roster, reader)
	parent := evidence.Position{Height: reader.ReadUvarint(), Digest: evidence.ReadDigest(reader)}
	if parent.Height >= evidence.MaxSequence {
		reader.Failf("predecessor's height is %d, expected less than %d", parent.Height, uint64(evidence.MaxSequence))
	}
	if reader.Err() != nil {
		return nil
	}
	link, err := roster.BuildLink(evidence.Head{Position: parent}, subject, round)
	if err != nil {
		reader.Failf("link at height %d of member %d: %w", parent.Height+1, subject.GetHeader().Sender, err)
	}
	return link
}
