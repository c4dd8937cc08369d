package store

import (
	"math"

	"github.com/hillcrest-clearing/quorate/internal/store/index"
)

// topicListing lists, in bounded steps, the hash of each topic that a filter may select in links that are not outdated.
// It can repeat a hash.
type topicListing struct {
	// firstOrdinal is the lowest one whose topics are needed.
	firstOrdinal uint64
	// Once visit returns false, the listing skips some topics.
	visit func(hash index.Term) bool
	// remaining has, for each prefix, the entries of index.KindTopicName that the runs have yet to supply.
	remaining []nameRange
}

// nameRange is the positions from first up to end.
type nameRange struct{ first, end index.Position }

const labelHashMask = 1<<index.LabelHashBits - 1

func computeNameRange(prefix string) (names nameRange) {
	names.first.Term, names.first.Key = encodeTopicName(prefix, 0)
	names.end.Term, names.end.Key = encodeTopicName(prefix, math.MaxUint8)
	if names.end.Key = (names.end.Key | labelHashMask) + 1; names.end.Key == 0 {
		names.end.Term++
	}
	return names
}

// startTopicListing visits the topics that f names, and those of the memtables. Entries move only from there to the runs.
func (f *Filter) startTopicListing(a *archive, firstOrdinal uint64, visit func(hash index.Term) bool) *topicListing {
	listing := &topicListing{firstOrdinal: firstOrdinal, visit: visit}
	for _, topic := range f.Topics {
		visit(a.hashLabel(topic))
	}
	_, memtables := a.acquireRuns(math.MaxUint64)
	for _, prefix := range f.listTopicPrefixes() {
		names := computeNameRange(prefix)
		listing.remaining = append(listing.remaining, names)
		for _, entries := range a.listAppended(memtables, index.KindTopicName) {
			entries.VisitUnsorted(func(term index.Term, key, _ uint64) bool {
				position := index.Position{Term: term, Key: key}
				return position.Precedes(names.first) || !position.Precedes(names.end) || visit(index.Term(key&labelHashMask))
			})
		}
	}
	return listing
}

func (l *topicListing) isComplete() bool { return len(l.remaining) == 0 }

// visitNextTopics reads about maxCount entries of each run. l must not be complete.
func (l *topicListing) visitNextTopics(a *archive, maxCount int) (err error) {
	runs, _ := a.acquireRuns(l.firstOrdinal)
	defer releaseRuns(runs)
	names, parts := &l.remaining[0], index.ListScanners(runs)
	names.first, err = index.ScanParts(parts, names.first, names.end, maxCount, func(_ int, at index.Position, _ uint64) {
		l.visit(index.Term(at.Key & labelHashMask))
	})
	if err != nil {
		return a.reportIndexDamage(err)
	} else if names.first == names.end {
		l.remaining = l.remaining[1:]
	}
	return nil
}

const topicPageBits = 16

// topicSet is a bitmap of the seriesTopicBits of topic hashes. It has at most 2 MiB, and allocates its pages on demand.
type topicSet [1 << (seriesTopicBits - topicPageBits)]*topicPage

type topicPage [1 << topicPageBits / 64]uint64

// addHash always returns true.
func (s *topicSet) addHash(hash index.Term) bool {
	page := &s[hash&seriesTopicMask>>topicPageBits]
	if *page == nil {
		*page = new(topicPage)
	}
	(*page)[uint16(hash)/64] |= 1 << (hash % 64)
	return true
}

func (s *topicSet) containsBits(topicBits uint64) bool {
	page := s[topicBits>>topicPageBits]
	return page != nil && page[uint16(topicBits)/64]&(1<<(topicBits%64)) != 0
}
