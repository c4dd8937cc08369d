package wire

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// SelfProposal proves that Sender has asked for an echo of its own link in Round. A voter that
// got the block may reject the relay's links of Sender, so their delay is no fault of the relay.
type SelfProposal struct {
	Sender    int
	Round     evidence.Time
	Signature evidence.Signature
}

// GetKind returns KindSelfProposal.
func (*SelfProposal) GetKind() Kind { return KindSelfProposal }

// sender u16 | round i64 | signature [64]
func (m *SelfProposal) appendFields(buffer []byte) []byte {
	return append(codec.AppendUint64(evidence.AppendMember(buffer, m.Sender), uint64(m.Round)), m.Signature[:]...)
}

func (m *SelfProposal) readFields(roster *evidence.Roster, _ int, reader *codec.Reader) {
	m.Sender, m.Round = roster.ReadMember(reader), evidence.Time(reader.ReadUint64())
	reader.ReadInto(m.Signature[:])
}

// buildCheck covers: prefix | round i64.
func (m *SelfProposal) buildCheck(roster *evidence.Roster) evidence.SignatureCheck {
	message := codec.AppendUint64(roster.AppendPrefix(nil, evidence.TagSelfProposal), uint64(m.Round))
	return evidence.SignatureCheck{Member: m.Sender, Message: message, Signature: m.Signature}
}

// GetSelfProposal returns nil unless the block asks for an echo of a link of its own relay.
func (m *Block) GetSelfProposal() *SelfProposal {
	relay := m.Header.Relay
	if !slices.ContainsFunc(m.Proposed, func(link *evidence.Link) bool { return link.Subject.GetHeader().Sender == relay }) &&
		!slices.ContainsFunc(m.Repetitions, func(repetition Repetition) bool { return repetition.Sender == relay }) {
		return nil
	}
	return &SelfProposal{Sender: relay, Round: m.Round, Signature: m.Signature}
}

// SignSelfProposal sets Signature if the block needs one, and returns the block. signer has the key of its relay.
func (m *Block) SignSelfProposal(roster *evidence.Roster, signer evidence.Signer) *Block {
	if proposal := m.GetSelfProposal(); proposal != nil {
		m.Signature = signer.Sign(proposal.buildCheck(roster).Message)
	}
	return m
}
