package dissemination

import (
	"bytes"
	"crypto/sha256"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// maxVoteSize is at least the size of a vote that rejects the last entry of a full block.
	maxVoteSize = 256
	// ReplyOverhead is the encoded size of a Reply without its vote.
	ReplyOverhead = 40
)

// Bundle has replies for Root: one from a member to its collector, or any number from that collector to Root.
type Bundle struct {
	Root    int
	Replies []Reply
}

// Reply is the receipt of Member for the envelope with Sequence, and its vote if that has a block.
type Reply struct {
	Member   int
	Sequence uint64
	// HoldTime is the time from the envelope's arrival to the reply.
	HoldTime time.Duration
	// Source is the member that the envelope has come from.
	Source int
	// Vote is empty, or an encoded wire.Vote.
	Vote []byte
	// Tag authenticates the other fields to the root, so that a collector cannot have Member blamed for an invalid vote.
	Tag [16]byte
}

// EncodeReceipt returns the receipt of r as a message of its own.
func (r *Reply) EncodeReceipt() []byte { return EncodeReceipt(r.Sequence, r.HoldTime, r.Source) }

// member u16 | sequence u64 | hold time i64 | source u16 | vote bytes32
func (r *Reply) appendFields(buffer []byte) []byte {
	buffer = codec.AppendUint64(evidence.AppendMember(buffer, r.Member), r.Sequence)
	return codec.AppendBytes32(evidence.AppendMember(evidence.AppendCounter(buffer, r.HoldTime), r.Source), r.Vote)
}

// computeDigest returns what the tag covers: SHA-256(0xffff | fields). No envelope has the root 0xffff, and Member gives the direction.
func (r *Reply) computeDigest() evidence.Digest {
	var storage [ReplyOverhead + maxVoteSize]byte
	return sha256.Sum256(r.appendFields(append(storage[:0], 0xff, 0xff)))
}

// EncodeBundle returns: KindBundle | root u16 | reply count u32 | (fields | tag [16]) for each reply.
func EncodeBundle(bundle *Bundle) []byte {
	buffer := evidence.AppendMember([]byte{byte(KindBundle)}, bundle.Root)
	return codec.AppendList(buffer, bundle.Replies, func(buffer []byte, reply Reply) []byte {
		return append(reply.appendFields(buffer), reply.Tag[:]...)
	})
}

// DecodeBundle parses the result of EncodeBundle. It checks no tag. The votes alias data and are not decoded.
func DecodeBundle(roster *evidence.Roster, data []byte) (*Bundle, error) {
	reader := codec.NewReader(data[1:])
	bundle := &Bundle{Root: roster.ReadMember(reader)}
	bundle.Replies = codec.ReadList(reader, "reply", roster.GetMemberCount(), func() Reply {
		reply := Reply{Member: roster.ReadMember(reader), Sequence: reader.ReadUint64(), HoldTime: evidence.ReadCounter(reader)}
		reply.Source, reply.Vote = roster.ReadMember(reader), reader.ReadBytes32()
		if len(reply.Vote) > maxVoteSize || len(reply.Vote) > 0 && reply.Vote[0] != byte(wire.KindVote) {
			reader.Failf("reply of member %d has %d bytes, expected a vote of at most %d", reply.Member, len(reply.Vote), maxVoteSize)
		}
		reader.ReadInto(reply.Tag[:])
		return reply
	})
	return bundle, reader.Finish()
}

// IsBundleFor reports whether data starts like a bundle for root.
func IsBundleFor(data []byte, root int) bool {
	return bytes.HasPrefix(data, evidence.AppendMember([]byte{byte(KindBundle)}, root))
}
