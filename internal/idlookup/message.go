// Package idlookup lets a member look up its own ids at its peers, after a start from a checkpoint has skipped the links
// that hold them. It has the messages and the rule that accepts an answer, and does no I/O.
package idlookup

import (
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// The first bytes of the messages.
const (
	KindQuery = 105
	KindReply = 106
)

// MaxIDCount bounds the work for one Query. An id took about 0.15 ms in a history of 5 million.
const MaxIDCount = 128

// Query asks for the first bulletin with each of IDs, among the asking member's
// links above MinHeight and up to MaxHeight. A peer replies if it has reached MaxHeight, and can read what it stores.
type Query struct {
	// Nonce is random, so that no reply to an earlier process counts.
	Nonce                uint64
	MinHeight, MaxHeight uint64
	IDs                  []string
}

// Append appends: kind u8 | nonce u64 | min height u64 | max height u64 | id count u32 | ids bytes8.
func (q *Query) Append(buffer []byte) []byte {
	buffer = codec.AppendUint64(codec.AppendUint64(append(buffer, KindQuery), q.Nonce), q.MinHeight)
	return codec.AppendList(codec.AppendUint64(buffer, q.MaxHeight), q.IDs, codec.AppendBytes8)
}

// ParseQuery parses data, which starts with KindQuery. The result does not alias data.
func ParseQuery(data []byte) (*Query, error) {
	reader := codec.NewReader(data[1:])
	query := &Query{Nonce: reader.ReadUint64(), MinHeight: reader.ReadUint64(), MaxHeight: reader.ReadUint64()}
	query.IDs = codec.ReadList(reader, "id", MaxIDCount, func() string { return string(reader.ReadBytes8()) })
	return query, reader.Finish()
}

// Match is a record without its content, which its Digest commits to. Height is that of its link.
type Match struct {
	ID               string
	Height, Sequence uint64
	Interval         evidence.Interval
	Digest           evidence.Digest
}

// Reply answers the Query with Nonce from the links that the peer stores.
type Reply struct {
	Nonce uint64
	// The peer has the query's retained links up to SearchedHeight, and lacks the next one unless that is MaxHeight.
	SearchedHeight uint64
	// Matches are in order of sequence, so they are equal at all honest peers that have every link.
	Matches []Match
}

// Append appends: kind u8 | nonce u64 | searched height u64 | match count u32 | matches.
// A match is: id bytes8 | height u64 | sequence u64 | interval | digest [32].
func (r *Reply) Append(buffer []byte) []byte {
	buffer = codec.AppendUint64(codec.AppendUint64(append(buffer, KindReply), r.Nonce), r.SearchedHeight)
	return codec.AppendList(buffer, r.Matches, func(buffer []byte, match Match) []byte {
		buffer = codec.AppendUint64(codec.AppendUint64(codec.AppendBytes8(buffer, match.ID), match.Height), match.Sequence)
		return evidence.AppendDigest(evidence.AppendInterval(buffer, match.Interval), match.Digest)
	})
}

// ParseReply parses data, which starts with KindReply. The result does not alias data.
func ParseReply(data []byte) (*Reply, error) {
	reader := codec.NewReader(data[1:])
	reply := &Reply{Nonce: reader.ReadUint64(), SearchedHeight: reader.ReadUint64()}
	reply.Matches = codec.ReadList(reader, "match", MaxIDCount, func() Match {
		return Match{
			ID: string(reader.ReadBytes8()), Height: reader.ReadUint64(), Sequence: reader.ReadUint64(),
			Interval: evidence.ReadInterval(reader), Digest: evidence.ReadDigest(reader),
		}
	})
	return reply, reader.Finish()
}
