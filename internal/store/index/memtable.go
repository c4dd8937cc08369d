package index

import (
	"maps"
	"slices"
	"sort"
)

// Memtable holds the index entries that no run has yet.
type Memtable struct {
	lists map[Term][]posting
	// ids has the entries of KindID, in order of insertion. Every bulletin adds one and only
	// queries read them, so an append and a linear search cost less than a list for each.
	ids        []indexEntry
	entryCount int
}

type posting struct{ key, value uint64 }

// CountEntries returns the number of entries.
func (m *Memtable) CountEntries() int { return m.entryCount }

// NewMemtable returns an empty table.
func NewMemtable() *Memtable { return &Memtable{lists: map[Term][]posting{}} }

// InsertEntry adds an entry after those with the same key, unless the last of them is equal to it.
func (m *Memtable) InsertEntry(term Term, key, value uint64) {
	if term >= KindID {
		m.ids = append(m.ids, indexEntry{term: term, key: key, value: value})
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
	if term >= KindID {
		list = m.listIDPostings(term)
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

func (m *Memtable) listIDPostings(term Term) (list []posting) {
	for _, entry := range m.ids {
		if entry.term == term {
			list = append(list, posting{key: entry.key, value: entry.value})
		}
	}
	return slices.Compact(list)
}

// writeEntries adds all entries to writer, in order.
func (m *Memtable) writeEntries(writer *runWriter) error {
	for _, term := range slices.Sorted(maps.Keys(m.lists)) {
		for _, posting := range m.lists[term] {
			writer.addEntry(indexEntry{term: term, key: posting.key, value: posting.value})
		}
	}
	ids := slices.Clone(m.ids) // Reads continue meanwhile.
	slices.SortFunc(ids, func(first, second indexEntry) int { return compareEntries(&first, &second) })
	for _, entry := range slices.Compact(ids) {
		writer.addEntry(entry)
	}
	return nil
}
