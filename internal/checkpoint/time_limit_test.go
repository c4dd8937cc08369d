package checkpoint

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestMemberDiscardsAndRefusesACheckpointOfAFutureTime(t *testing.T) {
	group, tomorrow := testroster.NewGroup(4), startTime.Add(24*time.Hour)
	postdated := group.SignStatement(evidence.NewCheckpointStatement(
		evidence.Interval{Earliest: tomorrow, Latest: tomorrow}, make([]evidence.Head, 4)))
	member := NewMember(group.Roster, 0, group.NodeKeys[0], [32]byte{}, postdated)
	if member.SetTimeLimit(tomorrow) || !member.SetTimeLimit(startTime) {
		t.Error("SetTimeLimit does not discard the checkpoint exactly if it lies ahead")
	}
	if _, err := member.HandleMessage(0, 1, encodeAnnouncement(postdated)); err != nil {
		t.Fatal(err)
	}
	if member.GetLatest() != nil || member.TakeOutput().Kept != nil {
		t.Error("the member has adopted a peer's copy")
	}
}

func TestCheckpointIsSignedOnlyWithATimeThatNoFreezeHasLeftBehind(t *testing.T) {
	for freezeLength, isExpected := range map[time.Duration]bool{0: true, 5 * time.Second: false} {
		s := newSimulation(t, 1, 1)
		s.loadEnd = 0
		member, view := s.members[0], s.getView(0)
		member.Demand(view.Time.Earliest)
		view.MayBeStale = true
		if member.Tick(s.now, view); member.GetLatest() != nil || !member.HasRequest() {
			t.Fatalf("checkpoint is %+v, expected a waiting request", member.GetLatest())
		}
		view.MayBeStale, view.Time.Latest = false, view.Time.Latest.Add(freezeLength)
		if member.Tick(s.now, view); (member.GetLatest() != nil) != isExpected || member.HasRequest() {
			t.Errorf("checkpoint is %+v after a freeze of %s, expected one only without a freeze", member.GetLatest(), freezeLength)
		}
	}
}
