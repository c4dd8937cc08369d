package checkpoint

import (
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// The first byte of a message is its kind. This package owns the kinds 112 to 119.
const (
	kindRequest              = iota + 112 // statement
	kindSignature                         // the statement's latest i64 | signature [64]
	kindAnnouncement                      // checkpoint
	kindQuery                             // threshold: bulletin count u64 | history bytes u64
	kindAnswer                            // has the history bytes u8 | has checkpoint u8 | if so: checkpoint record
	kindAttestationRequest                // nonce [32] | statement
	kindAttestationSignature              // nonce [32] | the same as kindSignature
	endKind                  = 120
)

// IsOwnKind reports whether Member.HandleMessage takes the messages of kind.
func IsOwnKind(kind uint8) bool { return kindRequest <= kind && kind < endKind }

// NeedsTick is false for the messages of a survey, which Member.HandleMessage completes. A tick reads the heads of all senders.
func NeedsTick(kind uint8) bool { return kind != kindQuery && kind != kindAnswer }

// Transfer is an immutable message and its destination, which is never this member.
type Transfer struct {
	To   int
	Data []byte
}

func encodeRequest(statement *evidence.CheckpointStatement) []byte {
	return evidence.AppendCheckpointStatement([]byte{kindRequest}, statement)
}

func encodeSignature(statement *evidence.CheckpointStatement, signature evidence.Signature) []byte {
	return append(codec.AppendUint64([]byte{kindSignature}, uint64(statement.Latest)), signature[:]...)
}

func encodeAnnouncement(checkpoint *evidence.Checkpoint) []byte {
	return evidence.AppendCheckpoint([]byte{kindAnnouncement}, checkpoint)
}

func encodeQuery(threshold Threshold) []byte {
	return codec.AppendUint64(codec.AppendUint64([]byte{kindQuery}, threshold.BulletinCount), threshold.HistoryBytes)
}

func encodeAnswer(isLarge bool, checkpoint *evidence.Checkpoint) []byte {
	return appendOptional(codec.AppendBool([]byte{kindAnswer}, isLarge), checkpoint)
}

func appendOptional(buffer []byte, checkpoint *evidence.Checkpoint) []byte {
	if buffer = codec.AppendBool(buffer, checkpoint != nil); checkpoint != nil {
		buffer = evidence.AppendCheckpointRecord(buffer, checkpoint)
	}
	return buffer
}

func readOptional(roster *evidence.Roster, reader *codec.Reader) *evidence.Checkpoint {
	if !reader.ReadBool() {
		return nil
	}
	return roster.ReadCheckpointRecord(reader)
}
