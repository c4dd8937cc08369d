package checkpoint

import (
	"fmt"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testroster"
)

// The group signs with sources that are a day ahead, and delivers a link after their repair. The member is stopped for two days.
func TestMemberDiscardsAFalseCheckpointWhoseTimeHasPassed(t *testing.T) {
	const day = 24 * time.Hour
	group, heads, tomorrow := testroster.NewGroup(4), make([]evidence.Head, 4), startTime.Add(day)
	postdated := group.SignCheckpoint(evidence.Interval{Earliest: tomorrow, Latest: tomorrow}, heads)
	deliveredAt := startTime.Add(time.Hour)
	group.Deliver(heads, deliveredAt, group.SignOpening(1, 1, heads[1]))

	member := NewMember(group.Roster, 0, group.NodeKeys[0], [32]byte{}, postdated)
	member.SetTimeLimit(startTime.Add(2 * day))
	var violation error
	if latest := member.GetLatest(); latest != nil && latest.Earliest > deliveredAt && latest.Lengths[1].Height < heads[1].Height {
		violation = fmt.Errorf("the member keeps a checkpoint at %s that omits a link of %s", latest.Earliest, deliveredAt)
	}
	knownbug.ExpectFailure(t, "F94", violation)
}
