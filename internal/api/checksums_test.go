package api

import (
	"fmt"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

// readPosition returns the position of a subscription with options after recordCount records.
func (f *fixture) readPosition(options client.SubscribeOptions, recordCount int) client.Position {
	f.t.Helper()
	subscription := requireValue(f.client.Subscribe(f.t.Context(), options))(f.t)
	defer subscription.Close()
	for range recordCount {
		requireValue(readNextBody(subscription))(f.t)
	}
	return subscription.GetPosition()
}

func readNextBody(subscription *client.Subscription) (string, error) {
	for {
		if event, err := subscription.ReadEvent(); err != nil {
			return "", err
		} else if event.Record != nil {
			return string(event.Record.Body), nil
		}
	}
}

// Every fixture has the same roster, and its own empty disk.
func TestPositionOfALostHistoryIsRefused(t *testing.T) {
	lost, rebuilt := startFixture(t), startFixture(t)
	lost.deliverTexts(1, "", "XYZ halted")
	rebuilt.deliverTexts(1, "", "ABC halted", "ABC resumed")
	for name, position := range map[string]client.Position{
		"after a record": lost.readPosition(client.SubscribeOptions{}, 1),
		"from sequences": lost.readPosition(client.SubscribeOptions{Position: client.Position{After: client.Sequences{"node-1": 1}}}, 0),
	} {
		_, err := rebuilt.client.Subscribe(t.Context(), client.SubscribeOptions{Position: position})
		expectEqual(t, "the position "+name+" is invalid", client.HasCode(err, client.CodePositionInvalid), true)

		position.Cursor, position.After["node-1"] = "", 2 // The checksum is of another sequence now.
		rebuilt.readPosition(client.SubscribeOptions{Position: position}, 0)
	}
	rebuilt.sendRequest("GET /v1/stream?after=node-1:1", "", client.ChecksumsHeader, "node-1").
		expectProblem(client.CodeInvalidRequest, client.ChecksumsHeader)
}

// The node's disk is the same as after a restore of the backup from which it issued the cursor.
func TestCursorThatHasNotPassedItsSequencesIsComparedToo(t *testing.T) {
	lost, restored := startFixture(t), startFixture(t)
	lost.deliverTexts(1, "", "XYZ halted")
	position := lost.readPosition(client.SubscribeOptions{}, 1)
	restored.updateState(func() { restored.status.Live = false })
	position.Cursor = restored.openStream("after=node-1:1").readProgress().Cursor
	restored.deliverTexts(1, "", "ABC halted", "ABC resumed")
	_, err := restored.client.Subscribe(t.Context(), client.SubscribeOptions{Position: position})
	expectEqual(t, "the position is invalid", client.HasCode(err, client.CodePositionInvalid), true)
}

func TestNodeThatIsBehindAPositionComparesItBeforeAnyRecord(t *testing.T) {
	original := startFixture(t)
	original.deliverTexts(1, "", "XYZ halted")
	position := original.readPosition(client.SubscribeOptions{}, 1)
	for _, first := range []string{"XYZ halted", "ABC halted"} {
		behind := newFixture(t)
		behind.status.Live = false
		subscription := requireValue(behind.startServer().client.Subscribe(t.Context(), client.SubscribeOptions{Position: position}))(t)
		defer subscription.Close()
		event := requireValue(subscription.ReadEvent())(t)
		expectEqual(t, "live", event.Live, false)
		expectEqual(t, "record of the first event", event.Record, nil)
		behind.deliverTexts(1, "", first)
		behind.deliverTexts(1, "", "next")
		body, err := readNextBody(subscription)
		if strings.HasPrefix(first, "XYZ") {
			expectEqual(t, "next body", requireValue(body, err)(t), "next")
		} else {
			expectEqual(t, "the position is invalid", client.HasCode(err, client.CodePositionInvalid), true)
		}
	}
}

func TestUnreadableRecordOfAPositionIsComparedWithAPeersCopy(t *testing.T) {
	f := newFixture(t)
	f.deliverTexts(1, "", "damaged body")
	record := requireValue(f.history.GetRecord(1, 1))(t)
	f.deliverTexts(0, "", "next")
	f.damageBody("damaged body")
	f.startServer()
	checksum := client.ComputeChecksum(&record)
	expectRefusal := func(checksum uint64, code client.Code) {
		t.Helper()
		f.sendRequest("GET /v1/stream?after=node-1:1", "", client.ChecksumsHeader, fmt.Sprint("node-1:", checksum)).expectProblem(code, "")
	}
	expectRefusal(checksum, client.CodeStorageUnavailable)
	f.updateState(func() { f.peerRecords = map[int]evidence.Record{1: record} })
	expectRefusal(checksum+1, client.CodePositionInvalid)
	position := client.Position{
		After: client.Sequences{"node-1": 1}, Checksums: map[string]client.RecordChecksum{"node-1": {Sequence: 1, Checksum: checksum}},
	}
	expectEqual(t, "sequences", f.readPosition(client.SubscribeOptions{Position: position}, 1).After.String(), "node-0:1,node-1:1")
}
