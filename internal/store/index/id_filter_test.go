package index

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestIDFilterExcludesOnlyAbsentIDs(t *testing.T) {
	const absentCount = 10_000
	random := rand.New(rand.NewPCG(0, 0))
	drawID := func() Term { return KindOwnID | Term(random.Uint64()>>(64-LabelHashBits)) }
	for _, idCount := range []int{0, 1, 1000, 100_000} {
		filter, ids := make(idFilter, maxFilterWordCount), make([]Term, idCount)
		for index := range ids {
			ids[index] = drawID()
			filter.addTerm(ids[index])
		}
		filter = filter.shrinkToFit(idCount)
		for _, id := range slices.Concat(ids, []Term{KindID | 1, KindTopic | 1}) {
			if filter.excludesTerm(id) {
				t.Fatalf("filter of %d ids excludes Term %x, expected it to pass", idCount, id)
			}
		}
		passCount := 0
		for range absentCount {
			if !filter.excludesTerm(drawID()) {
				passCount++
			}
		}
		if passCount > absentCount/50 {
			t.Errorf("filter of %d ids passes %d of %d absent ids, expected at most 2%%", idCount, passCount, absentCount)
		}
	}
}
