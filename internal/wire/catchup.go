package wire

import (
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
)

const (
	// SkipSender in Fetch.Heights asks for no link of that sender.
	SkipSender = math.MaxUint64
	// MaxSupplyLinkCount bounds the links of one message.
	MaxSupplyLinkCount = 1 << 14
	// MaxSupplyBytes keeps the reply to a Fetch within the size that the transport handles without waiting.
	MaxSupplyBytes = 1 << 20
	// MaxSizeShift bounds Fetch.SizeShift.
	MaxSizeShift = 5
)

// Heads claims the height up to which the member has delivered each sender's chain.
type Heads struct {
	Heights []uint64
	// If SentAt > 0, it is at most the true time of the claim, and CertifiedCounts has each
	// sender's number of locks above Heights. The message then also serves as a Progress.
	SentAt          evidence.Time
	CertifiedCounts []uint64
}

// GetKind returns KindHeads.
func (*Heads) GetKind() Kind { return KindHeads }

// member count u32 | heights uvarint | sent at i64 | if that is positive: member count u32 | certified counts uvarint
func (m *Heads) appendFields(buffer []byte) []byte {
	buffer = codec.AppendUint64(codec.AppendList(buffer, m.Heights, codec.AppendUvarint), uint64(m.SentAt))
	if m.SentAt > 0 {
		buffer = codec.AppendList(buffer, m.CertifiedCounts, codec.AppendUvarint)
	}
	return buffer
}

func (m *Heads) readFields(roster *evidence.Roster, _ int, reader *codec.Reader) {
	m.Heights = readPerMember(roster, reader, reader.ReadUvarint)
	if m.SentAt = evidence.Time(reader.ReadUint64()); m.SentAt > 0 {
		m.CertifiedCounts = readPerMember(roster, reader, reader.ReadUvarint)
	}
}

// ProgressRequest asks for the receiver's Progress.
type ProgressRequest struct {
	Nonce uint64
	// IsSurvey asks for the confirmed heights instead, which a member also states before its rejoin.
	IsSurvey bool
	// LockedBy limits the reply to the links that the receiver had locked by this time, and still holds.
	LockedBy evidence.Time
}

// GetKind returns KindProgressRequest.
func (*ProgressRequest) GetKind() Kind { return KindProgressRequest }

// nonce u64 | is survey u8 | locked by i64
func (m *ProgressRequest) appendFields(buffer []byte) []byte {
	return codec.AppendUint64(codec.AppendBool(codec.AppendUint64(buffer, m.Nonce), m.IsSurvey), uint64(m.LockedBy))
}

func (m *ProgressRequest) readFields(_ *evidence.Roster, _ int, reader *codec.Reader) {
	m.Nonce, m.IsSurvey, m.LockedBy = reader.ReadUint64(), reader.ReadBool(), evidence.Time(reader.ReadUint64())
}

// Progress claims the height up to which the member has locked or delivered each sender's chain, as a request asks.
type Progress struct {
	// Nonce is that of the ProgressRequest.
	Nonce   uint64
	Heights []uint64
}

// GetKind returns KindProgress.
func (*Progress) GetKind() Kind { return KindProgress }

// nonce u64 | member count u32 | heights uvarint
func (m *Progress) appendFields(buffer []byte) []byte {
	return codec.AppendList(codec.AppendUint64(buffer, m.Nonce), m.Heights, codec.AppendUvarint)
}

func (m *Progress) readFields(roster *evidence.Roster, _ int, reader *codec.Reader) {
	m.Nonce = reader.ReadUint64()
	m.Heights = readPerMember(roster, reader, reader.ReadUvarint)
}

// Purpose says why links are requested or supplied.
type Purpose uint8

// The purposes. A reply has the purpose of its Fetch.
const (
	// PurposePush marks a Supply that no Fetch asked for.
	PurposePush Purpose = iota
	// PurposeCatchUp asks for one reply.
	PurposeCatchUp
	// PurposeFollow asks for one reply, once the receiver has delivered a link above the heights.
	PurposeFollow
)

func readPurpose(reader *codec.Reader, minimum Purpose) Purpose {
	purpose := Purpose(reader.ReadUint8())
	if purpose < minimum || purpose > PurposeFollow {
		reader.Failf("purpose is %d, expected %d to %d", purpose, minimum, PurposeFollow)
	}
	return purpose
}

// Fetch asks for the delivered links above Heights or, if there are none, for the locked ones.
type Fetch struct {
	Purpose Purpose
	// SizeShift limits the reply to MaxSupplyBytes >> SizeShift, or to its first certified chain if that is longer.
	SizeShift uint8
	Heights   []uint64
}

