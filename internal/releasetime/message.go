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

// Reply answers the first questions of a Query, at least one.
type Reply struct {
	Nonce uint64
	// Answers has a certificate or nil for each of those questions.
	Answers []*evidence.Certificate
}

// Append appends the following, with each distinct certificate once:
//
//	kind u8 | nonce u64 | certificate count u32 | certificates | answer count u32 | answers: certificate index + 1, or 0, uvarint
func (r *Reply) Append(buffer []byte) []byte {
	var certificates []*evidence.Certificate
	numbers, answers := map[evidence.Digest]uint64{}, make([]uint64, len(r.Answers))
	for index, answer := range r.Answers {
		if answer == nil {
			continue
		}
		if numbers[answer.Digest] == 0 {
			certificates = append(certificates, answer)
			numbers[answer.Digest] = uint64(len(certificates))
		}
		answers[index] = numbers[answer.Digest]
	}
	buffer = codec.AppendList(codec.AppendUint64(append(buffer, KindReply), r.Nonce), certificates, evidence.AppendCertificate)
	return codec.AppendList(buffer, answers, codec.AppendUvarint)
}

// ParseReply parses data, which starts with KindReply. It verifies no signature. The result does not alias data.
func ParseReply(roster *evidence.Roster, data []byte) (*Reply, error) {
	reader := codec.NewReader(data[1:])
	reply := &Reply{Nonce: reader.ReadUint64()}
	certificates := codec.ReadList(reader, "certificate", MaxQuestionCount, func() *evidence.Certificate {
		return roster.ReadCertificate(reader)
	})
	reply.Answers = codec.ReadList(reader, "answer", MaxQuestionCount, func() *evidence.Certificate {
		switch number := reader.ReadUvarint(); {
		case number > uint64(len(certificates)):
			reader.Failf("answer names certificate %d, reply has %d", number, len(certificates))
		case number > 0:
			return certificates[number-1]
		}
		return nil
	})
	if len(reply.Answers) < max(1, len(certificates)) {
		reader.Failf("reply has %d answers and %d certificates, expected an answer, and one for each",
			len(reply.Answers), len(certificates))
	}
	return reply, reader.Finish()
}
