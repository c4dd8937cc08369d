package api

import (
	"errors"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// The group has added elm after the backup, and the subscriber has read its first bulletin.
func TestPositionMayNameAMemberWhoseAdditionARestoreHasUndone(t *testing.T) {
	f := newFixture(t)
	first := testroster.Epoch{Group: f.group, File: f.group.NewRosterFile()}
	f.enterEpoch(first.Recover(evidence.Recovery{SequenceFloor: evidence.ComputeSequenceLimit(startTime)}, f.heads, f.now))
	position := client.Position{After: client.Sequences{"elm": 1}}
	subscription, err := f.startServer().client.Subscribe(t.Context(), client.SubscribeOptions{Position: position})
	if err == nil {
		subscription.Close()
	} else if !client.HasCode(err, client.CodeInvalidRequest) {
		t.Fatal(err)
	}
	knownbug.ExpectFailure(t, "F466", err)
}

// testFollower makes a Server treat its backend as a follower.
type testFollower struct{ *testBackend }

func (testFollower) ListUpstreams() []client.UpstreamStatus { return nil }

func TestFollowerWithoutAQuorumStreamsPastAConfirmedGap(t *testing.T) {
	t.Parallel()
	f, _ := newFixtureWithLostLinks(t, 0)
	f.deliverTexts(0, "", "after the gap")
	f.config.GetBackend, f.config.Follower = nil, testFollower{f.testBackend}
	for confirmed := f.startServer().openStream("from=start"); confirmed.readLine().Body != "after the gap"; {
		continue
	}
	f.updateState(func() { f.status.HasQuorum, f.status.Live = false, false })
	stream, violation := f.openStream("from=start"), errors.New("5 lines of the stream lack the record after the gap")
	for count := 0; count < 5 && violation != nil; count++ {
		if stream.readLine().Body == "after the gap" {
			violation = nil
		}
	}
	knownbug.ExpectFailure(t, "F495", violation)
}
