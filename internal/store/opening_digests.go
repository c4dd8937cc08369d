package store

import (
	"sort"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// Thousands of links can share the record of their opening entry's digest. All links of an incarnation have that digest,
// so damage to the record need not make them unreadable.

// readSharedOrOpening is readShared for a reference of record. It derives the digest of an unreadable record.opening if it can.
func (a *archive) readSharedOrOpening(record *linkRecord, located reference, cache *readCache) (sharedRecord, error) {
	shared, err := a.readShared(located, cache)
	if err != nil && located == record.opening {
		if digest, isFound := a.deriveOpeningDigest(record); isFound {
			shared, err = sharedRecord{digests: []evidence.Digest{digest}}, nil
			cache.shared[located.end-1] = shared
		}
	}
	return shared, err
}

// deriveOpeningDigest takes the digest from the head, or from the links at either end of those that have the reference of record.
func (a *archive) deriveOpeningDigest(record *linkRecord) (_ evidence.Digest, isFound bool) {
	head, cache := a.getHead(record.sender), a.newReadCache()
	if head.Incarnation == record.incarnation {
		return head.Opening, true
	}
	readRecord := func(height uint64) *linkRecord {
		if height <= a.progress.base.getLength(record.sender).Height || height > head.Height {
			return nil
		}
		found, err := a.findRowByHeight(record.sender, height)
		if err != nil || a.isRemoved(found.ordinal) {
			return nil
		}
		other, _ := a.readStoredRecord(new([]byte), a.records, found) // It reports its own damage.
		return other
	}
	hasOtherReference := func(height uint64) bool {
		other := readRecord(height)
		return other == nil || other.opening != record.opening
	}
	lowest := record.height - uint64(sort.Search(int(record.height), func(distance int) bool {
		return hasOtherReference(record.height - uint64(distance) - 1)
	}))
	above := record.height + uint64(sort.Search(int(head.Height-record.height)+1, func(distance int) bool {
		return hasOtherReference(record.height + uint64(distance))
	}))
	for _, height := range []uint64{lowest, lowest - 1, above} {
		if other := readRecord(height); other == nil || other.incarnation != record.incarnation {
			continue
		} else if shared, err := a.readShared(other.opening, cache); err == nil && len(shared.digests) == 1 {
			return shared.digests[0], true
		} else if digest, err := a.computeOpeningDigest(other, cache); other.count == 0 && err == nil {
			return digest, true
		}
	}
	return evidence.Digest{}, false
}

// computeOpeningDigest returns the digest of the subject of record, if that is an opening entry.
func (a *archive) computeOpeningDigest(record *linkRecord, cache *readCache) (evidence.Digest, error) {
	ready := &evidence.Ready{Predecessor: record.predecessorDigest}
	if !record.isTwoPhase {
		shared, err := a.readShared(record.predecessor, cache)
		if err != nil || record.predecessor.index >= uint64(len(shared.digests)) {
			return evidence.Digest{}, ErrDamaged
		}
		ready.Predecessor = shared.digests[record.predecessor.index]
	}
	subject, err := restoreSubject(a.roster, record, ready)
	if err != nil {
		return evidence.Digest{}, err
	}
	return subject.GetHeader().Digest, nil
}
