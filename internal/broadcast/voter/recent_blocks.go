package voter

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// maxRecordBytes bounds each list of records. Each record counts as at least minRecordBytes, which bounds their number.
	maxRecordBytes, minRecordBytes = 16 << 20, 64 << 10
	// maxInFlightCount bounds the blocks that a relay has in flight, and the certificates that are kept for one.
	maxInFlightCount = 5
	// linkHeaderSize approximates the size of a link without its payload.
	linkHeaderSize = 512
)

// blockRecord has what has arrived of one block.
type blockRecord struct {
	digest       evidence.Digest
	relay        int
	expiry       evidence.Time
	hasBlock     bool
	proposed     []*evidence.Link
	certificates []*evidence.Certificate
	size         int64
}

// recordList is in order of arrival.
type recordList struct {
	records []*blockRecord
	size    int64
	// dependents are the blocks that have had a missing dependency since the last updateSize.
	dependents []evidence.Digest
}

// recentBlocks holds the fresh links that await a certificate, and the certified ones whose ancestors a lagging member is still
// fetching. It is a cache: what it loses is fetched. The blocks of other members cannot evict those of
// the group's relays, and in each list a flood evicts its own relay's blocks.
type recentBlocks struct {
	ofGroupRelays, ofOthers recordList
}

func (b *recentBlocks) iterateRecords(yield func(*blockRecord) bool) {
	for _, list := range [...]*recordList{&b.ofGroupRelays, &b.ofOthers} {
		for _, record := range list.records {
			if !yield(record) {
				return
			}
		}
	}
}

// findOrAddRecord returns the record of the block with digest, and its list.
func (b *recentBlocks) findOrAddRecord(
	digest evidence.Digest, header *evidence.BlockHeader, isOfGroupRelay bool,
) (*blockRecord, *recordList) {
	for _, list := range [...]*recordList{&b.ofGroupRelays, &b.ofOthers} {
		for _, record := range slices.Backward(list.records) {
			if record.digest == digest {
				return record, list
			}
		}
	}
	list := &b.ofGroupRelays
	if !isOfGroupRelay {
		list = &b.ofOthers
	}
	record := &blockRecord{digest: digest, relay: header.Relay, expiry: header.Expiry}
	list.records = append(list.records, record)
	return record, list
}

func (b *recentBlocks) addBlock(block *wire.Block, isOfGroupRelay bool) *blockRecord {
	record, list := b.findOrAddRecord(block.Digest, &block.Header, isOfGroupRelay)
	record.hasBlock, record.proposed = true, block.Proposed
	list.updateSize(record)
	return record
}

func (b *recentBlocks) addCertificate(certificate *evidence.Certificate, isOfGroupRelay bool) (record *blockRecord, isNewest bool) {
	record, list := b.findOrAddRecord(certificate.BlockDigest, &certificate.BlockHeader, isOfGroupRelay)
	isNewest = list.records[len(list.records)-1] == record
	if len(record.certificates) == maxInFlightCount {
		record.certificates = slices.Delete(record.certificates, 0, 1)
	}
	record.certificates = append(record.certificates, certificate)
	list.updateSize(record)
	return record, isNewest
}

// removeSettled removes the records that no certificate will need. It stops at the first that awaits a missing part or an ancestor,
// since later certificates may confirm its links. A link that is locked or rejected holds no other record, or one
// faulty sender could keep the list full, and each replay would delay a vote.
func (b *recentBlocks) removeSettled(state *State, locked map[evidence.Digest]*evidence.Link) {
	for _, list := range [...]*recordList{&b.ofGroupRelays, &b.ofOthers} {
		for index := 0; index < len(list.records); {
			record := list.records[index]
			isExpired := record.expiry < state.member.Now.Time.Earliest
			hasPendingLink, lacksAncestor := record.findPendingLinks(state, locked)
			// A lagging member gets the certificates of expired blocks within the next few.
			isPartExpected := !isExpired || hasPendingLink && len(list.records)-index <= maxInFlightCount
			if lacksAncestor || isPartExpected && (!record.hasBlock || len(record.certificates) == 0) {
				break
			}
			if hasPendingLink && isPartExpected {
				index++
			} else {
				list.removeRecord(index)
			}
		}
	}
}

// findPendingLinks reports whether a link of r is above the delivered height, and whether such a link is certified and not locked.
func (r *blockRecord) findPendingLinks(state *State, locked map[evidence.Digest]*evidence.Link) (hasPendingLink, lacksAncestor bool) {
	for index, link := range r.proposed {
		if link.Ready.Height <= state.GetDeliveredHeight(link.Ready.Sender) {
			continue
		}
		isEcho := func(certificate *evidence.Certificate) bool {
			return state.member.Roster.EchoesIndex(certificate, index, link)
		}
		if hasPendingLink = true; locked[link.Ready.Digest] == nil && slices.ContainsFunc(r.certificates, isEcho) {
			return true, true
		}
	}
	return hasPendingLink, false
}

// updateSize follows a change of record. Above the limit, it evicts the oldest records of the relay that has the most bytes.
func (l *recordList) updateSize(record *blockRecord) {
	l.dependents = l.dependents[:0]
	size := chain.SumPayloadSizes(record.proposed) + linkHeaderSize*int64(len(record.proposed))
	for _, certificate := range record.certificates {
		size += int64(certificate.EstimateMemory())
	}
	size = max(size, minRecordBytes)
	l.size, record.size = l.size-record.size+size, size
	for len(l.records) > 1 && l.size > maxRecordBytes {
		sizeByRelay, evictedIndex := map[int]int64{}, 0
		for _, other := range l.records {
			sizeByRelay[other.relay] += other.size
		}
		for index, other := range l.records {
			if sizeByRelay[other.relay] > sizeByRelay[l.records[evictedIndex].relay] {
				evictedIndex = index
			}
		}
		l.removeRecord(evictedIndex)
	}
}

func (l *recordList) removeRecord(index int) {
	l.size -= l.records[index].size
	l.records = slices.Delete(l.records, index, index+1)
}
