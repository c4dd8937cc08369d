package attestation

import (
	"crypto/sha256"
	"fmt"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// An endorsement is a quorum's signatures of a LinkList. Each signer states that it has delivered those links, after the reader drew
// the nonce. So they are of no discarded branch, and the reader need not trace them to the heads.
//
// A list names a link by its height and stamp, which a member has in its index, so no signer reads archive_dir. That identifies it
// if it is confirmed in a two-phase epoch that HasUniqueEchoes: the stamp starts at the round of the link's first echo certificate,
// no two conflicting links have one of the same round, and the rounds after a rollback are later.

// endorsementTag appears in no stored evidence.
const endorsementTag evidence.Tag = 27

// StampedLink names a link of a two-phase epoch.
type StampedLink struct {
	Sender   int
	Height   uint64
	StampEnd evidence.Time
}

// LinkList has at most one link of each member of Epoch.
type LinkList struct {
	Nonce Nonce
	Epoch uint64
	Links []StampedLink
}

// Append appends all but Epoch: nonce [32] | count u32 | for each: sender u16 | height u64 | stamp end i64.
func (l *LinkList) Append(buffer []byte) []byte {
	return codec.AppendList(evidence.AppendDigest(buffer, l.Nonce), l.Links, func(buffer []byte, link StampedLink) []byte {
		return codec.AppendUint64(codec.AppendUint64(evidence.AppendMember(buffer, link.Sender), link.Height), uint64(link.StampEnd))
	})
}

// ParseLinkList parses the encoding of Append, for roster's epoch.
func ParseLinkList(roster *evidence.Roster, data []byte) (*LinkList, error) {
	reader := codec.NewReader(data)
	parsed := &LinkList{Nonce: evidence.ReadDigest(reader), Epoch: roster.Epoch}
	parsed.Links = codec.ReadList(reader, "link", roster.GetMemberCount(), func() StampedLink {
		return StampedLink{Sender: roster.ReadMember(reader), Height: reader.ReadUint64(), StampEnd: evidence.Time(reader.ReadUint64())}
	})
	return parsed, reader.Finish()
}

// ComputeDigest returns SHA-256(epoch u64 | the encoding of Append).
func (l *LinkList) ComputeDigest() evidence.Digest {
	return sha256.Sum256(l.Append(codec.AppendUint64(nil, l.Epoch)))
}

// BuildMessage returns the bytes that a member of signers, its current roster, signs: prefix | digest [32].
func (l *LinkList) BuildMessage(signers *evidence.Roster) []byte {
	return evidence.AppendDigest(signers.AppendPrefix(nil, endorsementTag), l.ComputeDigest())
}

// VerifyEndorsement requires that data is the encoding of evidence.AppendQuorumSignatures for l and signers.
func (l *LinkList) VerifyEndorsement(signers *evidence.Roster, data []byte) error {
	reader := codec.NewReader(data)
	signatures := signers.ReadQuorumSignatures(reader)
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("endorsement: %w", err)
	} else if !VerifySignatures(signers, l.BuildMessage(signers), signatures...) {
		return fmt.Errorf("endorsement: %w", evidence.ErrInvalidSignature)
	}
	return nil
}
