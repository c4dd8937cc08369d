package evidence

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// TagCheckpoint is the domain of a checkpoint's signatures.
const TagCheckpoint Tag = 24

// ChainLength measures a prefix of one sender's chain, in links and in bulletins.
type ChainLength struct {
	Height, LastSequence uint64
}

// GetLength returns the length of the chain that ends at h.
func (h Head) GetLength() ChainLength {
	return ChainLength{Height: h.Height, LastSequence: h.LastSequence}
}

// CheckpointStatement is what the members of a checkpoint sign. A member signs only if Lengths covers the links that it had locked by
// an instant not before Earliest and still holds, and its delivered heads cover Lengths at one not after Latest.
type CheckpointStatement struct {
	Interval
	// Lengths has one element for each member.
	Lengths []ChainLength
	// Digests has that of each head's ready entry, or zero at height 0. It is nil in a checkpoint of an earlier release.
	Digests []Digest
}

// NewCheckpointStatement returns the statement of heads, which is indexed by sender.
func NewCheckpointStatement(interval Interval, heads []Head) CheckpointStatement {
	statement := CheckpointStatement{Interval: interval}
	for _, head := range heads {
		statement.Lengths, statement.Digests = append(statement.Lengths, head.GetLength()), append(statement.Digests, head.Digest)
	}
	return statement
}

// GetHead returns the end of sender's chain. It requires Digests.
func (s *CheckpointStatement) GetHead(sender int) Position {
	return Position{Height: s.Lengths[sender].Height, LastSequence: s.Lengths[sender].LastSequence, Digest: s.Digests[sender]}
}

// MemberSignature is a signature by the node key of Member.
type MemberSignature struct {
	Member    int
	Signature Signature
}

// Checkpoint is a statement with the signatures of a quorum. It proves that Lengths covers every link that an honest
// member had delivered by Earliest, and that an honest member had delivered all of Lengths by Latest. It is immutable.
type Checkpoint struct {
	CheckpointStatement
	// Signatures has exactly q elements, in ascending order of Member.
	Signatures []MemberSignature
	// PinProof is nil, or an unverified argument of Closing.IsPinned. No signature covers it.
	PinProof *PinProof
}

// CountBulletins returns the number of sequences that s covers.
func (s *CheckpointStatement) CountBulletins() (count uint64) {
	for _, length := range s.Lengths {
		count += length.LastSequence
	}
	return count
}

// AppendCheckpointStatement appends:
//
//	interval | for each member: height u64 | last sequence u64
//	unless Digests is nil, for each member: digest [32]
func AppendCheckpointStatement(buffer []byte, statement *CheckpointStatement) []byte {
	buffer = AppendInterval(buffer, statement.Interval)
	for _, length := range statement.Lengths {
		buffer = codec.AppendUint64(codec.AppendUint64(buffer, length.Height), length.LastSequence)
	}
	return appendDigests(buffer, statement.Digests)
}

// ReadCheckpointStatement reads the encoding of AppendCheckpointStatement.
func (r *Roster) ReadCheckpointStatement(reader *Reader, hasDigests bool) CheckpointStatement {
	statement := CheckpointStatement{Interval: ReadInterval(reader), Lengths: make([]ChainLength, len(r.Members))}
	for sender := 0; sender < len(r.Members) && reader.Err() == nil; sender++ {
		statement.Lengths[sender] = ChainLength{
			Height:       readCounter(reader, "height", 0),
			LastSequence: readCounter(reader, "last sequence", 0),
		}
	}
	if hasDigests {
		statement.Digests = r.ReadMemberDigests(reader)
	}
	return statement
}

// BuildCheckpointMessage returns the bytes that a member signs: prefix | SHA-256(statement).
func (r *Roster) BuildCheckpointMessage(statement *CheckpointStatement) []byte {
	return AppendDigest(r.AppendPrefix(nil, TagCheckpoint), sha256.Sum256(AppendCheckpointStatement(nil, statement)))
}

// AppendCheckpoint appends the following, whose size depends only on the roster and on whether it has digests:
//
//	statement | q times: member u16 | signature [64]
func AppendCheckpoint(buffer []byte, checkpoint *Checkpoint) []byte {
	return AppendQuorumSignatures(AppendCheckpointStatement(buffer, &checkpoint.CheckpointStatement), checkpoint.Signatures)
}

// AppendQuorumSignatures appends, for each of signatures: member u16 | signature [64].
func AppendQuorumSignatures(buffer []byte, signatures []MemberSignature) []byte {
	for _, signed := range signatures {
		buffer = append(AppendMember(buffer, signed.Member), signed.Signature[:]...)
	}
	return buffer
}

