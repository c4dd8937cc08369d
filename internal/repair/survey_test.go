package repair

import (
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/store"
)

func TestHoleEndsBelowTheLowestOfferOfAllPeers(t *testing.T) {
	t.Parallel()
	const height = 5
	offer := func(lowestHeight uint64) []byte { return appendHeights(nil, []uint64{lowestHeight}) }
	for name, each := range map[string]struct {
		answers  [][]byte
		expected []store.Hole
	}{
		"two offers":                  {[][]byte{offer(20), offer(noHeight), offer(10)}, []store.Hole{{FirstHeight: 6, LastHeight: 9}}},
		"a peer has the next link":    {[][]byte{offer(20), offer(height + 1)}, nil},
		"no peer has a later link":    {[][]byte{offer(noHeight), offer(noHeight)}, nil},
		"a peer cannot tell yet":      {[][]byte{offer(20), offer(unknownHeight)}, nil},
		"a peer does not answer":      {[][]byte{offer(20), nil}, nil},
		"an answer is malformed":      {[][]byte{offer(20), append(offer(20), 0)}, nil},
		"an offer is below the query": {[][]byte{offer(20), offer(1)}, nil},
	} {
		result := newSurvey(1)
		for peer, answer := range each.answers {
			result.addAnswer(peer, answer)
		}
		if holes := result.listHoles([]uint64{height}); !slices.Equal(holes, each.expected) {
			t.Errorf("%s: holes are %+v, expected %+v", name, holes, each.expected)
		}
	}
}
