package wal

import (
	"math"
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/codec"
	"github.com/hillcrest-clearing/quorate/internal/durable"
	"github.com/hillcrest-clearing/quorate/internal/offload"
)

// entryKey identifies a logged entry. A batch with its payload and one without are distinct.
type entryKey struct {
	digest     evidence.Digest
	hasPayload bool
}

func getEntryKey(entry evidence.Entry) entryKey {
	batch, isBatch := entry.(*evidence.Batch)
	return entryKey{digest: entry.GetHeader().Digest, hasPayload: isBatch && batch.Payload != nil}
}

// logEncoder encodes writes so that each certificate, and each entry until its delivery, appears once in a generation.
type logEncoder struct {
	// pool loads the stubs of the writes.
	pool *offload.Pool
	// knownEntries and knownCertificates are in the generation or in its snapshot.
	knownEntries      entrySet
	knownCertificates map[evidence.Digest]struct{}
	// entries and certificates are those that the frame under construction introduces.
	entries      []evidence.Entry
	certificates []*evidence.Certificate
}

// resetGeneration starts a generation whose snapshot is locks. It returns the approximate size of the snapshot.
func (e *logEncoder) resetGeneration(locks durable.Locks) (size int64) {
	const entrySize = 256
	e.knownEntries = entrySet{}
	clear(e.knownCertificates)
	e.collectObjects(&durable.Write{Locks: locks})
	for _, entry := range e.entries {
		size += entrySize
		if batch, isBatch := entry.(*evidence.Batch); isBatch && batch.Payload != nil {
			size += int64(batch.Size)
		}
	}
	for _, certificate := range e.certificates {
		size += int64(certificate.EstimateSize())
	}
	e.releaseObjects()
	return size
}

func (e *logEncoder) releaseObjects() {
	e.entries, e.certificates = slices.Delete(e.entries, 0, len(e.entries)), slices.Delete(e.certificates, 0, len(e.certificates))
}

func (e *logEncoder) collectEntry(entry evidence.Entry) {
	if e.knownEntries.InsertEntry(entry) {
		e.entries = append(e.entries, entry)
	}
}

func (e *logEncoder) collectCertificate(certificate *evidence.Certificate) {
	if certificate != nil && insertDigest(&e.knownCertificates, certificate.Digest) {
		e.certificates = append(e.certificates, certificate)
	}
}

func (e *logEncoder) collectLink(link *evidence.Link) {
	e.collectEntry(link.Ready)
	e.collectEntry(link.Subject)
	e.collectCertificate(link.Echo)
}

func (e *logEncoder) collectObjects(write *durable.Write) {
	for _, link := range write.Links {
		e.collectLink(link)
	}
	for _, equivocation := range write.Equivocations {
		e.collectEntry(equivocation.First)
		e.collectEntry(equivocation.Second)
	}
	for _, deliveries := range [...][]evidence.Delivery{write.Deliveries, write.Certified} {
		for _, delivery := range deliveries {
			e.collectLink(delivery.Link)
			e.collectCertificate(delivery.Certificate)
		}
	}
}

// takeNewStubs returns the stubs of writes that the generation lacks. They count as known, so the caller must pass them to a frame.
func (e *logEncoder) takeNewStubs(writes []durable.Write) (entries []evidence.Entry, certificates []*evidence.Certificate) {
	for index := range writes {
		for _, deliveries := range [...][]evidence.Delivery{writes[index].Deliveries, writes[index].Certified} {
			for _, delivery := range deliveries {
				if offload.IsStubEntry(delivery.Subject) {
					e.collectEntry(delivery.Subject)
				}
				for _, certificate := range [...]*evidence.Certificate{delivery.Echo, delivery.Certificate} {
					if offload.IsStubCertificate(certificate) {
						e.collectCertificate(certificate)
					}
				}
			}
		}
	}
	defer e.releaseObjects()
	return append(entries, e.entries...), append(certificates, e.certificates...)
}

