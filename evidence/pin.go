package evidence

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/merkle"
)

// A pin is the root of a Merkle tree over the checkpoints and rounds that one member had archived when it sealed an epoch.
// A leaf under a pin of the closing was signed before the closing, so keys that leak afterwards cannot forge it.

// maxPinPathLength is the depth of the largest tree.
const maxPinPathLength = 32

// PinProof places a leaf in a tree of RFC 6962.
type PinProof struct {
	Index, LeafCount uint32
	// Path has the sibling hashes from the leaf to the root.
	Path []Digest
}

// ComputeLeaf returns SHA-256(0x00 | checkpoint). It covers the signatures.
func (c *Checkpoint) ComputeLeaf() Digest { return merkle.HashLeaf(AppendCheckpoint(nil, c)) }

// ComputeLeaf returns SHA-256(0x00 | round). It covers the signatures.
func (r *Round) ComputeLeaf() Digest { return merkle.HashLeaf(AppendRound(nil, r)) }

// IsPinned reports whether proof leads from leaf to one of c's pins. c and proof may be nil.
func (c *Closing) IsPinned(leaf Digest, proof *PinProof) bool {
	if c == nil || proof == nil {
		return false
	}
	root, isValid := merkle.ComputeRootFromPath(leaf, int(proof.Index), int(proof.LeafCount), proof.Path)
	return isValid && slices.Contains(c.Pins, root)
}

// FindClosing returns the closing that ends epoch, or nil if f lacks it.
func (f *RosterFile) FindClosing(epoch uint64) *Closing {
	if successor := f.FindEpoch(epoch + 1); successor != nil {
		return successor.PreviousClosing
	}
	return nil
}

// IsForgeable reports whether f has the closing of epoch, and its retired keys and the faulty current members are one of its quorums.
func (f *RosterFile) IsForgeable(epoch uint64) bool {
	if f.FindClosing(epoch) == nil {
		return false
	}
	roster, current := f.FindEpoch(epoch).Roster, f.GetAdopted().Roster
	return countRetiredKeys(roster, current)+current.GetFaultBound() >= roster.GetQuorumSize()
}

// HasUniqueEchoes reports whether any two quorums of epoch, which f has, share an honest member whose key is not retired.
// Otherwise two conflicting links can have echo certificates of one round, and one more honest member can confirm either.
func (f *RosterFile) HasUniqueEchoes(epoch uint64) bool {
	roster, current := f.FindEpoch(epoch).Roster, f.GetAdopted().Roster
	faultBound := max(roster.GetFaultBound(), current.GetFaultBound())
	return countRetiredKeys(roster, current)+faultBound < 2*roster.GetQuorumSize()-roster.GetMemberCount()
}

// countRetiredKeys returns the number of node keys of roster that the same member of current does not have.
func countRetiredKeys(roster, current *Roster) (retiredCount int) {
	for _, member := range roster.Members {
		if index, isMember := current.FindMember(member.Name); !isMember || current.Members[index].NodeKey != member.NodeKey {
			retiredCount++
		}
	}
	return retiredCount
}

// HasLostHead reports whether f declares a head of checkpoint, which is of roster's epoch, lost. No export can reach its digest.
func (f *RosterFile) HasLostHead(roster *Roster, checkpoint *Checkpoint) bool {
	return checkpoint.Digests != nil && slices.ContainsFunc(f.ListLosses(roster.Epoch), func(loss Loss) bool {
		sender, _ := roster.FindMember(loss.Sender)
		height := checkpoint.Lengths[sender].Height
		return loss.After.Height < height && height <= loss.LastHeight
	})
}

// AppendPinProof appends the following for a proof or nil:
//
//	has proof u8 | if so: index u32 | leaf count u32 | sibling count u32 | siblings [32]
func AppendPinProof(buffer []byte, proof *PinProof) []byte {
	if buffer = codec.AppendBool(buffer, proof != nil); proof == nil {
		return buffer
	}
	return codec.AppendList(codec.AppendUint32(codec.AppendUint32(buffer, proof.Index), proof.LeafCount), proof.Path, AppendDigest)
}

// ReadPinProof reads the encoding of AppendPinProof.
func ReadPinProof(reader *Reader) *PinProof {
	if !reader.ReadBool() {
		return nil
	}
	proof := &PinProof{Index: reader.ReadUint32(), LeafCount: reader.ReadUint32()}
	proof.Path = codec.ReadList(reader, "sibling", maxPinPathLength, func() Digest { return ReadDigest(reader) })
	return proof
}

func appendDigests(buffer []byte, digests []Digest) []byte {
	for _, digest := range digests {
		buffer = AppendDigest(buffer, digest)
	}
	return buffer
}

// ReadMemberDigests reads one digest for each member.
func (r *Roster) ReadMemberDigests(reader *Reader) (digests []Digest) {
	for range r.Members {
		digests = append(digests, ReadDigest(reader))
	}
	return digests
}
