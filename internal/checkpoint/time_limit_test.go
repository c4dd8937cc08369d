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
