package api

import (
	"context"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

// The group has reused sequence 1, and the node has started from a checkpoint after it.
func TestPositionOfALostHistoryIsRefusedBeforeACheckpoint(t *testing.T) {
	lost, skipping := startFixture(t), newFixture(t)
	lost.deliverTexts(1, "", "XYZ halted")
	position := lost.readPosition(client.SubscribeOptions{}, 1)
	position.Cursor = ""

	group, heads := skipping.group, skipping.heads
	group.Deliver(heads, startTime, group.SignOpening(1, 1, heads[1]))
	var lastLinks []evidence.Delivery
	var records []evidence.Record
	for _, body := range []string{"ABC halted", "ABC resumed"} {
		bulletin := evidence.Bulletin{Content: evidence.Content{Body: []byte(body)}, Accepted: startTime}
		lastLinks = group.Deliver(heads, startTime, group.SignBatch(1, heads[1], startTime, bulletin.Content))
		records = append(records, group.BuildRecord(lastLinks[0].Link, 0, &bulletin))
	}
	requireValue(skipping.store.StartAt(lastLinks, startTime))(t)

	skipping.startServer()
	requireRefusal := func(code client.Code) {
		t.Helper()
		if _, err := skipping.client.Subscribe(t.Context(), client.SubscribeOptions{Position: position}); !client.HasCode(err, code) {
			t.Fatalf("error is %v, expected %s", err, code)
		}
	}
	waiting := requireValue(skipping.client.Subscribe(t.Context(), client.SubscribeOptions{Position: position}))(t)
	defer waiting.Close()
	for range 2 {
		if event := requireValue(waiting.ReadEvent())(t); event.Record != nil || event.Live {
			t.Fatalf("event is %+v before the comparison, expected a progress line that is not live", event)
		}
	}
	skipping.updateState(func() { skipping.peerRecords = map[int]evidence.Record{1: records[0]} })
	requireRefusal(client.CodePositionInvalid)
	_, err := readNextBody(waiting)
	expectEqual(t, "the waiting position is invalid", client.HasCode(err, client.CodePositionInvalid), true)

	position.Checksums = map[string]client.RecordChecksum{"node-1": {Sequence: 1, Checksum: client.ComputeChecksum(&records[0])}}
	subscription := requireValue(skipping.client.Subscribe(t.Context(), client.SubscribeOptions{Position: position}))(t)
	defer subscription.Close()
	expectEqual(t, "record after a position of this history", requireValue(readNextBody(subscription))(t), "ABC resumed")
}

func TestCursorOfAPendingComparisonDoesNotEndIt(t *testing.T) {
	lost, skipping := startFixture(t), newFixture(t)
	lost.deliverTexts(1, "", "XYZ halted")
	position := lost.readPosition(client.SubscribeOptions{}, 1)
	position.Cursor = ""

	group, heads := skipping.group, skipping.heads
	links := group.Deliver(heads, startTime, group.SignOpening(1, 1, heads[1]))
	for _, body := range []string{"ABC halted", "ABC resumed"} {
		batch := group.SignBatch(1, heads[1], startTime, evidence.Content{Body: []byte(body)})
		links = slices.Concat(links, group.Deliver(heads, startTime, batch))
	}
	requireValue(skipping.store.StartAt(links[2:], startTime))(t)
	waiting := requireValue(skipping.startServer().client.Subscribe(t.Context(), client.SubscribeOptions{Position: position}))(t)
	requireValue(waiting.ReadEvent())(t)
	waiting.Close()

	fetch := func(context.Context, []uint64) ([]evidence.Delivery, error) { return links[:2], nil }
	expectEqual(t, "the history is complete", requireValue(skipping.store.FetchOlderLinks(t.Context(), fetch))(t), true)
	resumed, err := skipping.client.Subscribe(t.Context(), client.SubscribeOptions{Position: waiting.GetPosition()})
	if err == nil {
		resumed.Close()
	}
	expectEqual(t, "the position is invalid", client.HasCode(err, client.CodePositionInvalid), true)
}
