package clock

import (
	"fmt"
	"math/bits"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// The first byte of a message is its kind. The time protocol owns kinds 32 to 63.
const (
	kindOpen = iota + 32
	kindNonce
	kindPath
	kindReading
	// KindBundle is exported for the faulty forwarders of the harness.
	KindBundle
	kindVote
	kindCertificate
	kindInventory
	kindFetch
	kindRound
	kindPing
	kindPong
)

// Message is a pointer to one of the types in this file. It is immutable.
type Message interface {
	// appendEncoding appends the kind, then the fields in the order of their declaration.
	appendEncoding(buffer []byte) []byte
}

// OpenMessage asks a member for a nonce.
type OpenMessage struct{ AttemptID uint64 }

// NonceMessage answers an OpenMessage.
type NonceMessage struct {
	AttemptID uint64
	Nonce     evidence.Digest
}

// PathMessage gives a member the Merkle path from its nonce to the round's nonce root.
type PathMessage struct {
	LeafIndex, LeafCount uint16
	Path                 []evidence.Digest
}

// ReadingMessage answers a PathMessage.
type ReadingMessage struct {
	RoundID evidence.Digest
	Reading evidence.Reading
}

// BundleMessage starts the reliable broadcast of a bundle.
type BundleMessage struct{ Bundle *evidence.Bundle }

// Subject is what a vote is about. Tag is TagBundleEcho or TagBundleReady.
type Subject struct {
	Tag          evidence.Tag
	BundleDigest evidence.Digest
}

// VoteMessage answers a BundleMessage with an echo vote, or an echo certificate with a ready vote.
type VoteMessage struct {
	Subject
	Signature evidence.Signature
}

// CertificateMessage carries a quorum of votes from the opener to the members.
type CertificateMessage struct {
	Subject
	Votes []evidence.BundleVote
}

// InventoryMessage lists the rounds that its sender delivered recently, newest first. An empty one asks for the receiver's.
type InventoryMessage struct{ RoundIDs []evidence.Digest }

// FetchMessage asks for one round of an InventoryMessage.
type FetchMessage struct{ RoundID evidence.Digest }

// RoundMessage answers a FetchMessage.
type RoundMessage struct{ Round *evidence.Round }

// PingMessage carries a value of its sender's counter, and asks for a prompt PongMessage.
type PingMessage struct {
	CounterID uint64
	Counter   time.Duration
}

// PongMessage returns the last PingMessage of its receiver. NextPing needs no prompt answer,
// so two members measure both directions with one message each, as in NTP's symmetric mode.
type PongMessage struct {
	Ping, NextPing PingMessage
	CounterID      uint64
	// Counter was read before the pong left, and Counter-HoldTime after Ping arrived.
	Counter, HoldTime time.Duration
	Drift             Drift
	// HostDelay is from the sender's PongObserver, or 0.
	HostDelay time.Duration
}

// EncodeMessage returns the bytes that ParseMessage parses.
func EncodeMessage(message Message) []byte { return message.appendEncoding(make([]byte, 0, 64)) }

func (m *OpenMessage) appendEncoding(buffer []byte) []byte {
	return codec.AppendUint64(append(buffer, kindOpen), m.AttemptID)
}

func (m *NonceMessage) appendEncoding(buffer []byte) []byte {
	return evidence.AppendDigest(codec.AppendUint64(append(buffer, kindNonce), m.AttemptID), m.Nonce)
}

func (m *PathMessage) appendEncoding(buffer []byte) []byte {
	buffer = codec.AppendUint16(codec.AppendUint16(append(buffer, kindPath), m.LeafIndex), m.LeafCount)
	return codec.AppendList(buffer, m.Path, evidence.AppendDigest)
}

func (m *ReadingMessage) appendEncoding(buffer []byte) []byte {
	return evidence.AppendReading(evidence.AppendDigest(append(buffer, kindReading), m.RoundID), m.Reading)
}

func (m *BundleMessage) appendEncoding(buffer []byte) []byte {
	return evidence.AppendBundle(append(buffer, KindBundle), m.Bundle)
}

func (m *VoteMessage) appendEncoding(buffer []byte) []byte {
	return append(evidence.AppendDigest(append(buffer, kindVote, byte(m.Tag)), m.BundleDigest), m.Signature[:]...)
}

func (m *CertificateMessage) appendEncoding(buffer []byte) []byte {
	return evidence.AppendBundleVotes(evidence.AppendDigest(append(buffer, kindCertificate, byte(m.Tag)), m.BundleDigest), m.Votes)
}

func (m *InventoryMessage) appendEncoding(buffer []byte) []byte {
	return codec.AppendList(append(buffer, kindInventory), m.RoundIDs, evidence.AppendDigest)
}

func (m *FetchMessage) appendEncoding(buffer []byte) []byte {
	return evidence.AppendDigest(append(buffer, kindFetch), m.RoundID)
}

func (m *RoundMessage) appendEncoding(buffer []byte) []byte {
	return evidence.AppendRound(append(buffer, kindRound), m.Round)
}

func (m *PingMessage) appendEncoding(buffer []byte) []byte {
	return appendCounterValue(append(buffer, kindPing), m.CounterID, m.Counter)
}

func (m *PongMessage) appendEncoding(buffer []byte) []byte {
	buffer = appendCounterValue(append(buffer, kindPong), m.Ping.CounterID, m.Ping.Counter)
	buffer = appendCounterValue(buffer, m.NextPing.CounterID, m.NextPing.Counter)
	buffer = evidence.AppendCounter(appendCounterValue(buffer, m.CounterID, m.Counter), m.HoldTime)
	return evidence.AppendCounter(codec.AppendUint32(buffer, uint32(m.Drift)), m.HostDelay)
}

func appendCounterValue(buffer []byte, counterID uint64, counter time.Duration) []byte {
	return evidence.AppendCounter(codec.AppendUint64(buffer, counterID), counter)
}

// ParseMessage checks the structure of data, but no signature. The result does not alias data.
func ParseMessage(roster *evidence.Roster, data []byte) (Message, error) {
	reader := codec.NewReader(data)
	kind := reader.ReadUint8()
	message := readMessage(roster, reader, kind)
	if err := reader.Finish(); err != nil {
		return nil, fmt.Errorf("time message of kind %d: %w", kind, err)
	}
	return message, nil
}

func readMessage(roster *evidence.Roster, reader *codec.Reader, kind uint8) Message {
	switch kind {
	case kindOpen:
		return &OpenMessage{AttemptID: reader.ReadUint64()}
	case kindNonce:
		return &NonceMessage{AttemptID: reader.ReadUint64(), Nonce: evidence.ReadDigest(reader)}
	case kindPath:
		maxPathLength := bits.Len(uint(roster.GetMemberCount()))
		return &PathMessage{
			LeafIndex: reader.ReadUint16(), LeafCount: reader.ReadUint16(),
			Path: readDigests(reader, "path hash", maxPathLength),
		}
	case kindReading:
		return &ReadingMessage{RoundID: evidence.ReadDigest(reader), Reading: roster.ReadReading(reader)}
	case KindBundle:
		return &BundleMessage{Bundle: roster.ReadBundle(reader)}
	case kindVote:
		vote := &VoteMessage{Subject: readSubject(reader)}
		reader.ReadInto(vote.Signature[:])
		return vote
	case kindCertificate:
		return &CertificateMessage{Subject: readSubject(reader), Votes: roster.ReadBundleVotes(reader)}
	case kindInventory:
		return &InventoryMessage{RoundIDs: readDigests(reader, "round id", maxInventoryLength)}
	case kindFetch:
		return &FetchMessage{RoundID: evidence.ReadDigest(reader)}
	case kindRound:
		return &RoundMessage{Round: roster.ReadRound(reader)}
	case kindPing:
		return new(readPing(reader))
	case kindPong:
		return &PongMessage{
			Ping: readPing(reader), NextPing: readPing(reader), CounterID: reader.ReadUint64(), Counter: evidence.ReadCounter(reader),
			HoldTime: evidence.ReadCounter(reader), Drift: readDrift(reader), HostDelay: evidence.ReadCounter(reader),
		}
	default:
		reader.Failf("kind is unknown, expected %d to %d", kindOpen, kindPong)
		return nil
	}
}

func readDigests(reader *codec.Reader, name string, maxCount int) []evidence.Digest {
	return codec.ReadList(reader, name, maxCount, func() evidence.Digest { return evidence.ReadDigest(reader) })
}

func readSubject(reader *codec.Reader) Subject {
	subject := Subject{Tag: evidence.Tag(reader.ReadUint8()), BundleDigest: evidence.ReadDigest(reader)}
	if subject.Tag != evidence.TagBundleEcho && subject.Tag != evidence.TagBundleReady {
		reader.Failf("vote tag is %d, expected %d or %d", subject.Tag, evidence.TagBundleEcho, evidence.TagBundleReady)
	}
	return subject
}

func readPing(reader *codec.Reader) PingMessage {
	return PingMessage{CounterID: reader.ReadUint64(), Counter: evidence.ReadCounter(reader)}
}

func readDrift(reader *codec.Reader) Drift {
	drift := Drift(reader.ReadUint32())
	if limit := NewDrift(MaxDriftPPM); drift > limit {
		reader.Failf("drift is %d parts per billion, limit is %d", drift, limit)
	}
	return drift
}
