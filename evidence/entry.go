package evidence

import (
	"bytes"
	"crypto/sha256"
	"fmt"

	"github.com/hillcrest-clearing/quorate/internal/codec"
)

// MaxSequence bounds sequences, heights and incarnations. Every value is exact as a JSON number.
const MaxSequence = 1<<53 - 1

// Entry is a statement that a sender signs and that voters vote on: an *Opening,
// a *Batch or a *Ready. Entries are immutable once signed or read.
type Entry interface {
	GetHeader() *Header
	getTag() Tag
}

// Header holds the fields that all entries have.
type Header struct {
	Sender int
	// Incarnation is the number of the opening entry that the entry belongs to. Incarnation >= 1.
	Incarnation uint64
	Signature   Signature
	// Digest is SHA-256(signed message | signature). It is derived and not encoded.
	Digest Digest
}

// GetHeader returns h.
func (h *Header) GetHeader() *Header { return h }

// Position identifies a ready entry in a sender's chain. The zero value is the empty chain.
type Position struct {
	// Height is the number of ready entries up to and including this one.
	Height uint64
	// LastSequence is the number of bulletins up to and including this entry.
	LastSequence uint64
	// Digest is the ready entry's digest.
	Digest Digest
}

// Opening starts an incarnation of a sender. Echoing it is a promise to vote in no lower one.
type Opening struct {
	Header
	Nonce Digest
	// Predecessor is the ready entry that the sender's chain continues from.
	Predecessor Position
}

// Batch assigns consecutive sequences to the bulletins of a payload.
type Batch struct {
	Header
	// Opening is the digest of the incarnation's opening entry.
	Opening       Digest
	FirstSequence uint64
	PayloadSummary
	// NotAfter is 0, or bounds the end of the stamp of each link of the batch. It is 0 in a three-phase epoch.
	NotAfter Time
	// Payload is covered by PayloadSummary. It is nil where only the signed fields are known.
	Payload []byte
}

// Ready is the header of a link: it appends a batch or an opening entry to the sender's chain, and fixes its stamp.
// In a two-phase epoch it has a Time, and neither a Certificate nor a Signature. In a three-phase epoch it is the reverse.
type Ready struct {
	Header
	// Opening is the digest of the incarnation's opening entry.
	Opening Digest
	// Height is the predecessor's height plus 1.
	Height uint64
	// Predecessor is the digest of the previous ready entry, or zero at height 1.
	Predecessor Digest
	// Subject is the digest of the batch or opening entry.
	Subject Digest
	// Certificate is the digest of the subject's echo certificate.
	Certificate Digest
	// Time is the round of the block that has proposed the link, and the start of its stamp.
	Time Time
}

// IsSigned reports whether r belongs to a three-phase epoch.
func (r *Ready) IsSigned() bool { return r.Time == 0 }

// hasSignature is false only for the link header of a two-phase epoch.
func hasSignature(entry Entry) bool { return entry.getTag() != TagLink }

func (*Opening) getTag() Tag { return TagOpening }

func (b *Batch) getTag() Tag {
	if b.NotAfter != 0 {
		return TagTimedBatch
	}
	return TagBatch
}

func (r *Ready) getTag() Tag {
	if r.IsSigned() {
		return TagReady
	}
	return TagLink
}

// nonce [32] | predecessor: height u64 | last sequence u64 | digest [32]
func (o *Opening) appendFields(buffer []byte) []byte {
	buffer = codec.AppendUint64(AppendDigest(buffer, o.Nonce), o.Predecessor.Height)
	return AppendDigest(codec.AppendUint64(buffer, o.Predecessor.LastSequence), o.Predecessor.Digest)
}

func readOpening(reader *codec.Reader, header Header) *Opening {
	return &Opening{Header: header, Nonce: ReadDigest(reader), Predecessor: Position{
		Height: readCounter(reader, "height", 0), LastSequence: readCounter(reader, "last sequence", 0), Digest: ReadDigest(reader),
	}}
}

