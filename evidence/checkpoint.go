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

// CheckpointStatement is what the members of a checkpoint sign. A member signs only if Lengths covers its
// certified heads at an instant not before Earliest, and its delivered heads cover Lengths at one not after Latest.
type CheckpointStatement struct {
	Interval
	// Lengths has one element for each member.
	Lengths []ChainLength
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
func AppendCheckpointStatement(buffer []byte, statement *CheckpointStatement) []byte {
	buffer = AppendInterval(buffer, statement.Interval)
	for _, length := range statement.Lengths {
		buffer = codec.AppendUint64(codec.AppendUint64(buffer, length.Height), length.LastSequence)
	}
	return buffer
}

// ReadCheckpointStatement reads the encoding of AppendCheckpointStatement.
func (r *Roster) ReadCheckpointStatement(reader *Reader) CheckpointStatement {
	statement := CheckpointStatement{Interval: ReadInterval(reader), Lengths: make([]ChainLength, len(r.Members))}
	for sender := 0; sender < len(r.Members) && reader.Err() == nil; sender++ {
		statement.Lengths[sender] = ChainLength{
			Height:       readCounter(reader, "height", 0),
			LastSequence: readCounter(reader, "last sequence", 0),
		}
	}
	return statement
}

// BuildCheckpointMessage returns the bytes that a member signs: prefix | SHA-256(statement).
func (r *Roster) BuildCheckpointMessage(statement *CheckpointStatement) []byte {
	return AppendDigest(r.AppendPrefix(nil, TagCheckpoint), sha256.Sum256(AppendCheckpointStatement(nil, statement)))
}

// AppendCheckpoint appends the following, whose size depends only on the roster:
//
//	statement | q times: member u16 | signature [64]
func AppendCheckpoint(buffer []byte, checkpoint *Checkpoint) []byte {
	buffer = AppendCheckpointStatement(buffer, &checkpoint.CheckpointStatement)
	for _, signed := range checkpoint.Signatures {
		buffer = append(AppendMember(buffer, signed.Member), signed.Signature[:]...)
	}
	return buffer
}

// ReadCheckpoint reads the encoding of AppendCheckpoint. It verifies no signature.
func (r *Roster) ReadCheckpoint(reader *Reader) *Checkpoint {
	checkpoint := &Checkpoint{CheckpointStatement: r.ReadCheckpointStatement(reader)}
	for previous := -1; len(checkpoint.Signatures) < r.GetQuorumSize() && reader.Err() == nil; {
		signed := MemberSignature{Member: r.ReadMember(reader)}
		if reader.ReadInto(signed.Signature[:]); signed.Member <= previous {
			reader.Failf("checkpoint has member %d after member %d, expected ascending order", signed.Member, previous)
		}
		checkpoint.Signatures, previous = append(checkpoint.Signatures, signed), signed.Member
	}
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
func (r *Roster) readCheckpointPeriod(reader *Reader) *CheckpointPeriod {
	switch count := reader.ReadUint8(); count {
	case 0:
	case 1:
		return &CheckpointPeriod{End: r.ReadCheckpoint(reader)}
	case 2:
		period := &CheckpointPeriod{Start: r.ReadCheckpoint(reader), End: r.ReadCheckpoint(reader)}
		if period.Start.Latest > period.End.Earliest {
			reader.Failf("start checkpoint lasts until %s, expected at most %s, where the end checkpoint begins",
				period.Start.Latest, period.End.Earliest)
		}
		return period
	default:
		reader.Failf("checkpoint count is %d, expected 0 to 2", count)
	}
	return nil
}

func appendCheckpointPeriod(buffer []byte, period *CheckpointPeriod) []byte {
	checkpoints := period.listCheckpoints()
	buffer = append(buffer, byte(len(checkpoints)))
	for _, checkpoint := range checkpoints {
		buffer = AppendCheckpoint(buffer, checkpoint)
	}
	return buffer
}
