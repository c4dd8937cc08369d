package repair

import (
	"context"
	"fmt"
	"log/slog"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// Each survey follows a fetch that no peer has served. The honest peers have links from height 20 on.
func TestOfferThatIsNeverSuppliedBlocksNoHole(t *testing.T) {
	t.Parallel()
	const liar, surveyCount = 3, 100
	heights := []uint64{5, store.SkipSender, store.SkipSender, store.SkipSender}
	current := &epoch{Part: &history.Part{File: &evidence.RosterFile{Roster: testroster.NewGroup(4).Roster}}}
	loop := &Loop{epochs: []*epoch{current}, Config: Config{
		Peers: []int{1, 2, liar}, Logger: slog.New(slog.DiscardHandler),
		AskPeer: func(_ context.Context, peer int, _ []byte) []byte {
			offers := []uint64{20, noHeight, noHeight, noHeight}
			if peer == liar {
				offers[0] = heights[0] + 1
			}
			return appendHeights(nil, offers)
		},
	}}
	hasHole := func(peers []int) bool {
		result := loop.surveyPeers(t.Context(), current, heights, peers)
		return len(result.listHoles(heights)) > 0
	}
	if !hasHole([]int{1, 2}) {
		t.Fatal("the survey without the liar finds no hole, expected one")
	}
	violation := fmt.Errorf("%d surveys find no hole, expected one", surveyCount)
	for range surveyCount {
		if hasHole(loop.Peers) {
			violation = nil
		}
	}
	knownbug.ExpectFailure(t, "K250", violation)
}
