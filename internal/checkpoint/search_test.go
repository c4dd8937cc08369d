package checkpoint

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestPeerResultCountsOnlyIfItIsNarrowAndNearerOnTheSearchedSide(t *testing.T) {
	group := testroster.NewGroup(4)
	for _, direction := range []time.Duration{-1, 1} {
		search := Search{Limit: startTime, IsForward: direction > 0}
		sign := func(distance, width time.Duration) *evidence.Checkpoint {
			earliest := startTime.Add(direction * distance)
			return group.SignCheckpoint(evidence.Interval{Earliest: earliest, Latest: earliest.Add(width)}, make([]evidence.Head, 4))
		}
		own := sign(time.Hour, time.Second)
		for offered, expected := range map[*evidence.Checkpoint]bool{
			sign(Period, time.Second): true, sign(2*time.Hour, time.Second): false, sign(-Period, time.Second): false,
			sign(30*Period, 20*Period): false, own: false, nil: false,
		} {
			parsed, found, err := ParseSearch(group.Roster, search.AppendResult(nil, offered))
			if actual := parsed.IsImprovement(group.Roster, found, own); err != nil || actual != expected {
				t.Errorf("%+v takes %+v: %t with error %v, expected %t", search, offered, actual, err, expected)
			}
		}
		if search.IsNear(own) || !search.IsNear(sign(Period, time.Second)) {
			t.Errorf("%+v: expected that a checkpoint is near at a distance of one period, and not of an hour", search)
		}
	}
}
