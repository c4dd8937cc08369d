package store

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/framing"
)

// maxSharedCount bounds the records that an archiveEncoder remembers, and with
// that the number of links that one damaged record can affect.
const maxSharedCount = 4096

// archiveEncoder appends links, which share recent certificates and digests.
type archiveEncoder struct {
	file *appendFile
	seed framing.Seed
	// shared locates recent certificates and opening digests.
	shared map[evidence.Digest]reference
}

func (a *archive) newEncoder() *archiveEncoder {
	return &archiveEncoder{
		file: a.records, seed: a.seed.DeriveSeed(archiveDomain), shared: map[evidence.Digest]reference{},
	}
}

// appendLink appends delivery and the records that it refers to. It returns the link's record and offset.
func (e *archiveEncoder) appendLink(kind recordKind, ordinal uint64, delivery evidence.Delivery) (*linkRecord, int64) {
	if len(e.shared) >= maxSharedCount {
		clear(e.shared)
	}
	ready, record := delivery.Ready, newLinkRecord(ordinal, delivery)
	record.opening = e.shareDigest(ready.Opening)
	if !record.isTwoPhase {
		record.echo = e.shareCertificate(delivery.Echo)
		record.predecessor = e.locatePredecessor(delivery.Link, record.echo)
	}
	if delivery.Certificate != nil {
		record.certificate = e.shareCertificate(delivery.Certificate)
	}
	return record, e.file.appendFrame(e.seed, func(buffer []byte, offset int64) []byte {
		return appendLinkRecord(buffer, kind, record, offset)
	})
}

// locatePredecessor returns a reference to the predecessor's digest of a three-phase link, whose echo certificate is at echo.
func (e *archiveEncoder) locatePredecessor(link *evidence.Link, echo reference) reference {
	// A busy sender's batch shares a block with its previous ready entry.
	if index := slices.Index(link.Echo.Entries, link.Ready.Predecessor); index >= 0 {
		return reference{end: echo.end, index: uint64(index)}
	}
	return e.appendDigest(link.Ready.Predecessor)
}

// newLinkRecord returns the record of delivery without its references.
func newLinkRecord(ordinal uint64, delivery evidence.Delivery) *linkRecord {
	ready := delivery.Ready
	record := &linkRecord{
		ordinal: ordinal, sender: ready.Sender, incarnation: ready.Incarnation, height: ready.Height, stamp: delivery.Stamp,
		readySignature: ready.Signature, subjectSignature: delivery.Subject.GetHeader().Signature,
		isTwoPhase: !ready.IsSigned(), predecessorDigest: ready.Predecessor,
	}
	if batch := delivery.GetBatch(); batch != nil {
		record.firstSequence, record.count, record.content = batch.FirstSequence, uint64(batch.Count), batch.Payload
		record.notAfter = batch.NotAfter
	} else {
		opening := delivery.GetOpening()
		record.firstSequence, record.content = opening.Predecessor.LastSequence+1, opening.Nonce[:]
	}
	return record
}

func (e *archiveEncoder) shareCertificate(certificate *evidence.Certificate) reference {
	return e.shareRecord(certificate.Digest, func() reference {
		return e.appendShared(func(buffer []byte, _ int64) []byte { return appendCertificateRecord(buffer, certificate) })
	})
}

func (e *archiveEncoder) shareDigest(digest evidence.Digest) reference {
	return e.shareRecord(digest, func() reference { return e.appendDigest(digest) })
}

func (e *archiveEncoder) shareRecord(digest evidence.Digest, appendRecord func() reference) reference {
	located, exists := e.shared[digest]
	if !exists {
		located = appendRecord()
		e.shared[digest] = located
	}
	return located
}

func (e *archiveEncoder) appendDigest(digest evidence.Digest) reference {
	return e.appendShared(func(buffer []byte, _ int64) []byte {
		return evidence.AppendDigest(append(buffer, byte(recordDigest)), digest)
	})
}

func (e *archiveEncoder) appendShared(appendBody func(buffer []byte, offset int64) []byte) reference {
	return reference{end: e.file.appendFrame(e.seed, appendBody) + 1}
}
