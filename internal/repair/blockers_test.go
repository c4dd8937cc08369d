package repair

import (
	"context"
	"log/slog"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/history"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// requireBlockers calls runSurvey twice, as if minBlockingTime had passed in between.
func requireBlockers(t *testing.T, loop *Loop, runSurvey func(), expected []int) {
	t.Helper()
	if runSurvey(); loop.ListBlockers() != nil {
		t.Errorf("the blockers are %v after one survey, expected none", loop.ListBlockers())
	}
	for _, each := range loop.blockers.waits {
		each.firstSurveyAt = each.firstSurveyAt.Add(-minBlockingTime)
	}
	if runSurvey(); !slices.Equal(loop.ListBlockers(), expected) {
		t.Errorf("the blockers are %v, expected %v", loop.ListBlockers(), expected)
	}
	if expired := loop.blockers.listPeers(time.Now().Add(2 * maxSurveyInterval)); expired != nil {
		t.Errorf("the blockers are %v long after the last survey, expected none", expired)
	}
}

func TestPeerThatDoesNotDenyTheNextLinkIsABlocker(t *testing.T) {
	t.Parallel()
	const height, noAnswer = 5, 1
	for name, test := range map[string]struct {
		// offers has the answers of the peers 1 to 3 in each of two surveys.
		offers   [2][3]uint64
		expected []int
	}{
		"false offer":      {[2][3]uint64{{20, 20, 6}, {20, 20, 6}}, []int{3}},
		"endless search":   {[2][3]uint64{{20, unknownHeight, noHeight}, {20, unknownHeight, noHeight}}, []int{2}},
		"no answer":        {[2][3]uint64{{noAnswer, 20, 20}, {noAnswer, 20, 20}}, []int{1}},
		"turns":            {[2][3]uint64{{20, 6, 20}, {20, 20, 6}}, []int{2, 3}},
		"hole":             {[2][3]uint64{{7, 20, noHeight}, {7, 20, noHeight}}, nil},
		"an honest holder": {[2][3]uint64{{6, 6, noAnswer}, {6, 6, noAnswer}}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			current, surveyCount := &epoch{Part: &history.Part{File: &evidence.RosterFile{Roster: testroster.NewGroup(4).Roster}}}, 0
			loop := &Loop{epochs: []*epoch{current}, Config: Config{
				Peers: []int{1, 2, 3}, Logger: slog.New(slog.DiscardHandler),
				AskPeer: func(_ context.Context, peer int, _ []byte) []byte {
					if offer := test.offers[surveyCount][peer-1]; offer != noAnswer {
						return appendHeights(nil, []uint64{offer, noHeight, noHeight, noHeight})
					}
					return nil
				},
			}}
			requireBlockers(t, loop, func() {
				loop.surveyPeers(t.Context(), current, []uint64{height, store.SkipSender, store.SkipSender, store.SkipSender}, loop.Peers)
				surveyCount++
			}, test.expected)
		})
	}
}

// The status advises restore_without for each blocker, which gives up the links that only that member has.
func TestPeerThatHasDeniedTheLinkForMinBlockingTimeIsNoBlocker(t *testing.T) {
	t.Parallel()
	const restarted, silent = 1, 2
	var blockers blockerLog
	now := time.Now()
	blockers.addHolders(now, awaitedLink{}, []int{restarted, silent})
	for _, expected := range [][]int{{restarted, silent}, {silent}} {
		now = now.Add(minBlockingTime)
		if blockers.addHolders(now, awaitedLink{}, []int{silent}); !slices.Equal(blockers.listPeers(now), expected) {
			t.Errorf("the blockers are %v, expected %v", blockers.listPeers(now), expected)
		}
	}
}