// GetKind returns KindFetch.
func (*Fetch) GetKind() Kind { return KindFetch }

// purpose u8 | size shift u8 | member count u32 | heights uvarint
func (m *Fetch) appendFields(buffer []byte) []byte {
	return codec.AppendList(append(buffer, byte(m.Purpose), m.SizeShift), m.Heights, codec.AppendUvarint)
}

func (m *Fetch) readFields(roster *evidence.Roster, _ int, reader *codec.Reader) {
	m.Purpose = readPurpose(reader, PurposeCatchUp)
	if m.SizeShift = reader.ReadUint8(); m.SizeShift > MaxSizeShift {
		reader.Failf("size shift is %d, expected at most %d", m.SizeShift, MaxSizeShift)
	}
	m.Heights = readPerMember(roster, reader, reader.ReadUvarint)
}

// Supply carries links with their payloads. The links of each sender form one chain, ancestors first.
// Each chain ends with a certificate, which covers all of its links.
type Supply struct {
	Purpose Purpose
	// HasMore is true if the size limit of a reply cut it short.
	HasMore bool
	// Deliveries have only certificates that no conflicting link can have.
	Deliveries []evidence.Delivery
	// Locks are undelivered links. Only a voter may use them.
	Locks []evidence.Delivery
}

// GetKind returns KindSupply.
func (*Supply) GetKind() Kind { return KindSupply }

// IsPush reports whether data starts like an encoded Supply with PurposePush.
func IsPush(data []byte) bool {
	return len(data) > 1 && Kind(data[0]) == KindSupply && Purpose(data[1]) == PurposePush
}

// purpose u8 | has more u8 | deliveries | locks
func (m *Supply) appendFields(buffer []byte) []byte {
	buffer = evidence.AppendDeliveries(codec.AppendBool(append(buffer, byte(m.Purpose)), m.HasMore), m.Deliveries)
	return evidence.AppendDeliveries(buffer, m.Locks)
}

func (m *Supply) readFields(roster *evidence.Roster, _ int, reader *codec.Reader) {
	m.Purpose = readPurpose(reader, PurposePush)
	m.HasMore = reader.ReadBool()
	m.Deliveries = checkChains(reader, roster.ReadDeliveries(reader, MaxSupplyLinkCount))
	m.Locks = readLocks(roster, reader)
}

// DecodeLongSupply decodes the reply to a Fetch that has arrived in fragments. It may have more than MaxSupplyLinkCount links.
func DecodeLongSupply(roster *evidence.Roster, data []byte) (*Supply, error) {
	const minLinkSize = 128 // a signature and two digests
	reader := codec.NewReader(data)
	if kind := Kind(reader.ReadUint8()); kind != KindSupply {
		reader.Failf("kind is %d, expected %d", kind, KindSupply)
	}
	supply := &Supply{Purpose: readPurpose(reader, PurposeCatchUp), HasMore: reader.ReadBool()}
	supply.Deliveries = checkChains(reader, roster.ReadDeliveries(reader, len(data)/minLinkSize))
	supply.Locks = readLocks(roster, reader)
	return supply, reader.Finish()
}

func readLocks(roster *evidence.Roster, reader *codec.Reader) []evidence.Delivery {
	locks := checkChains(reader, roster.ReadLocks(reader, MaxSupplyLinkCount))
	if slices.ContainsFunc(locks, roster.IsConfirmed) {
		reader.Failf("lock has a confirmation certificate, expected it among the deliveries")
	}
	return locks
}

// checkChains requires that deliveries have payloads, and form one chain for each sender that ends with a certificate.
func checkChains(reader *codec.Reader, deliveries []evidence.Delivery) []evidence.Delivery {
	if reader.Err() != nil {
		return nil
	}
	tips := map[int]evidence.Delivery{}
	for _, delivery := range deliveries {
		requirePayload(reader, delivery.Subject)
		ready := delivery.Ready
		if tip, hasTip := tips[ready.Sender]; hasTip && !delivery.Extends(tip.GetHead()) {
			reader.Failf("link at height %d of member %d does not extend the previous link, at height %d",
				ready.Height, ready.Sender, tip.Ready.Height)
		}
		tips[ready.Sender] = delivery
	}
	for sender, tip := range tips {
		if tip.Certificate == nil {
			reader.Failf("last link of member %d, at height %d, has no certificate", sender, tip.Ready.Height)
		}
	}
	return deliveries
}