// appendWrites appends these lists, each with a u32 count:
//
//	new entries | new certificates | writes
//	write:    flags u8 | echo locks, if not flagged | ready locks | equivocations | deliveries | certified, if flagged
//	entry:    digest [32] | has payload u8
//	link:     ready entry's digest [32] | subject has payload u8
//	lock:     0 u8 | link
//	delivery: link | has certificate u8 | certificate digest [32], if any
//
// Only data directories 3 to 5 have these:
//
//	echo locks:     a list of opening entries | a list of batches
//	offloaded lock: 1 u8 | ready entry | subject entry | file number u64 | offset u64
func (e *logEncoder) appendWrites(buffer []byte, writes []durable.Write) (_ []byte, err error) {
	for index := range writes {
		e.collectObjects(&writes[index])
	}
	for index := range writes {
		e.knownEntries.deleteDelivered(writes[index].Deliveries)
	}
	defer e.releaseObjects()
	for index, entry := range e.entries {
		if e.entries[index], err = e.pool.LoadEntry(entry); err != nil {
			return nil, err
		}
	}
	for index, certificate := range e.certificates {
		if e.certificates[index], err = e.pool.LoadCertificate(certificate); err != nil {
			return nil, err
		}
	}
	buffer = codec.AppendList(buffer, e.entries, evidence.AppendEntry)
	buffer = codec.AppendList(buffer, e.certificates, evidence.AppendCertificate)
	return codec.AppendList(buffer, writes, appendWrite), nil
}

// The flags of a write.
const (
	flagSnapshot byte = 1 << iota
	flagCertified
	flagNoEchoLocks
)

func appendWrite(buffer []byte, write durable.Write) []byte {
	flags := flagCertified | flagNoEchoLocks
	if write.IsSnapshot {
		flags |= flagSnapshot
	}
	buffer = codec.AppendList(append(buffer, flags), write.Links, func(buffer []byte, link *evidence.Link) []byte {
		return appendLinkKey(codec.AppendBool(buffer, false), link)
	})
	buffer = codec.AppendList(buffer, write.Equivocations, func(buffer []byte, equivocation evidence.Equivocation) []byte {
		return appendEntryKey(appendEntryKey(buffer, equivocation.First), equivocation.Second)
	})
	return codec.AppendList(codec.AppendList(buffer, write.Deliveries, appendDeliveryKey), write.Certified, appendDeliveryKey)
}

func appendDeliveryKey(buffer []byte, delivery evidence.Delivery) []byte {
	buffer = codec.AppendBool(appendLinkKey(buffer, delivery.Link), delivery.Certificate != nil)
	if delivery.Certificate == nil {
		return buffer
	}
	return evidence.AppendDigest(buffer, delivery.Certificate.Digest)
}

func appendEntryKey(buffer []byte, entry evidence.Entry) []byte {
	key := getEntryKey(entry)
	return codec.AppendBool(evidence.AppendDigest(buffer, key.digest), key.hasPayload)
}

func appendLinkKey(buffer []byte, link *evidence.Link) []byte {
	return codec.AppendBool(evidence.AppendDigest(buffer, link.Ready.Digest), getEntryKey(link.Subject).hasPayload)
}

// Decoder reads the encoding of logEncoder. It omits each item that refers to
// an unknown object, which happens only after a damaged frame.
type Decoder struct {
	roster       *evidence.Roster
	entries      map[entryKey]evidence.Entry
	certificates map[evidence.Digest]*evidence.Certificate
	// locations has the last location of each offloaded lock, for which ParseWrites returns a link with only its ready entry.
	locations map[evidence.Digest]LinkLocation
	// pool takes the objects once remainingBytes is negative.
	pool           *offload.Pool
	remainingBytes int64
}

// SetOffloadPool makes d return stubs of pool for the objects that follow the first maxResidentBytes of its input.
func (d *Decoder) SetOffloadPool(pool *offload.Pool, maxResidentBytes int64) {
	d.pool, d.remainingBytes = pool, maxResidentBytes
}

// NewDecoder returns a decoder for the frames of one snapshot and the generations after it.
func NewDecoder(roster *evidence.Roster) *Decoder {
	return &Decoder{
		roster:       roster,
		entries:      map[entryKey]evidence.Entry{},
		certificates: map[evidence.Digest]*evidence.Certificate{},
		locations:    map[evidence.Digest]LinkLocation{},
	}
}

// readResolved reads a list and drops its zero elements.
func readResolved[T comparable](reader *codec.Reader, readElement func() T) []T {
	var zero T
	return slices.DeleteFunc(codec.ReadList(reader, "item", math.MaxInt32, readElement), func(element T) bool { return element == zero })
}

