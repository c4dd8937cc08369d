// Package index has the parts of a log-structured index of integer triples, which are never updated or deleted:
// a table in memory, immutable sorted runs on disk, and their merges.
package index

import "cmp"

// Term names one list of the index: a kind in the top byte, and a sender, a hash or both below it.
type Term uint64

// The kinds of term, with the key and value of their entries. Up to KindID, except for KindTime,
// keys do not decrease as ordinals increase.
const (
	KindHeight      Term = iota << 56 // per sender: height, ordinal
	KindSequence                      // per sender: last sequence of a batch, ordinal
	KindTime                          // time bucket, zone with a link whose interval overlaps it
	KindUnindexed                     // ordinal of a link that a rebuild could not read, 0
	KindSender                        // per sender: ordinal of a batch, sender
	KindTopic                         // per hash: ordinal, sender
	KindSenderTopic                   // per sender and hash: ordinal, sender
	KindOwnID                         // per hash, this member's only, which others cannot flood: ordinal, sender
	KindID                            // per hash, all senders: ordinal, sender
	KindKey                           // per hash of a bulletin's key: ordinal, sender
	KindRef                           // per hash of a referenced bulletin: ordinal, sender
	KindTopicName                     // per first 7 bytes of a topic: its next 3 bytes and its hash, 0
	KindSeries                        // per digest of a key: more of that digest and a topic's hash, highest time in the series
	KindSeriesTime                    // per series, which is a key within a topic: complement of a time, ordinal and sender
	kindCount       = iota
)

// MaxSuffix is the highest value of the bits below a term's kind.
const MaxSuffix Term = 1<<56 - 1

// LabelHashBits is small, since a collision costs only one needless read.
const LabelHashBits = 40

// NewSenderTopicTerm puts sender in the 16 bits between the kind and topicHash.
func NewSenderTopicTerm(sender int, topicHash Term) Term {
	return KindSenderTopic | Term(sender)<<LabelHashBits | topicHash
}

func (t Term) isOwnID() bool { return KindOwnID <= t && t < KindID }

// isAppended reports whether a Memtable keeps the entries of t's kind in order of insertion.
func (t Term) isAppended() bool { return t >= KindTopicName || t&^MaxSuffix == KindID }

// isCombined reports whether a run keeps only the highest value for each key of t.
func (t Term) isCombined() bool { return KindTopicName <= t && t < KindSeriesTime }

// indexEntry is one element of a term's list. Entries are ordered by term, then key, then age.
type indexEntry struct {
	term       Term
	key, value uint64
}

func compareEntries(first, second *indexEntry) int {
	if first.term != second.term {
		return cmp.Compare(first.term, second.term)
	}
	return cmp.Compare(first.key, second.key)
}
