package fanout

import (
	"fmt"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// Reply tells a relay that Member has the envelope with Digest.
type Reply struct {
	Member int
	Digest evidence.Digest
	// Vote is Member's vote on a block, and nil for a certificate.
	Vote *evidence.Vote
	// Tag is set and checked by an Authenticator.
	Tag [16]byte
}

// member u16 | digest [32] | has vote u8 | vote
func (r *Reply) appendFields(buffer []byte) []byte {
	buffer = evidence.AppendDigest(evidence.AppendMember(buffer, r.Member), r.Digest)
	if buffer = codec.AppendBool(buffer, r.Vote != nil); r.Vote != nil {
		buffer = evidence.AppendVote(buffer, *r.Vote)
	}
	return buffer
}

// Bundle holds replies for Relay: a leaf's own on the way to its forwarder, or those that a forwarder has collected.
type Bundle struct {
	Relay   int
	Replies []Reply
}

// AppendBundle appends: KindBundle | relay u16 | reply count u32 | (reply fields | tag [16]) for each reply.
func AppendBundle(buffer []byte, bundle Bundle) []byte {
	buffer = evidence.AppendMember(append(buffer, byte(wire.KindBundle)), bundle.Relay)
	return codec.AppendList(buffer, bundle.Replies, func(buffer []byte, reply Reply) []byte {
		return append(reply.appendFields(buffer), reply.Tag[:]...)
	})
}

// DecodeBundle parses the encoding of AppendBundle. It checks no tag. The result does not alias data.
func DecodeBundle(roster *evidence.Roster, data []byte) (Bundle, error) {
	reader := codec.NewReader(data)
	if kind := wire.Kind(reader.ReadUint8()); kind != wire.KindBundle {
		reader.Failf("kind is %d, expected %d", kind, wire.KindBundle)
	}
	bundle := Bundle{Relay: roster.ReadMember(reader)}
	bundle.Replies = codec.ReadList(reader, "reply", ComputeMaxGroupSize(roster.GetMemberCount()), func() Reply {
		reply := Reply{Member: roster.ReadMember(reader), Digest: evidence.ReadDigest(reader)}
		if reader.ReadBool() {
			if reply.Vote = new(roster.ReadVote(reader)); reply.Vote.Voter != reply.Member {
				reader.Failf("member %d replies with a vote of member %d", reply.Member, reply.Vote.Voter)
			}
		}
		reader.ReadInto(reply.Tag[:])
		return reply
	})
	if err := reader.Finish(); err != nil {
		return Bundle{}, fmt.Errorf("decode bundle: %w", err)
	}
	return bundle, nil
}
