package api

import (
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// The group has added elm after the backup, and the subscriber has read its first bulletin.
func TestPositionMayNameAMemberWhoseAdditionARestoreHasUndone(t *testing.T) {
	f := newFixture(t)
	first := testroster.Epoch{Group: f.group, File: f.group.NewRosterFile()}
	f.enterEpoch(first.Recover(evidence.Recovery{SequenceFloor: evidence.ComputeSequenceLimit(startTime)}, f.heads, f.now))
	floor, node := f.history.GetLastPart().File.GetSequenceFloor(), f.startServer().client
	f.deliverTexts(0, "", "after the restore")
	position := client.Position{After: client.Sequences{"elm": 1}}
	subscription := requireValue(node.Subscribe(t.Context(), client.SubscribeOptions{Position: position}))(t)
	defer subscription.Close()
	var lost client.Sequences
	for event := (client.Event{}); event.Record == nil; {
		var err error
		event, err = subscription.ReadEvent()
		if loss, isLoss := errors.AsType[*client.LossError](err); isLoss {
			lost = loss.Lost
			subscription.AcceptLoss()
		} else {
			requireNoError(t, err)
		}
	}
	expectEqual(t, "end of the reported loss of elm", lost["elm"], floor)
	expectEqual(t, "position of elm", subscription.GetPosition().After["elm"], floor)

	position.After["elm"] = floor + 1
	_, err := node.Subscribe(t.Context(), client.SubscribeOptions{Position: position})
	expectEqual(t, "a sequence above the floor is refused", client.HasCode(err, client.CodeInvalidRequest), true)
}

func TestMisspelledSenderIsRefusedAfterARestore(t *testing.T) {
	t.Parallel()
	f := newFixture(t)
	f.deliverTexts(0, "", "first", "second")
	first := testroster.Epoch{Group: f.group, File: f.group.NewRosterFile()}
	f.enterEpoch(first.Recover(evidence.Recovery{SequenceFloor: evidence.ComputeSequenceLimit(startTime)}, f.heads, f.now))
	f.deliverTexts(1, "", "after the restore")
	floor, node := f.history.GetLastPart().File.GetSequenceFloor(), f.startServer().client
	for name, test := range map[string]struct {
		after     client.Sequences
		checksums map[string]client.RecordChecksum
		sender    string
		isRefused bool
	}{
		"misspelled sender":            {after: client.Sequences{"noed-0": 2}, isRefused: true},
		"misspelled sender at its gap": {after: client.Sequences{"noed-0": floor, "node-1": floor}, isRefused: true},
		"misspelled selected sender":   {after: client.Sequences{"noed-0": 2}, sender: "node-0", isRefused: true},
		"undone sender":                {after: client.Sequences{"node-0": 2, "elm": 1}},
		"undone sender, other filter":  {after: client.Sequences{"elm": 1}, sender: "node-1"},
		"undone sender with a record": {
			after: client.Sequences{"elm": 1}, checksums: map[string]client.RecordChecksum{"elm": {Sequence: 1, Checksum: 7}},
		},
	} {
		position := client.Position{After: test.after, Checksums: test.checksums}
		subscription, err := node.Subscribe(t.Context(), client.SubscribeOptions{Position: position, Sender: test.sender})
		if err == nil {
			subscription.Close()
		}
		isRefused := client.HasCode(err, client.CodeInvalidRequest) && strings.Contains(err.Error(), "noed-0")
		if isRefused != test.isRefused || !isRefused && err != nil {
			t.Errorf("%s: the error is %v, expected a refusal that names the sender: %t", name, err, test.isRefused)
		}
	}
}

// testFollower makes a Server treat its backend as a follower.
type testFollower struct{ *testBackend }

func (testFollower) ListUpstreams() []client.UpstreamStatus { return nil }

// startFollowerWithoutAQuorum returns the record after a gap, which the follower has streamed while it had a quorum.
func startFollowerWithoutAQuorum(t *testing.T) (*fixture, testLine) {
	t.Helper()
	f, _ := newFixtureWithLostLinks(t, 0)
	f.deliverTexts(0, "", "after the gap")
	f.deliverTexts(0, "", "last")
	f.config.GetBackend, f.config.Follower = nil, testFollower{f.testBackend}
	var line testLine
	for confirmed := f.startServer().openStream("from=start"); line.Body != "after the gap"; {
		line = confirmed.readLine()
	}
	f.updateState(func() { f.status.HasQuorum, f.status.Live = false, false })
	return f, line
}

func TestFollowerWithoutAQuorumResumesAPositionAfterAGap(t *testing.T) {
	t.Parallel()
	f, passed := startFollowerWithoutAQuorum(t)
	firstSequence := f.history.GetLastPart().Store.GetHead(0).LastSequence - 1
	for _, query := range []string{"cursor=" + passed.Cursor, fmt.Sprint("sender=node-0&after=node-0:", firstSequence)} {
		stream := f.openStream(query)
		for count := 0; stream.readLine().Body != "last"; count++ {
			if count == 5 {
				t.Fatalf("5 lines of the stream with %s lack the next record", query)
			}
		}
	}
}

// The quorum may be missing because the group has restored other backups, which have the bulletins of the gap.
func TestFollowerWithoutAQuorumReportsNoNewLoss(t *testing.T) {
	t.Parallel()
	f, _ := startFollowerWithoutAQuorum(t)
	stream := f.openStream("after=node-0:1")
	for range 4 {
		if line := stream.readText(""); strings.Contains(line, `"lost"`) || !strings.Contains(line, `"progress"`) {
			t.Fatalf("the line is %s, expected a progress line without a loss", line)
		}
	}
}