// ReadCheckpoint reads the encoding of AppendCheckpoint. It verifies no signature.
func (r *Roster) ReadCheckpoint(reader *Reader, hasDigests bool) *Checkpoint {
	return &Checkpoint{CheckpointStatement: r.ReadCheckpointStatement(reader, hasDigests), Signatures: r.ReadQuorumSignatures(reader)}
}

// ReadQuorumSignatures reads q signatures in the encoding of AppendQuorumSignatures. It verifies none.
func (r *Roster) ReadQuorumSignatures(reader *Reader) (signatures []MemberSignature) {
	for previous := -1; len(signatures) < r.GetQuorumSize() && reader.Err() == nil; {
		signed := MemberSignature{Member: r.ReadMember(reader)}
		if reader.ReadInto(signed.Signature[:]); signed.Member <= previous {
			reader.Failf("signature of member %d follows that of member %d, expected ascending order", signed.Member, previous)
		}
		signatures, previous = append(signatures, signed), signed.Member
	}
	return signatures
}

// AppendCheckpointRecord appends: has digests u8 | checkpoint | the encoding of AppendPinProof.
func AppendCheckpointRecord(buffer []byte, checkpoint *Checkpoint) []byte {
	return AppendPinProof(AppendCheckpoint(codec.AppendBool(buffer, checkpoint.Digests != nil), checkpoint), checkpoint.PinProof)
}

// ReadCheckpointRecord reads the encoding of AppendCheckpointRecord. It verifies no signature.
func (r *Roster) ReadCheckpointRecord(reader *Reader) *Checkpoint {
	checkpoint := r.ReadCheckpoint(reader, reader.ReadBool())
	checkpoint.PinProof = ReadPinProof(reader)
	return checkpoint
}

// VerifyCheckpoint verifies the signatures of a result of ReadCheckpoint.
func (r *Roster) VerifyCheckpoint(checkpoint *Checkpoint) error {
	message, checks := r.BuildCheckpointMessage(&checkpoint.CheckpointStatement), make([]SignatureCheck, len(checkpoint.Signatures))
	for index, signed := range checkpoint.Signatures {
		checks[index] = SignatureCheck{Member: signed.Member, Message: message, Signature: signed.Signature}
	}
	if index := r.findInvalidSignature(checks); index >= 0 {
		return fmt.Errorf("checkpoint at %s: %w by %s", checkpoint.Earliest, ErrInvalidSignature, r.Members[checks[index].Member].Name)
	}
	return nil
}

// CheckpointPeriod is the bulletins between two checkpoints.
type CheckpointPeriod struct {
	// Start is nil for a period that begins with the first bulletins.
	Start, End *Checkpoint
}

// GetRange returns sender's sequences in p.
func (p *CheckpointPeriod) GetRange(sender int) SequenceRange {
	sequences := SequenceRange{First: 1, Last: p.End.Lengths[sender].LastSequence}
	if p.Start != nil {
		sequences.First += p.Start.Lengths[sender].LastSequence
	}
	if sequences.First > sequences.Last {
		return SequenceRange{}
	}
	return sequences
}

func (p *CheckpointPeriod) listCheckpoints() []*Checkpoint {
	if p == nil {
		return nil
	}
	return slices.DeleteFunc([]*Checkpoint{p.Start, p.End}, func(checkpoint *Checkpoint) bool { return checkpoint == nil })
}

// readCheckpointPeriod reads: checkpoint count u8, at most 2 | checkpoints, the end last. It returns nil for a count of 0.
// In MaxDocumentVersion, each has the encoding of AppendCheckpointRecord.
func (r *Roster) readCheckpointPeriod(reader *Reader, version int) (period *CheckpointPeriod) {
	readNext := func() *Checkpoint {
		if version == MaxDocumentVersion {
			return r.ReadCheckpointRecord(reader)
		}
		return r.ReadCheckpoint(reader, false)
	}
	switch count := reader.ReadUint8(); count {
	case 0:
	case 1:
		period = &CheckpointPeriod{End: readNext()}
	case 2:
		if period = (&CheckpointPeriod{Start: readNext(), End: readNext()}); period.Start.Latest > period.End.Earliest {
			reader.Failf("start checkpoint lasts until %s, expected at most %s, where the end checkpoint begins",
				period.Start.Latest, period.End.Earliest)
		}
	default:
		reader.Failf("checkpoint count is %d, expected 0 to 2", count)
	}
	return period
}

func appendCheckpointPeriod(buffer []byte, period *CheckpointPeriod, version int) []byte {
	checkpoints, appendNext := period.listCheckpoints(), AppendCheckpoint
	if version == MaxDocumentVersion {
		appendNext = AppendCheckpointRecord
	}
	buffer = append(buffer, byte(len(checkpoints)))
	for _, checkpoint := range checkpoints {
		buffer = appendNext(buffer, checkpoint)
	}
	return buffer
}
