package index

import (
	"maps"
	"slices"
	"sort"
)

// Memtable holds the index entries that no run has yet.
type Memtable struct {
	lists map[Term][]posting
	// appended has, by kind, the entries of the terms that are isAppended. Bulletins add many and only
	// queries read them, so an append and a linear search cost less than a list for each.
	appended     [kindCount][]indexEntry
	hasTopicName map[indexEntry]bool
	entryCount   int
}

type posting struct{ key, value uint64 }

// CountEntries returns the number of entries.
func (m *Memtable) CountEntries() int { return m.entryCount }

// NewMemtable returns an empty table.
func NewMemtable() *Memtable {
	return &Memtable{lists: map[Term][]posting{}, hasTopicName: map[indexEntry]bool{}}
}

// InsertEntry adds an entry after those with the same key, unless the last of them is equal to it.
func (m *Memtable) InsertEntry(term Term, key, value uint64) {
	if term.isAppended() {
		entry := indexEntry{term: term, key: key, value: value}
		if term&^MaxSuffix == KindTopicName {
			if m.hasTopicName[entry] {
				return
			}
			m.hasTopicName[entry] = true
		}
		m.appended[term>>56] = append(m.appended[term>>56], entry)
		m.entryCount++
		return
	}
	list := m.lists[term]
	index := len(list)
	if index > 0 && list[index-1].key > key {
		index = sort.Search(len(list), func(index int) bool { return list[index].key > key })
	}
	if added := (posting{key: key, value: value}); index == 0 || list[index-1] != added {
		m.lists[term] = slices.Insert(list, index, added)
		m.entryCount++
	}
}

// ScanEntries visits the entries of term with keys from firstKey to lastKey, and returns false as soon as visit does.
func (m *Memtable) ScanEntries(term Term, firstKey, lastKey uint64, visit func(key, value uint64) bool) bool {
	list := m.lists[term]
	if term.isAppended() {
		list = m.listAppendedPostings(term)
	}
	for _, posting := range list[sort.Search(len(list), func(index int) bool { return list[index].key >= firstKey }):] {
		if posting.key > lastKey {
			break
		}
		if !visit(posting.key, posting.value) {
			return false
		}
	}
	return true
}

func (m *Memtable) listAppendedPostings(term Term) (list []posting) {
	for _, entry := range m.appended[term>>56] {
		if entry.term == term {
			list = append(list, posting{key: entry.key, value: entry.value})
		}
	}
	return slices.Compact(list)
}

// GetAppended returns the present entries of kind, which is isAppended. Later inserts do not affect the result.
func (m *Memtable) GetAppended(kind Term) Entries { return slices.Clip(m.appended[kind>>56]) }

// writeEntries adds all entries to writer, in order.
func (m *Memtable) writeEntries(writer *runWriter) error {
	terms := slices.Sorted(maps.Keys(m.lists))
	for kind, appended := range m.appended {
		for ; len(terms) > 0 && int(terms[0]>>56) == kind; terms = terms[1:] {
			for _, posting := range m.lists[terms[0]] {
				writer.addEntry(indexEntry{term: terms[0], key: posting.key, value: posting.value})
			}
		}
		for _, entry := range SortEntries(appended) {
			writer.addEntry(entry)
		}
	}
	return nil
}
