package checkpoint

import (
	"bytes"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestMemberOffersOnlyACheckpointThatItsHeadsCover(t *testing.T) {
	group := testroster.NewGroup(4)
	signCheckpoint := func(offset time.Duration, lastSequence uint64) *evidence.Checkpoint {
		heads := make([]evidence.Head, 4)
		heads[0].LastSequence = lastSequence
		return group.SignStatement(evidence.NewCheckpointStatement(
			evidence.Interval{Earliest: startTime.Add(offset), Latest: startTime.Add(offset)}, heads))
	}
	old, announced := signCheckpoint(0, 30), signCheckpoint(time.Hour, 270)
	member := NewMember(group.Roster, 0, group.NodeKeys[0], [32]byte{}, old)
	handleMessage := func(data []byte) {
		if _, err := member.HandleMessage(0, 1, data); err != nil {
			t.Fatal(err)
		}
	}
	checkOffer := func(situation string, expected *evidence.Checkpoint) {
		t.Helper()
		handleMessage(encodeQuery(Threshold{BulletinCount: 1, HistoryBytes: 1}))
		if !bytes.Equal(member.TakeOutput().Transfers[0].Data, encodeAnswer(false, expected)) {
			t.Errorf("%s: the answer lacks the checkpoint with %d bulletins", situation, expected.CountBulletins())
		}
	}
	member.SetDelivered(old.Lengths)
	handleMessage(encodeAnnouncement(announced))
	checkOffer("behind", old)
	member.DiscardUncovered()
	member.SetDelivered(announced.Lengths)
	checkOffer("after a discard", old)
	member.SetDelivered(old.Lengths)
	handleMessage(encodeAnnouncement(announced))
	member.SetDelivered(announced.Lengths)
	checkOffer("caught up", announced)
}
