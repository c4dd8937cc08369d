package wal

import (
	"bytes"
	"slices"
	"sort"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// entrySet holds the keys of logged entries that are not delivered. It is small and ordered by sender, so the
// processor's caches keep it, which they do not for a map of a whole generation. The zero value is empty.
type entrySet struct {
	// senders is indexed by sender, and grows on demand.
	senders  []senderEntries
	openings map[evidence.Digest]struct{}
}

// senderEntries has batches by last sequence, and ready entries by height.
type senderEntries struct{ batches, readies entryList }

// entryList is ordered by position, then by digest, and then has a batch without its payload first.
type entryList []positionedKey

type positionedKey struct {
	position uint64
	entryKey
}

func (k *positionedKey) isBefore(other *positionedKey) bool {
	if k.position != other.position {
		return k.position < other.position
	} else if k.digest != other.digest {
		return bytes.Compare(k.digest[:], other.digest[:]) < 0
	}
	return !k.hasPayload && other.hasPayload
}

func (l *entryList) insertKey(key positionedKey) (isNew bool) {
	list := *l
	index := sort.Search(len(list), func(index int) bool { return !list[index].isBefore(&key) })
	if isNew = index == len(list) || list[index] != key; isNew {
		*l = slices.Insert(list, index, key)
	}
	return isNew
}

func (l *entryList) deleteThrough(position uint64) {
	list := *l
	*l = slices.Delete(list, 0, sort.Search(len(list), func(index int) bool { return list[index].position > position }))
}

func (s *entrySet) getSender(sender int) *senderEntries {
	if sender >= len(s.senders) {
		s.senders = append(s.senders, make([]senderEntries, sender+1-len(s.senders))...)
	}
	return &s.senders[sender]
}

// InsertEntry adds entry, and reports whether it is new.
func (s *entrySet) InsertEntry(entry evidence.Entry) bool {
	switch entry := entry.(type) {
	case *evidence.Batch:
		return s.getSender(entry.Sender).batches.insertKey(positionedKey{entry.GetLastSequence(), getEntryKey(entry)})
	case *evidence.Ready:
		return s.getSender(entry.Sender).readies.insertKey(positionedKey{entry.Height, getEntryKey(entry)})
	}
	return insertDigest(&s.openings, entry.GetHeader().Digest)
}

// deleteDelivered removes the batches and ready entries at or below deliveries.
func (s *entrySet) deleteDelivered(deliveries []evidence.Delivery) {
	for _, delivery := range slices.Backward(deliveries) { // In this order each list moves once.
		entries := s.getSender(delivery.Ready.Sender)
		entries.readies.deleteThrough(delivery.Ready.Height)
		if batch := delivery.GetBatch(); batch != nil {
			entries.batches.deleteThrough(batch.GetLastSequence())
		}
	}
}

// insertDigest adds digest to a set, which may be nil, and reports whether it is new.
func insertDigest(set *map[evidence.Digest]struct{}, digest evidence.Digest) bool {
	if _, exists := (*set)[digest]; exists {
		return false
	} else if *set == nil {
		*set = map[evidence.Digest]struct{}{}
	}
	(*set)[digest] = struct{}{}
	return true
}
