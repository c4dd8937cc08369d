package index

import (
	"slices"
	"sort"
)

// Scanner is a Run, or sorted Entries.
type Scanner interface {
	// ScanTerms visits in order the entries from firstTerm and firstKey up to the end of lastTerm, until visit returns false.
	ScanTerms(firstTerm Term, firstKey uint64, lastTerm Term, visit func(term Term, key, value uint64) bool) error
}

// ScanTerms is that of a Scanner. An error means that r is damaged.
func (r *Run) ScanTerms(firstTerm Term, firstKey uint64, lastTerm Term, visit func(term Term, key, value uint64) bool) error {
	cursor := r.newCursor(indexEntry{term: firstTerm, key: firstKey})
	defer cursor.releaseCursor()
	for cursor.advanceEntry() && cursor.entry.term <= lastTerm {
		if !visit(cursor.entry.term, cursor.entry.key, cursor.entry.value) {
			break
		}
	}
	return cursor.err
}

// Entries is a list of entries in memory.
type Entries []indexEntry

// SortEntries returns a sorted copy of lists.
func SortEntries(lists ...Entries) Entries {
	sorted := slices.Concat(lists...)
	slices.SortFunc(sorted, func(first, second indexEntry) int { return compareEntries(&first, &second) })
	return slices.Compact(sorted)
}

// ScanTerms is that of a Scanner, for a result of SortEntries. It never fails.
func (e Entries) ScanTerms(firstTerm Term, firstKey uint64, lastTerm Term, visit func(term Term, key, value uint64) bool) error {
	first := indexEntry{term: firstTerm, key: firstKey}
	for _, entry := range e[sort.Search(len(e), func(index int) bool { return compareEntries(&e[index], &first) >= 0 }):] {
		if entry.term > lastTerm || !visit(entry.term, entry.key, entry.value) {
			break
		}
	}
	return nil
}

// VisitUnsorted visits all entries.
func (e Entries) VisitUnsorted(visit func(term Term, key, value uint64) bool) {
	for _, entry := range e {
		if !visit(entry.term, entry.key, entry.value) {
			return
		}
	}
}

// Position orders the entries of all parts.
type Position struct {
	Term Term
	Key  uint64
}

// Precedes reports whether p is below other.
func (p Position) Precedes(other Position) bool {
	return p.Term < other.Term || p.Term == other.Term && p.Key < other.Key
}

// ScanParts visits every entry of parts from first up to next, where first < next <= end, and some entries beyond next.
// It reads about maxCount entries of each part. first must precede end. An error means that a run is damaged.
func ScanParts(
	parts []Scanner, first, end Position, maxCount int, visit func(partIndex int, position Position, value uint64),
) (next Position, err error) {
	for partIndex := 0; partIndex < len(parts) && err == nil; partIndex++ {
		count := 0
		err = parts[partIndex].ScanTerms(first.Term, first.Key, end.Term, func(term Term, key, value uint64) bool {
			position := Position{term, key}
			if count++; count > maxCount && first.Precedes(position) && position.Precedes(end) {
				end = position
			}
			if position.Precedes(end) {
				visit(partIndex, position, value)
			}
			return position.Precedes(end)
		})
	}
	return end, err
}

// ListScanners returns runs as Scanners.
func ListScanners(runs []*Run) []Scanner {
	parts := make([]Scanner, 0, len(runs)+1)
	for _, run := range runs {
		parts = append(parts, run)
	}
	return parts
}