// ParseWrites reads the Writes of a Frame.
func (d *Decoder) ParseWrites(data []byte) ([]durable.Write, error) {
	reader := codec.NewReader(data)
	var pool *offload.Pool
	if d.remainingBytes -= int64(len(data)); d.remainingBytes < 0 {
		pool = d.pool
	}
	for _, entry := range readResolved(reader, func() evidence.Entry { return d.roster.ReadEntry(reader) }) {
		d.entries[getEntryKey(entry)] = pool.OffloadEntry(entry)
	}
	for _, certificate := range readResolved(reader, func() *evidence.Certificate { return d.roster.ReadCertificate(reader) }) {
		d.certificates[certificate.Digest] = pool.OffloadCertificate(certificate)
	}
	writes := codec.ReadList(reader, "write", math.MaxInt32, func() durable.Write { return d.readWrite(reader) })
	return writes, reader.Finish()
}

func (d *Decoder) readWrite(reader *codec.Reader) durable.Write {
	flags := reader.ReadUint8()
	write := durable.Write{IsSnapshot: flags&flagSnapshot != 0}
	if flags&flagNoEchoLocks == 0 {
		for range 2 { // A three-phase epoch takes no more votes, so nothing needs its promises and echo locks.
			codec.ReadList(reader, "echo lock", math.MaxInt32, func() evidence.Entry { return d.readEntryKey(reader) })
		}
	}
	write.Links = readResolved(reader, func() *evidence.Link { return d.readLock(reader) })
	write.Equivocations = readResolved(reader, func() evidence.Equivocation {
		first, second := d.readEntryKey(reader), d.readEntryKey(reader)
		if first == nil || second == nil {
			return evidence.Equivocation{}
		}
		return evidence.Equivocation{First: first, Second: second}
	})
	write.Deliveries = d.readDeliveries(reader)
	if flags&flagCertified != 0 {
		write.Certified = d.readDeliveries(reader)
	}
	return write
}

func (d *Decoder) readDeliveries(reader *codec.Reader) []evidence.Delivery {
	return readResolved(reader, func() evidence.Delivery {
		delivery := evidence.Delivery{Link: d.readLink(reader)}
		if reader.ReadBool() {
			delivery.Certificate = d.certificates[evidence.ReadDigest(reader)]
		}
		if delivery.Link == nil {
			return evidence.Delivery{}
		}
		return delivery
	})
}

func (d *Decoder) readEntryKey(reader *codec.Reader) evidence.Entry {
	return d.entries[entryKey{digest: evidence.ReadDigest(reader), hasPayload: reader.ReadBool()}]
}

func (d *Decoder) readLock(reader *codec.Reader) *evidence.Link {
	if isOffloaded := reader.ReadBool(); !isOffloaded {
		return d.readLink(reader)
	}
	ready, isReady := d.readEntryKey(reader).(*evidence.Ready)
	d.readEntryKey(reader)
	location := LinkLocation{FileNumber: reader.ReadUint64(), Offset: int64(reader.ReadUint64())}
	if !isReady {
		return nil
	}
	d.locations[ready.Digest] = location
	return &evidence.Link{Ready: ready}
}

func (d *Decoder) readLink(reader *codec.Reader) *evidence.Link {
	ready, isReady := d.entries[entryKey{digest: evidence.ReadDigest(reader)}].(*evidence.Ready)
	hasPayload := reader.ReadBool()
	if !isReady {
		return nil
	}
	subject, echo := d.entries[entryKey{digest: ready.Subject, hasPayload: hasPayload}], d.certificates[ready.Certificate]
	if subject == nil || echo == nil && ready.IsSigned() {
		return nil
	}
	var link *evidence.Link
	loadedEcho, err := d.pool.LoadCertificate(echo)
	if err == nil {
		link, err = d.roster.NewLink(ready, subject, loadedEcho)
	}
	if err != nil {
		reader.Failf("link at height %d of sender %d: %w", ready.Height, ready.Sender, err)
		return nil
	}
	link.Echo = echo
	return link
}

// GetLocation returns the last location that the frames gave the offloaded lock whose ready entry has digest.
func (d *Decoder) GetLocation(digest evidence.Digest) LinkLocation { return d.locations[digest] }

// EncodeWrites returns the Writes of a first frame with writes, which have no stubs.
func EncodeWrites(writes ...durable.Write) []byte {
	encoded, _ := new(logEncoder).appendWrites(nil, writes) // Only the load of a stub can fail.
	return encoded
}
