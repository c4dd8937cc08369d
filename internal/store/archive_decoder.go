package store

import (
	"errors"
	"fmt"
	"io"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// readLinkRecord returns the record of row, or reports the link as damaged. records reads a.records.
// An unreadable link that is declared lost has a record without bulletins.
func (a *archive) readLinkRecord(records io.ReaderAt, row *row) (*linkRecord, error) {
	return a.readLinkRecordInto(new([]byte), records, row)
}

// readLinkRecordInto is readLinkRecord with a result that aliases buffer.
func (a *archive) readLinkRecordInto(buffer *[]byte, records io.ReaderAt, row *row) (*linkRecord, error) {
	record, err := a.readStoredRecord(buffer, records, row)
	if err != nil && errors.Is(err, errDeclaredLost) {
		return &linkRecord{ordinal: row.ordinal, sender: row.sender, height: row.height}, nil
	}
	return record, err
}

// readStoredRecord is readLinkRecordInto that fails for every unreadable link.
func (a *archive) readStoredRecord(buffer *[]byte, records io.ReaderAt, row *row) (*linkRecord, error) {
	switch {
	case row.ordinal < a.progress.base.linkCount:
		return readOlder(a, hasOrdinal(row.ordinal), func(older *archive) (*linkRecord, error) {
			return older.readStoredRecord(buffer, older.records, row)
		})
	case row.isLost():
		return nil, a.reportLostRow(row)
	case a.isRemoved(row.ordinal):
		delivery, _, err := a.readTrustedLink(row)
		if err != nil {
			return nil, err
		}
		return newLinkRecord(row.ordinal, delivery), nil
	}
	body, err := a.seed.DeriveSeed(archiveDomain).ReadFrameInto(buffer, records, row.offset, maxRecordSize)
	if err != nil {
		return nil, a.reportLinkDamage(row, err)
	}
	record, err := parseLinkRecord(a.roster, body, row.offset)
	if err == nil && (record.ordinal != row.ordinal || record.sender != row.sender || record.height != row.height) {
		err = fmt.Errorf("record at offset %d has ordinal %d, expected %d", row.offset, record.ordinal, row.ordinal)
	}
	if err != nil {
		return nil, a.reportLinkDamage(row, err)
	}
	return record, nil
}

// reportLostRow returns the error for a read of a lost row. A period file may have its link again, but
// sequences and cursors come from the row, which only a rebuild completes.
func (a *archive) reportLostRow(row *row) error {
	cause := errors.New("its row is lost")
	if !a.isRemoved(row.ordinal) || a.isDeclaredLost(row) {
		return a.reportLinkDamage(row, cause)
	}
	if _, _, err := a.readRemovedLink(row.ordinal, row); err != nil {
		return err
	}
	cause = fmt.Errorf("link at ordinal %d: %w", row.ordinal, cause)
	if a.damage.hasHoles() { // traceAncestry may need a damaged local link, and each rebuild delays its repair.
		return fmt.Errorf("%w: %w", ErrDamaged, cause)
	}
	return a.reportIndexDamage(cause)
}

// readCache belongs to one read of several deliveries.
type readCache struct {
	records readAhead
	// shared holds recently parsed records by offset, so that the deliveries share their certificates.
	shared map[int64]sharedRecord
	// older is the cache for the older store, or nil.
	older *readCache
	// segment is the last one read from a period file, and segmentCount the number of changes to it.
	segment      *periodfile.Segment
	segmentCount int
}

// countSegments returns how often the read has turned to another segment of a period file. c may be nil.
func (c *readCache) countSegments() int {
	if c == nil {
		return 0
	}
	return c.segmentCount + c.older.countSegments()
}

func (a *archive) newReadCache() *readCache {
	return &readCache{records: readAhead{file: a.records}, shared: map[int64]sharedRecord{}}
}

// readDelivery returns the delivery of row, or reports the link as damaged. It derives
// every digest anew and checks it against the certificates.
func (a *archive) readDelivery(row *row, cache *readCache) (evidence.Delivery, error) {
	if row.ordinal < a.progress.base.linkCount {
		return readOlder(a, hasOrdinal(row.ordinal), func(older *archive) (evidence.Delivery, error) {
			if cache.older == nil || cache.older.records.file != older.records {
				cache.older = older.newReadCache()
			}
			return older.readDelivery(row, cache.older)
		})
	} else if a.isRemoved(row.ordinal) && !row.isLost() {
		delivery, segment, err := a.readTrustedLink(row)
		if segment != cache.segment {
			cache.segment, cache.segmentCount = segment, cache.segmentCount+1
		}
		return delivery, err
	}
	record, err := a.readStoredRecord(new([]byte), &cache.records, row)
	if err != nil {
		return evidence.Delivery{}, err
	}
	delivery, err := restoreDelivery(a.roster, record, func(located reference) (sharedRecord, error) {
		return a.readSharedOrOpening(record, located, cache)
	})
	if err != nil {
		return evidence.Delivery{}, a.reportLinkDamage(row, err)
	}
	return delivery, nil
}

func (a *archive) readShared(located reference, cache *readCache) (sharedRecord, error) {
	const maxCachedCount = 512
	offset := located.end - 1
	if record, exists := cache.shared[offset]; exists {
		return record, nil
	}
	body, err := a.seed.DeriveSeed(archiveDomain).ReadFrame(&cache.records, offset, maxRecordSize)
	if err != nil {
		return sharedRecord{}, err
	}
	record, err := parseSharedRecord(a.roster, body)
	if err != nil {
		return sharedRecord{}, err
	}
	if len(cache.shared) >= maxCachedCount {
		clear(cache.shared)
	}
	cache.shared[offset] = record
	return record, nil
}

// restoreDelivery is the inverse of archiveEncoder.appendLink.
func restoreDelivery(
	roster *evidence.Roster, record *linkRecord, readShared func(reference) (sharedRecord, error),
) (evidence.Delivery, error) {
	var err error
	resolve := func(located reference) (evidence.Digest, *evidence.Certificate) {
		shared, readErr := readShared(located)
		if readErr == nil && located.index >= uint64(len(shared.digests)) {
			readErr = fmt.Errorf("digest index is %d, record has %d digests", located.index, len(shared.digests))
		}
		if err = errors.Join(err, readErr); err != nil {
			return evidence.Digest{}, nil
		}
		return shared.digests[located.index], shared.certificate
	}
	ready := &evidence.Ready{
		Header: evidence.Header{
			Sender: record.sender, Incarnation: record.incarnation, Signature: record.readySignature,
		},
		Height: record.height,
	}
	ready.Opening, _ = resolve(record.opening)
	var echo *evidence.Certificate
	if record.isTwoPhase {
		ready.Predecessor, ready.Time = record.predecessorDigest, record.stamp.Earliest
	} else {
		ready.Predecessor, _ = resolve(record.predecessor)
		if _, echo = resolve(record.echo); echo != nil {
			ready.Certificate = echo.Digest
		}
	}
	var delivery evidence.Delivery
	if record.certificate.end != 0 {
		_, delivery.Certificate = resolve(record.certificate)
	}
	if err != nil {
		return evidence.Delivery{}, err
	}
	subject, err := restoreSubject(roster, record, ready)
	if err != nil {
		return evidence.Delivery{}, err
	}
	ready.Subject = subject.GetHeader().Digest
	ready.Digest = roster.ComputeEntryDigest(ready)
	delivery.Link, err = roster.NewLink(ready, subject, echo)
	if err == nil && record.certificate.end != 0 && !roster.IsCertified(delivery) {
		return evidence.Delivery{}, fmt.Errorf("certificate does not prove the delivery of link %s", ready.Digest)
	}
	return delivery, err
}

func restoreSubject(roster *evidence.Roster, record *linkRecord, ready *evidence.Ready) (evidence.Entry, error) {
	header := evidence.Header{Sender: record.sender, Incarnation: record.incarnation, Signature: record.subjectSignature}
	var subject evidence.Entry
	if record.count == 0 {
		predecessor := evidence.Position{Height: record.height - 1, LastSequence: record.firstSequence - 1, Digest: ready.Predecessor}
		subject = &evidence.Opening{Header: header, Nonce: evidence.Digest(record.content), Predecessor: predecessor}
	} else {
		summary, err := evidence.SummarizePayload(record.content)
		if err != nil {
			return nil, err
		}
		subject = &evidence.Batch{
			Header: header, Opening: ready.Opening, FirstSequence: record.firstSequence, PayloadSummary: summary,
			NotAfter: record.notAfter, Payload: record.content,
		}
	}
	subject.GetHeader().Digest = roster.ComputeEntryDigest(subject)
	return subject, nil
}
