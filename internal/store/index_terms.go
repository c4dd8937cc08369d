package store

import (
	"github.com/hillcrest-clearing/quorate/internal/store/index"

	"github.com/cespare/xxhash/v2"

	"github.com/hillcrest-clearing/quorate/evidence"
)

const (
	// zoneLinkCount consecutive ordinals form a zone.
	zoneLinkCount = 128
	// timeBucketBits gives buckets of 1.07 s.
	timeBucketBits = 30
)

func computeTimeBucket(time evidence.Time) uint64 { return encodeTime(time) >> timeBucketBits }

// hashLabel returns the part of a term that identifies an id, a topic, a key or a reference.
func (a *archive) hashLabel(label string) index.Term {
	var hash xxhash.Digest
	hash.ResetWithSeed(uint64(a.seed))
	_, _ = hash.WriteString(label) // It never fails.
	return index.Term(hash.Sum64() >> (64 - index.LabelHashBits))
}

// indexOpening lists an opening entry by the Latest of its stamp. Only HasUncoveredLink searches for those.
func indexOpening(table *index.Memtable, opening *row) {
	table.InsertEntry(index.KindTime, computeTimeBucket(opening.interval.Latest), opening.ordinal/zoneLinkCount)
}

// indexLink adds the entries of the link whose record is at offset, and returns its row without the history.
func (a *archive) indexLink(table *index.Memtable, record *linkRecord, offset int64) row {
	sender := uint64(record.sender)
	indexed := row{
		ordinal: record.ordinal, offset: offset, sender: record.sender, height: record.height,
		firstSequence: record.firstSequence, count: record.count, interval: evidence.Interval(record.stamp),
	}
	table.InsertEntry(index.KindHeight|index.Term(sender), record.height, record.ordinal)
	if record.count == 0 {
		indexOpening(table, &indexed)
		return indexed
	}
	table.InsertEntry(index.KindSequence|index.Term(sender), indexed.getLastSequence(), record.ordinal)
	table.InsertEntry(index.KindSender|index.Term(sender), record.ordinal, sender)
	previousTopic := ""
	// The payload was validated before its delivery, so the scan does not fail.
	_ = evidence.ScanPackedPayload(record.content, func(_ int, bulletin evidence.Bulletin) bool {
		indexed.interval.Earliest = min(indexed.interval.Earliest, bulletin.Accepted)
		if bulletin.Topic != "" && bulletin.Topic != previousTopic {
			hash := a.hashLabel(bulletin.Topic)
			table.InsertEntry(index.KindTopic|hash, record.ordinal, sender)
			indexTopicName(table, bulletin.Topic, hash)
			table.InsertEntry(index.NewSenderTopicTerm(record.sender, hash), record.ordinal, sender)
			previousTopic = bulletin.Topic
		}
		if bulletin.ID != "" {
			hash := a.hashLabel(bulletin.ID)
			table.InsertEntry(index.KindID|hash, record.ordinal, sender)
			if record.sender == a.self {
				table.InsertEntry(index.KindOwnID|hash, record.ordinal, sender)
			}
		}
		a.indexKeyAndRefs(table, record, &bulletin)
		return true
	})
	// max_stamp_width bounds the number of buckets.
	for bucket := computeTimeBucket(indexed.interval.Earliest); bucket <= computeTimeBucket(indexed.interval.Latest); bucket++ {
		table.InsertEntry(index.KindTime, bucket, record.ordinal/zoneLinkCount)
	}
	return indexed
}
