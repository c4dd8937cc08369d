package dissemination

import (
	"crypto/sha256"
	"fmt"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The first byte of a message is its kind. This package owns the kinds from 64 on.
const (
	KindEnvelope wire.Kind = iota + 64
	KindReceipt
	kindKeyShare
	kindRefusal
	KindBundle
)

// IsOwnKind reports whether ParseMessage takes the messages of kind.
func IsOwnKind(kind wire.Kind) bool { return kind >= KindEnvelope }

// Envelope carries Message of Root to one of Root's children and to all members below it. Forwarders pass it on unchanged.
type Envelope struct {
	Root     int
	Sequence uint64
	// DefersReceipt is true if the receipt waits for the vote on Message, so that both leave in one packet.
	DefersReceipt bool
	// IsCollected is true if the members below the child send it their receipts, which it passes on in bundles.
	IsCollected bool
	// Routes has one element for each member below that child.
	Routes []Route
	// Message is only its kind in a reference: a repair for which the child uses the message that it has forwarded before.
	Message []byte
}

func (e *Envelope) isReference() bool { return len(e.Message) == 1 && len(e.Routes) > 0 }

// Route tells Parent to pass an envelope to Member.
type Route struct {
	Member, Parent int
	// Tag authenticates the rest of the envelope to Member, as the connection does for a child of the root.
	Tag [16]byte
}

// ListChildren returns the members to which parent passes the envelope.
func (e *Envelope) ListChildren(parent int) (children []int) {
	for _, route := range e.Routes {
		if route.Parent == parent {
			children = append(children, route.Member)
		}
	}
	return children
}

// root u16 | sequence u64 | defers receipt u8 | is collected u8 | route count u32 | (member u16 | parent u16) for each route
func (e *Envelope) appendHeader(buffer []byte) []byte {
	buffer = codec.AppendUint64(evidence.AppendMember(buffer, e.Root), e.Sequence)
	buffer = codec.AppendBool(codec.AppendBool(buffer, e.DefersReceipt), e.IsCollected)
	return codec.AppendList(buffer, e.Routes, func(buffer []byte, route Route) []byte {
		return evidence.AppendMember(evidence.AppendMember(buffer, route.Member), route.Parent)
	})
}

// computeDigest returns what the tags cover: SHA-256(header | messageDigest).
func (e *Envelope) computeDigest(messageDigest evidence.Digest) evidence.Digest {
	return sha256.Sum256(evidence.AppendDigest(e.appendHeader(nil), messageDigest))
}

// EncodeEnvelope returns: KindEnvelope | header | tag [16] for each route | message.
func EncodeEnvelope(envelope *Envelope) []byte {
	buffer := envelope.appendHeader([]byte{byte(KindEnvelope)})
	for _, route := range envelope.Routes {
		buffer = append(buffer, route.Tag[:]...)
	}
	return append(buffer, envelope.Message...)
}

// DecodeEnvelope parses the result of EncodeEnvelope. It checks no tag. Message aliases data and is not decoded.
func DecodeEnvelope(roster *evidence.Roster, data []byte) (*Envelope, error) {
	reader, memberCount := codec.NewReader(data[1:]), roster.GetMemberCount()
	envelope := &Envelope{
		Root: roster.ReadMember(reader), Sequence: reader.ReadUint64(), DefersReceipt: reader.ReadBool(), IsCollected: reader.ReadBool(),
	}
	hasRoute, childCounts := make([]bool, memberCount), make([]int, memberCount)
	maxChildCount := ComputeShape(memberCount).getMaxChildCount()
	envelope.Routes = codec.ReadList(reader, "route", memberCount, func() Route {
		route := Route{Member: roster.ReadMember(reader), Parent: roster.ReadMember(reader)}
		if reader.Err() != nil {
			return route
		}
		if childCounts[route.Parent]++; childCounts[route.Parent] > maxChildCount {
			reader.Failf("member %d has more than %d children", route.Parent, maxChildCount)
		}
		if hasRoute[route.Member] || route.Member == route.Parent {
			reader.Failf("member %d has two routes, or is its own parent", route.Member)
		}
		hasRoute[route.Member] = true
		return route
	})
	for index := range envelope.Routes {
		reader.ReadInto(envelope.Routes[index].Tag[:])
	}
	envelope.Message = reader.GetRemaining()
	if kind := wire.Kind(reader.ReadUint8()); !kind.IsBroadcast() && (kind <= wire.MaxKind || IsOwnKind(kind)) {
		reader.Failf("message kind is %d, expected a block, a certificate or a time message", kind)
	}
	if err := reader.Err(); err != nil {
		return nil, fmt.Errorf("decode envelope: %w", err)
	}
	return envelope, nil
}

// EncodeReceipt returns the message that tells a root that its envelope first arrived holdTime ago, from the member source:
//
//	KindReceipt | sequence u64 | hold time i64 | source u16
func EncodeReceipt(sequence uint64, holdTime time.Duration, source int) []byte {
	buffer := codec.AppendUint64(append(make([]byte, 0, 19), byte(KindReceipt)), sequence)
	return evidence.AppendMember(evidence.AppendCounter(buffer, holdTime), source)
}

// kindKeyShare | share [32]
func appendKeyShare(buffer []byte, share evidence.Digest) []byte {
	return evidence.AppendDigest(append(buffer, byte(kindKeyShare)), share)
}

// kindRefusal | root u16
func encodeRefusal(root int) []byte { return evidence.AppendMember([]byte{byte(kindRefusal)}, root) }

// Incoming is a peer's parsed message. The zero value has no effect on a Tree.
type Incoming struct {
	peer int
	kind wire.Kind
	data []byte
	// digest is a key share, or what the tags of a forwarded envelope cover.
	digest   evidence.Digest
	envelope *Envelope
	receipt  receipt
	bundle   *Bundle
	// refusedRoot is the member whose envelopes the peer asks not to get from this one.
	refusedRoot int
}

// receipt holds the arguments of EncodeReceipt.
type receipt struct {
	sequence uint64
	holdTime time.Duration
	source   int
}

// ParseMessage parses data of peer, for which IsOwnKind holds. The result aliases data.
// It does all the work that grows with the size of data, so a driver calls it outside its mutex.
func ParseMessage(roster *evidence.Roster, peer int, data []byte) (Incoming, error) {
	message, reader := Incoming{peer: peer, kind: wire.Kind(data[0]), data: data}, codec.NewReader(data[1:])
	switch message.kind {
	case KindEnvelope:
		envelope, err := DecodeEnvelope(roster, data)
		if err != nil {
			return Incoming{}, err
		}
		if message.envelope = envelope; peer != envelope.Root {
			message.digest = envelope.computeDigest(sha256.Sum256(envelope.Message))
		}
		return message, nil
	case KindBundle:
		bundle, err := DecodeBundle(roster, data)
		if err != nil {
			return Incoming{}, fmt.Errorf("decode bundle: %w", err)
		}
		message.bundle = bundle
		return message, nil
	case KindReceipt:
		message.receipt = receipt{sequence: reader.ReadUint64(), holdTime: evidence.ReadCounter(reader), source: roster.ReadMember(reader)}
	case kindKeyShare:
		message.digest = evidence.ReadDigest(reader)
	case kindRefusal:
		message.refusedRoot = roster.ReadMember(reader)
	default:
		reader.Failf("kind is unknown, expected %d to %d", KindEnvelope, KindBundle)
	}
	if err := reader.Finish(); err != nil {
		return Incoming{}, fmt.Errorf("decode message of kind %d: %w", message.kind, err)
	}
	return message, nil
}
