package store

import (
	"slices"
	"sort"
)

// Hole is the links of Sender from FirstHeight to LastHeight, inclusive.
type Hole struct {
	Sender                  int
	FirstHeight, LastHeight uint64
}

// holeSet is in ascending order of sender and height. No two of its holes overlap or are adjacent.
type holeSet []Hole

// findIndex returns that of the first hole that does not end below the link of sender at height.
func (s holeSet) findIndex(sender int, height uint64) int {
	return sort.Search(len(s), func(index int) bool {
		return s[index].Sender > sender || s[index].Sender == sender && s[index].LastHeight >= height
	})
}

func (s holeSet) hasLink(sender int, height uint64) bool {
	return s.skipHole(sender, height-1) >= height
}

// skipHole returns the last height of the hole that has the link of sender above height, or else height.
func (s holeSet) skipHole(sender int, height uint64) uint64 {
	if index := s.findIndex(sender, height); index < len(s) && s[index].Sender == sender && s[index].FirstHeight-1 <= height {
		return s[index].LastHeight
	}
	return height
}

// addHole modifies s, as slices.Insert does.
func (s holeSet) addHole(added Hole) holeSet {
	start := s.findIndex(added.Sender, added.FirstHeight-1)
	end := start
	for ; end < len(s) && s[end].Sender == added.Sender && s[end].FirstHeight-1 <= added.LastHeight; end++ {
		added.FirstHeight, added.LastHeight = min(added.FirstHeight, s[end].FirstHeight), max(added.LastHeight, s[end].LastHeight)
	}
	return slices.Replace(s, start, end, added)
}

// removeHole modifies s, as slices.Delete does.
func (s holeSet) removeHole(removed Hole) holeSet {
	start := s.findIndex(removed.Sender, removed.FirstHeight)
	end, remaining := start, holeSet{}
	for ; end < len(s) && s[end].Sender == removed.Sender && s[end].FirstHeight <= removed.LastHeight; end++ {
		if s[end].FirstHeight < removed.FirstHeight {
			remaining = append(remaining, Hole{removed.Sender, s[end].FirstHeight, removed.FirstHeight - 1})
		}
		if s[end].LastHeight > removed.LastHeight {
			remaining = append(remaining, Hole{removed.Sender, removed.LastHeight + 1, s[end].LastHeight})
		}
	}
	return slices.Replace(s, start, end, remaining...)
}
