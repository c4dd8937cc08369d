package sim

import (
	"fmt"
	"iter"
	"math/bits"
	"slices"
)

// maxHostCount bounds the members and their twins.
const maxHostCount = 1024

// indexSet is a set of member or host indexes below maxHostCount.
type indexSet [maxHostCount / 64]uint64

func (s *indexSet) containsIndex(index int) bool { return s[index>>6]>>(index&63)&1 != 0 }
func (s *indexSet) addIndex(index int)           { s[index>>6] |= 1 << (index & 63) }
func (s *indexSet) isEmpty() bool                { return *s == indexSet{} }

func (s *indexSet) setMembership(index int, isElement bool) {
	if s[index>>6] &^= 1 << (index & 63); isElement {
		s.addIndex(index)
	}
}

func (s *indexSet) addAll(other indexSet) {
	for index, word := range other {
		s[index] |= word
	}
}

// countUnion returns the number of indexes in s or other.
func (s *indexSet) countUnion(other *indexSet) (count int) {
	for index, word := range s {
		count += bits.OnesCount64(word | other[index])
	}
	return count
}

// iterateDifference yields the indexes in s and not in excluded, in ascending order.
func (s *indexSet) iterateDifference(excluded *indexSet) iter.Seq[int] {
	return func(yield func(int) bool) {
		for index, word := range s {
			for word &^= excluded[index]; word != 0; word &= word - 1 {
				if !yield(64*index + bits.TrailingZeros64(word)) {
					return
				}
			}
		}
	}
}

// String lists the indexes.
func (s *indexSet) String() string {
	return fmt.Sprint(slices.Collect(s.iterateDifference(&indexSet{})))
}

func buildSet(indexes ...int) (set indexSet) {
	for _, index := range indexes {
		set.addIndex(index)
	}
	return set
}

func computeComplement(set indexSet) indexSet {
	for index := range set {
		set[index] = ^set[index]
	}
	return set
}

// drawHostSet returns a set that has each host with probability 1/2.
func (s *simulation) drawHostSet() (set indexSet) {
	for first := 0; first < len(s.hosts); first += 32 {
		set[first/64] |= uint64(s.random.Uint32()) << (first % 64)
	}
	return set
}
