package releasetime

import (
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

const (
	// KindQuery starts a Query.
	KindQuery = 110
	// KindReply starts a Reply.
	KindReply = 111
	// MaxQuestionCount bounds the questions of one Query.
	MaxQuestionCount = 1024
)

// Question asks for the confirmation certificate of one link, if it proves a release time before Release.
type Question struct {
	Sender  int
	Height  uint64
	Release evidence.Time
}

// Query asks a peer for the certificates of its own copies of some links.
type Query struct {
	Nonce     uint64
	Questions []Question
}

// Append appends: kind u8 | nonce u64 | question count u32 | questions: sender u16 | height u64 | release i64.
func (q *Query) Append(buffer []byte) []byte {
	return codec.AppendList(codec.AppendUint64(append(buffer, KindQuery), q.Nonce), q.Questions, func(buffer []byte, item Question) []byte {
		return codec.AppendUint64(codec.AppendUint64(evidence.AppendMember(buffer, item.Sender), item.Height), uint64(item.Release))
	})
}

// ParseQuery parses data, which starts with KindQuery.
func ParseQuery(roster *evidence.Roster, data []byte) (*Query, error) {
	reader := codec.NewReader(data[1:])
	query := &Query{Nonce: reader.ReadUint64()}
	query.Questions = codec.ReadList(reader, "question", MaxQuestionCount, func() Question {
		return Question{Sender: roster.ReadMember(reader), Height: reader.ReadUint64(), Release: evidence.Time(reader.ReadUint64())}
	})
	return query, reader.Finish()
}

// Reply answers the first AnsweredCount questions of a Query, at least one. Each of Certificates answers one or more of them.
type Reply struct {
	Nonce         uint64
	AnsweredCount int
	Certificates  []*evidence.Certificate
}

// Append appends: kind u8 | nonce u64 | answered count u32 | certificate count u32 | certificates.
func (r *Reply) Append(buffer []byte) []byte {
	buffer = codec.AppendUint32(codec.AppendUint64(append(buffer, KindReply), r.Nonce), uint32(r.AnsweredCount))
	return codec.AppendList(buffer, r.Certificates, evidence.AppendCertificate)
}

// ParseReply parses data, which starts with KindReply. It verifies no signature. The result does not alias data.
func ParseReply(roster *evidence.Roster, data []byte) (*Reply, error) {
	reader := codec.NewReader(data[1:])
	reply := &Reply{Nonce: reader.ReadUint64(), AnsweredCount: int(reader.ReadUint32())}
	if reply.AnsweredCount < 1 || reply.AnsweredCount > MaxQuestionCount {
		reader.Failf("answered count is %d, expected 1 to %d", reply.AnsweredCount, MaxQuestionCount)
	}
	reply.Certificates = codec.ReadList(reader, "certificate", reply.AnsweredCount, func() *evidence.Certificate {
		return roster.ReadCertificate(reader)
	})
	return reply, reader.Finish()
}