// opening [32] | first sequence u64 | count u32 | size u32 | min accepted i64 | root [32] | with TagTimedBatch: not after i64
func (b *Batch) appendFields(buffer []byte) []byte {
	buffer = codec.AppendUint64(AppendDigest(buffer, b.Opening), b.FirstSequence)
	buffer = codec.AppendUint32(codec.AppendUint32(buffer, b.Count), b.Size)
	buffer = AppendDigest(codec.AppendUint64(buffer, uint64(b.MinAccepted)), b.Root)
	if b.NotAfter != 0 {
		buffer = codec.AppendUint64(buffer, uint64(b.NotAfter))
	}
	return buffer
}

func readBatch(reader *codec.Reader, header Header, tag Tag) *Batch {
	batch := &Batch{
		Header: header, Opening: ReadDigest(reader), FirstSequence: readCounter(reader, "first sequence", 1),
		PayloadSummary: PayloadSummary{
			Count: reader.ReadUint32(), Size: reader.ReadUint32(), MinAccepted: Time(reader.ReadUint64()), Root: ReadDigest(reader),
		},
	}
	if tag == TagTimedBatch {
		batch.NotAfter = readPositiveTime(reader, "not_after")
	}
	if batch.Count == 0 || batch.Count > batch.Size || batch.Size > MaxPayloadSize {
		reader.Failf("batch has count %d and size %d, expected 1 <= count <= size <= %d", batch.Count, batch.Size, MaxPayloadSize)
	}
	return batch
}

// opening [32] | height u64 | predecessor [32] | subject [32] | with TagReady: certificate [32], with TagLink: time i64
func (r *Ready) appendFields(buffer []byte) []byte {
	buffer = AppendDigest(codec.AppendUint64(AppendDigest(buffer, r.Opening), r.Height), r.Predecessor)
	if buffer = AppendDigest(buffer, r.Subject); r.IsSigned() {
		return AppendDigest(buffer, r.Certificate)
	}
	return codec.AppendUint64(buffer, uint64(r.Time))
}

func readReady(reader *codec.Reader, header Header, tag Tag) *Ready {
	ready := &Ready{
		Header: header, Opening: ReadDigest(reader), Height: readCounter(reader, "height", 1),
		Predecessor: ReadDigest(reader), Subject: ReadDigest(reader),
	}
	if tag == TagLink {
		ready.Time = readPositiveTime(reader, "link time")
	} else {
		ready.Certificate = ReadDigest(reader)
	}
	return ready
}

func readPositiveTime(reader *codec.Reader, name string) Time {
	value := Time(reader.ReadUint64())
	if value <= 0 {
		reader.Failf("%s is %s, expected a time after 1970", name, value)
	}
	return value
}

func readCounter(reader *codec.Reader, name string, minimum uint64) uint64 {
	value := reader.ReadUint64()
	if value < minimum || value > MaxSequence {
		reader.Failf("%s is %d, expected %d to %d", name, value, minimum, uint64(MaxSequence))
	}
	return value
}

// GetLastSequence returns the sequence of the batch's last bulletin.
func (b *Batch) GetLastSequence() uint64 { return b.FirstSequence + uint64(b.Count) - 1 }

// Overlaps reports whether b and other share a sequence.
func (b *Batch) Overlaps(other *Batch) bool {
	return b.FirstSequence <= other.GetLastSequence() && other.FirstSequence <= b.GetLastSequence()
}

// StripPayload returns a copy of b that has only the signed fields.
func (b *Batch) StripPayload() *Batch {
	stripped := *b
	stripped.Payload = nil
	return &stripped
}

// CheckPayload verifies that b.Payload is valid and is the one that b signs.
func (b *Batch) CheckPayload() error {
	summary, err := SummarizePayload(b.Payload)
	if err == nil && summary != b.PayloadSummary {
		return fmt.Errorf("payload summary is %+v, batch signs %+v", summary, b.PayloadSummary)
	}
	return err
}

// appendEntryBody appends: sender u16 | incarnation u64 | fields.
func appendEntryBody(buffer []byte, entry Entry) []byte {
	header := entry.GetHeader()
	buffer = codec.AppendUint64(AppendMember(buffer, header.Sender), header.Incarnation)
	// A call through the interface would move every caller's buffer to the heap.
	switch entry := entry.(type) {
	case *Opening:
		return entry.appendFields(buffer)
	case *Batch:
		return entry.appendFields(buffer)
	default:
		return entry.(*Ready).appendFields(buffer)
	}
}

