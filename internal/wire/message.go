// Package wire defines the peer messages of the broadcast protocol, their encoding,
// and the verification of the signatures and payloads in them.
package wire

import (
	"fmt"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// Kind is the first byte of an encoded message.
type Kind uint8

// The kinds of the broadcast protocol. The time protocol uses the values above MaxKind.
const (
	KindSubmit Kind = iota + 1
	KindBlock
	KindVote
	KindCertificate
	KindTerm
	KindComparison
	KindHeads
	KindFetch
	KindSupply
	KindQuery
	KindAnswer
	KindLockRequest
	KindLockReply
	KindLinkRequest
	KindProgressRequest
	KindProgress
	KindProbe
	KindProbeReply
	KindSelfProposal
	KindPollRequest
	KindPollProposal
	KindPollSignature
	KindPollCertificate
	KindComplaint
	KindTermCertificate

	MaxKind Kind = 31
)

// IsBroadcast reports whether a message of kind k may reach all members through forwarders. Those kinds carry their own signatures.
func (k Kind) IsBroadcast() bool {
	return k == KindBlock || k == KindCertificate || k == KindPollCertificate || k == KindTermCertificate
}

// Message is a pointer to one of this package's message types. It is immutable once sent.
type Message interface {
	GetKind() Kind
	appendFields(buffer []byte) []byte
	readFields(roster *evidence.Roster, from int, reader *codec.Reader)
}

var constructors = map[Kind]func() Message{
	KindSubmit:          func() Message { return new(Submit) },
	KindBlock:           func() Message { return new(Block) },
	KindVote:            func() Message { return new(Vote) },
	KindCertificate:     func() Message { return new(Certificate) },
	KindTerm:            func() Message { return new(Term) },
	KindComparison:      func() Message { return new(Comparison) },
	KindHeads:           func() Message { return new(Heads) },
	KindFetch:           func() Message { return new(Fetch) },
	KindSupply:          func() Message { return new(Supply) },
	KindQuery:           func() Message { return new(Query) },
	KindAnswer:          func() Message { return new(Answer) },
	KindLockRequest:     func() Message { return new(LockRequest) },
	KindLockReply:       func() Message { return new(LockReply) },
	KindProbe:           func() Message { return new(Probe) },
	KindProbeReply:      func() Message { return new(ProbeReply) },
	KindSelfProposal:    func() Message { return new(SelfProposal) },
	KindLinkRequest:     func() Message { return new(LinkRequest) },
	KindProgressRequest: func() Message { return new(ProgressRequest) },
	KindProgress:        func() Message { return new(Progress) },
	KindPollRequest:     func() Message { return new(PollRequest) },
	KindPollProposal:    func() Message { return new(PollProposal) },
	KindPollSignature:   func() Message { return new(PollSignature) },
	KindPollCertificate: func() Message { return new(PollCertificate) },
	KindComplaint:       func() Message { return new(Complaint) },
	KindTermCertificate: func() Message { return new(TermCertificate) },
}

// Append appends: kind u8 | fields.
func Append(buffer []byte, message Message) []byte {
	return message.appendFields(append(buffer, byte(message.GetKind())))
}

// Decode parses a message that member from sent and checks its structure. It verifies
// neither signatures nor payloads. The result does not alias data.
func Decode(roster *evidence.Roster, from int, data []byte) (Message, error) {
	reader := codec.NewReader(data)
	kind := Kind(reader.ReadUint8())
	construct, isKnown := constructors[kind]
	if !isKnown {
		return nil, fmt.Errorf("decode message: unknown kind %d", kind)
	}
	message := construct()
	message.readFields(roster, from, reader)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("decode %T: %w", message, err)
	}
	return message, nil
}

// readPerMember reads a list that has exactly one element for each member.
func readPerMember[T any](roster *evidence.Roster, reader *codec.Reader, readElement func() T) []T {
	if count := int(reader.ReadUint32()); count != roster.GetMemberCount() {
		reader.Failf("list has %d elements, roster has %d members", count, roster.GetMemberCount())
	}
	if reader.Err() != nil {
		return nil
	}
	elements := make([]T, roster.GetMemberCount())
	for index := 0; index < len(elements) && reader.Err() == nil; index++ {
		elements[index] = readElement()
	}
	return elements
}

func readEntries(roster *evidence.Roster, reader *codec.Reader, maxCount int) []evidence.Entry {
	return codec.ReadList(reader, "entry", maxCount, func() evidence.Entry { return roster.ReadEntry(reader) })
}

func appendEntries[T evidence.Entry](buffer []byte, entries []T) []byte {
	return codec.AppendList(buffer, entries, func(buffer []byte, entry T) []byte {
		return evidence.AppendEntry(buffer, entry)
	})
}

// readSubject reads an opening entry, or a batch with its payload.
func readSubject(roster *evidence.Roster, reader *codec.Reader) evidence.Entry {
	entry := roster.ReadEntry(reader)
	if _, isLinkHeader := entry.(*evidence.Ready); isLinkHeader {
		reader.Failf("entry is a link header, expected an opening entry or a batch")
	}
	requirePayload(reader, entry)
	return entry
}

func requirePayload(reader *codec.Reader, entry evidence.Entry) {
	if batch, isBatch := entry.(*evidence.Batch); isBatch && batch.Payload == nil {
		reader.Failf("batch %s has no payload", batch.Digest)
	}
}
