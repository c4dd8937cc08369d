package index

import (
	"math/bits"
	"slices"
)

// maxFilterWordCount gives 2 MiB, which is useful up to about 5 million ids.
const maxFilterWordCount = 1 << 18

// idFilter is a Bloom filter of the KindOwnID terms of one run. It saves the page read of most lookups of a
// new id. It exists only in memory: a run from before the start has a nil filter, which excludes nothing.
// Its length is a power of two.
type idFilter []uint64

// newIDFilter returns an empty filter for at most idCount terms, which shrinkToFit can then reduce.
func newIDFilter(idCount int) idFilter {
	return make(idFilter, min(maxFilterWordCount, computeFilterLength(idCount)))
}

// computeFilterLength returns the word count that gives each of idCount terms 16 to 32 bits.
func computeFilterLength(idCount int) int {
	const targetIDsPerWord = 4
	return 1 << bits.Len(uint(idCount/targetIDsPerWord))
}

// locateBits returns the word of id and the bits that id sets in it.
func (f idFilter) locateBits(id Term) (word *uint64, mask uint64) {
	return &f[int(id>>18)&(len(f)-1)], 1<<(id&63) | 1<<(id>>6&63) | 1<<(id>>12&63)
}

func (f idFilter) addTerm(id Term) {
	word, mask := f.locateBits(id)
	*word |= mask
}

// excludesTerm is true only if the run has no entry of searched.
func (f idFilter) excludesTerm(searched Term) bool {
	if f == nil || !searched.isOwnID() {
		return false
	}
	word, mask := f.locateBits(searched)
	return *word&mask != mask
}

// shrinkToFit returns a filter of the same idCount terms with 16 to 32 bits for each, or nil if f is too full to be useful.
func (f idFilter) shrinkToFit(idCount int) idFilter {
	const maxIDsPerWord = 20
	if idCount > maxIDsPerWord*len(f) {
		return nil
	}
	length := min(len(f), computeFilterLength(idCount))
	for index, word := range f[length:] {
		f[index&(length-1)] |= word
	}
	return slices.Clone(f[:length])
}
