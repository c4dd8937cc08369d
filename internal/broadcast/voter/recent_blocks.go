package voter

import (
	"slices"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

const (
	// maxRecordCount and maxRecordBytes bound each list of records.
	maxRecordCount, maxRecordBytes = 256, 16 << 20
	// maxInFlightCount bounds the blocks that a relay has in flight, and the certificates that are kept for one.
	maxInFlightCount = 5
	// proposedLinkSize approximates the memory of a link without its payload.
	proposedLinkSize = 512
)

// blockRecord has what has arrived of one block.
type blockRecord struct {
	digest       evidence.Digest
	relay        int
	hasBlock     bool
	proposed     []*evidence.Link
	certificates []*evidence.Certificate
	size         int64
}

// recordList is in order of arrival.
type recordList struct {
	records []*blockRecord
	size    int64
}

// recentBlocks holds the fresh links that await a certificate, and the certified ones whose ancestors a lagging member is still
// fetching. It is a cache: what it loses is fetched. The blocks of other members cannot evict those of the group's relays.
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
func (b *recentBlocks) findOrAddRecord(digest evidence.Digest, relay int, isOfGroupRelay bool) (*blockRecord, *recordList) {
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
		list.limitRelay(relay)
	}
	record := &blockRecord{digest: digest, relay: relay}
	list.records = append(list.records, record)
	return record, list
}

func (b *recentBlocks) addBlock(block *wire.Block, isOfGroupRelay bool) *blockRecord {
	record, list := b.findOrAddRecord(block.Digest, block.Header.Relay, isOfGroupRelay)
	record.hasBlock, record.proposed = true, block.Proposed
	list.updateSize(record)
	return record
}

func (b *recentBlocks) addCertificate(certificate *evidence.Certificate, isOfGroupRelay bool) (record *blockRecord, isNewest bool) {
	record, list := b.findOrAddRecord(certificate.BlockDigest, certificate.Relay, isOfGroupRelay)
	isNewest = list.records[len(list.records)-1] == record
	if len(record.certificates) == maxInFlightCount {
		record.certificates = slices.Delete(record.certificates, 0, 1)
	}
	record.certificates = append(record.certificates, certificate)
	list.updateSize(record)
	return record, isNewest
}

// removeSettled removes the oldest records while all their links are delivered or excluded.
func (b *recentBlocks) removeSettled(state *State) {
	isPending := func(link *evidence.Link) bool { return link.Ready.Height > state.GetDeliveredHeight(link.Ready.Sender) }
	for _, list := range [...]*recordList{&b.ofGroupRelays, &b.ofOthers} {
		for len(list.records) > 0 && list.records[0].hasBlock && !slices.ContainsFunc(list.records[0].proposed, isPending) {
			list.removeRecord(0)
		}
	}
}

// updateSize follows a change of record, and evicts the oldest records above the limits.
func (l *recordList) updateSize(record *blockRecord) {
	l.size -= record.size
	record.size = chain.SumPayloadSizes(record.proposed) + proposedLinkSize*int64(len(record.proposed))
	for _, certificate := range record.certificates {
		record.size += int64(certificate.EstimateMemory())
	}
	for l.size += record.size; len(l.records) > maxRecordCount || len(l.records) > 1 && l.size > maxRecordBytes; {
		l.removeRecord(0)
	}
}

// limitRelay makes room for one more record of relay.
func (l *recordList) limitRelay(relay int) {
	count := 0
	for index, record := range slices.Backward(l.records) {
		if record.relay == relay {
			if count++; count == maxInFlightCount {
				l.removeRecord(index)
				return
			}
		}
	}
}

func (l *recordList) removeRecord(index int) {
	l.size -= l.records[index].size
	l.records = slices.Delete(l.records, index, index+1)
}
