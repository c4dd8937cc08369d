// Package index has the parts of a log-structured index of integer triples, which are never updated or deleted:
// a table in memory, immutable sorted runs on disk, and their merges.
package index

import "cmp"

// Term names one list of the index: a kind in the top byte, and a sender, a hash or both below it.
type Term uint64

// The kinds of term, with the key and value of their entries. Except for KindTime,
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
	KindID                            // per hash, all senders: ordinal, sender. It must be the last kind.
)

// LabelHashBits is small, since a collision costs only one needless read.
const LabelHashBits = 40

// NewSenderTopicTerm puts sender in the 16 bits between the kind and topicHash.
func NewSenderTopicTerm(sender int, topicHash Term) Term {
	return KindSenderTopic | Term(sender)<<LabelHashBits | topicHash
}

func (t Term) isOwnID() bool { return KindOwnID <= t && t < KindID }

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