// maxEntryMessageSize is at least the size of the signed bytes of any entry.
const maxEntryMessageSize = 192

// appendEntryMessage appends the signed bytes: prefix | body.
func (r *Roster) appendEntryMessage(buffer []byte, entry Entry) []byte {
	return appendEntryBody(r.AppendPrefix(buffer, entry.getTag()), entry)
}

// SignEntry sets the Signature and Digest of entry.
func (r *Roster) SignEntry(entry Entry, signer Signer) {
	header := entry.GetHeader()
	header.Signature = signer.Sign(r.BuildEntryCheck(entry).Message)
	header.Digest = r.ComputeEntryDigest(entry)
}

// ComputeEntryDigest returns the digest of entry's fields and signature.
func (r *Roster) ComputeEntryDigest(entry Entry) Digest {
	var storage [maxEntryMessageSize + len(Signature{})]byte
	return sha256.Sum256(appendSignature(r.appendEntryMessage(storage[:0], entry), entry))
}

func appendSignature(buffer []byte, entry Entry) []byte {
	if !hasSignature(entry) {
		return buffer
	}
	return append(buffer, entry.GetHeader().Signature[:]...)
}

// BuildEntryCheck returns the check of the sender's signature on entry. It fails for an unsigned link header.
func (r *Roster) BuildEntryCheck(entry Entry) SignatureCheck {
	header, message := entry.GetHeader(), r.appendEntryMessage(make([]byte, 0, maxEntryMessageSize), entry)
	return SignatureCheck{Member: header.Sender, Message: message, Signature: header.Signature}
}

// AppendEntry appends:
//
//	tag u8 | sender u16 | incarnation u64 | fields | except with TagLink: signature [64]
//	for a batch: payload bytes32, empty if absent
func AppendEntry(buffer []byte, entry Entry) []byte {
	buffer = appendSignature(appendEntryBody(append(buffer, byte(entry.getTag())), entry), entry)
	if batch, isBatch := entry.(*Batch); isBatch {
		buffer = codec.AppendBytes32(buffer, batch.Payload)
	}
	return buffer
}

// ReadEntry reads the encoding of AppendEntry and computes the digest. It verifies
// neither signature nor payload. The result is not nil and does not alias the input.
func (r *Roster) ReadEntry(reader *Reader) Entry {
	tag := Tag(reader.ReadUint8())
	header := Header{Sender: r.ReadMember(reader), Incarnation: readCounter(reader, "incarnation", 1)}
	var entry Entry
	switch {
	case tag == TagOpening:
		entry = readOpening(reader, header)
	case tag == TagBatch, tag == TagTimedBatch && r.IsTwoPhase():
		entry = readBatch(reader, header, tag)
	case tag == TagReady && !r.IsTwoPhase(), tag == TagLink && r.IsTwoPhase():
		entry = readReady(reader, header, tag)
	default:
		reader.Failf("entry tag is %d, expected that of an opening entry, a batch or a link header of epoch %d", tag, r.Epoch)
		return &Opening{}
	}
	if hasSignature(entry) {
		reader.ReadInto(entry.GetHeader().Signature[:])
	}
	entry.GetHeader().Digest = r.ComputeEntryDigest(entry)
	if batch, isBatch := entry.(*Batch); isBatch {
		if payload := reader.ReadBytes32(); len(payload) == int(batch.Size) {
			batch.Payload = bytes.Clone(payload)
		} else if len(payload) > 0 {
			reader.Failf("payload has %d bytes, batch signs %d", len(payload), batch.Size)
		}
	}
	return entry
}

// ReadEntryOf reads an entry that must have type T. It returns nil on a type mismatch.
func ReadEntryOf[T Entry](roster *Roster, reader *Reader) T {
	entry := roster.ReadEntry(reader)
	typed, matches := entry.(T)
	if !matches {
		reader.Failf("entry has type %T, expected %T", entry, typed)
	}
	return typed
}
