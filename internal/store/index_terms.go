package store

import (
	"cmp"

	"github.com/cespare/xxhash/v2"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// term names one list of the index: a kind in the top byte, and a sender, a hash or both below it.
type term uint64

// The kinds of term, with the key and value of their entries. Except for kindTime,
// keys do not decrease as ordinals increase.
const (
	kindHeight      term = iota << 56 // per sender: height, ordinal
	kindSequence                      // per sender: last sequence of a batch, ordinal
	kindTime                          // time bucket, zone with a link whose interval overlaps it
	kindUnindexed                     // ordinal of a link that a rebuild could not read, 0
	kindSender                        // per sender: ordinal of a batch, sender
	kindTopic                         // per hash: ordinal, sender
	kindSenderTopic                   // per sender and hash: ordinal, sender
	kindOwnID                         // per hash, this member's only, which others cannot flood: ordinal, sender
	kindID                            // per hash, all senders: ordinal, sender. It must be the last kind.
)

const (
	// zoneLinkCount consecutive ordinals form a zone.
	zoneLinkCount = 128
	// timeBucketBits gives buckets of 1.07 s.
	timeBucketBits = 30
	// labelHashBits is small, since a collision costs only one needless read.
	labelHashBits = 40
)

// newSenderTopicTerm puts sender in the 16 bits between the kind and topicHash.
func newSenderTopicTerm(sender int, topicHash term) term {
	return kindSenderTopic | term(sender)<<labelHashBits | topicHash
}

func (t term) isOwnID() bool { return kindOwnID <= t && t < kindID }

// indexEntry is one element of a term's list. Entries are ordered by term, then key, then age.
type indexEntry struct {
	term       term
	key, value uint64
}

func compareEntries(first, second *indexEntry) int {
	if first.term != second.term {
		return cmp.Compare(first.term, second.term)
	}
	return cmp.Compare(first.key, second.key)
}

func computeTimeBucket(time evidence.Time) uint64 { return (uint64(time) ^ 1<<63) >> timeBucketBits }

// hashLabel returns the part of a term that identifies an id or a topic.
func (a *archive) hashLabel(label string) term {
	var hash xxhash.Digest
	hash.ResetWithSeed(uint64(a.seed))
	_, _ = hash.WriteString(label) // It never fails.
	return term(hash.Sum64() >> (64 - labelHashBits))
}

// indexLink adds the entries of the link whose record is at offset, and returns its row without the history.
func (a *archive) indexLink(table *memtable, record *linkRecord, offset int64) row {
	sender := uint64(record.sender)
	indexed := row{
		ordinal: record.ordinal, offset: offset, sender: record.sender, height: record.height,
		firstSequence: record.firstSequence, count: record.count, interval: evidence.Interval(record.stamp),
	}
	table.insertEntry(kindHeight|term(sender), record.height, record.ordinal)
	if record.count == 0 {
		return indexed
	}
	table.insertEntry(kindSequence|term(sender), indexed.getLastSequence(), record.ordinal)
	table.insertEntry(kindSender|term(sender), record.ordinal, sender)
	previousTopic := ""
	// The payload was validated before its delivery, so the scan does not fail.
	_ = evidence.ScanPackedPayload(record.content, func(_ int, bulletin evidence.Bulletin) bool {
		indexed.interval.Earliest = min(indexed.interval.Earliest, bulletin.Accepted)
		if bulletin.Topic != "" && bulletin.Topic != previousTopic {
			hash := a.hashLabel(bulletin.Topic)
			table.insertEntry(kindTopic|hash, record.ordinal, sender)
			table.insertEntry(newSenderTopicTerm(record.sender, hash), record.ordinal, sender)
			previousTopic = bulletin.Topic
		}
		if bulletin.ID != "" {
			hash := a.hashLabel(bulletin.ID)
			table.insertEntry(kindID|hash, record.ordinal, sender)
			if record.sender == a.self {
				table.insertEntry(kindOwnID|hash, record.ordinal, sender)
			}
		}
		return true
	})
	// max_stamp_width bounds the number of buckets.
	for bucket := computeTimeBucket(indexed.interval.Earliest); bucket <= computeTimeBucket(indexed.interval.Latest); bucket++ {
		table.insertEntry(kindTime, bucket, record.ordinal/zoneLinkCount)
	}
	return indexed
}
