package checkpoint

import (
	"math"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// A quorum signs any Latest that has not passed, so a faulty collector can offer the newest checkpoint with a distant one.
func TestSurveyIgnoresCheckpointWithDistantLatest(t *testing.T) {
	group, heads := testroster.NewGroup(4), make([]evidence.Head, 4)
	heads[0].LastSequence = 100
	narrow := group.SignStatement(evidence.NewCheckpointStatement(
		evidence.Interval{Earliest: startTime, Latest: startTime.Add(time.Second)}, heads))
	for _, latest := range []evidence.Time{math.MaxInt64, startTime.Add(time.Hour)} {
		asker := NewMember(group.Roster, 3, group.NodeKeys[3], [32]byte{}, nil)
		asker.StartSurvey(Threshold{BulletinCount: 100})
		wide := group.SignStatement(evidence.NewCheckpointStatement(
			evidence.Interval{Earliest: startTime + 1, Latest: latest}, heads))
		for peer, offered := range []*evidence.Checkpoint{wide, narrow} {
			if _, err := asker.HandleMessage(0, peer, encodeAnswer(false, offered)); err != nil {
				t.Fatal(err)
			}
		}
		if result, _ := asker.FinishSurvey(0); result.Checkpoint == nil || result.Checkpoint.Interval != narrow.Interval {
			t.Errorf("result is %v, expected the interval %v", result, narrow.Interval)
		}
	}
}

func TestSurveyAsksASampleUntilAPeerHasAnOffer(t *testing.T) {
	const memberCount = 200
	group := testroster.NewGroup(memberCount)
	for isLarge, expectedCount := range map[bool]int{false: surveySampleSize, true: memberCount - 1} {
		asker, askedPeers := NewMember(group.Roster, 3, group.NodeKeys[3], [32]byte{}, nil), map[int]bool{}
		asker.StartSurvey(Threshold{})
		asker.Tick(0, nil)
		for queries := asker.TakeOutput().Transfers; len(queries) > 0; queries = append(queries[1:], asker.TakeOutput().Transfers...) {
			askedPeers[queries[0].To] = true
			if _, err := asker.HandleMessage(0, queries[0].To, encodeAnswer(isLarge, nil)); err != nil {
				t.Fatal(err)
			}
		}
		if result, isComplete := asker.FinishSurvey(0); !isComplete || result.IsLarge != isLarge || len(askedPeers) != expectedCount {
			t.Errorf("survey of %d peers gives %+v, %t, expected %d peers and IsLarge %t",
				len(askedPeers), result, isComplete, expectedCount, isLarge)
		}
	}
}
