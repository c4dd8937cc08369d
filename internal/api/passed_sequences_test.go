package api

import (
	"context"
	"os"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

func TestCursorIsConvertedToSequences(t *testing.T) {
	f := startFixture(t).deliverSample()
	stream := f.openStream("")
	expectSequences := func(cursor, expected string) {
		t.Helper()
		position := f.readPosition(client.SubscribeOptions{Position: client.Position{Cursor: cursor}}, 0)
		expectEqual(t, "After is set", position.After != nil, true)
		expectEqual(t, "After", position.After.String(), expected)
		expectEqual(t, "checksum count", len(position.Checksums), len(position.After))
	}
	expectSequences(stream.readProgress().Cursor, "")
	expectSequences(stream.expectBodies("a1"), "node-0:1")
	expectSequences(stream.expectBodies("a2"), "node-0:2")
	expectSequences(stream.expectBodies("b1"), "node-0:2,node-1:1")
	expectSequences(stream.expectBodies("a3 c1"), "node-0:3,node-1:1,node-2:1")
	expectSequences(f.openStream("after=node-2:1").expectBodies("a1"), "node-0:1,node-2:1")
}

func TestPositionOfATopicAdvancesPastOtherTopics(t *testing.T) {
	f := startFixture(t).deliverSample()
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	subscription := requireValue(f.client.Subscribe(ctx, client.SubscribeOptions{Topic: "halt"}))(t)
	defer subscription.Close()
	var records []evidence.Record
	for subscription.GetPosition().After.String() != "node-0:3,node-1:1,node-2:1" {
		if event := requireValue(subscription.ReadEvent())(t); event.Record != nil {
			records = append(records, *event.Record)
		}
	}
	expectEqual(t, "bodies", joinBodies(records), "a1 a2 b1")

	// A group that has reused the sequence of another topic's record must not skip the new one.
	rebuilt, position := startFixture(t), subscription.GetPosition()
	rebuilt.deliverTexts(0, "halt", "a1", "a2")
	rebuilt.deliverTexts(1, "halt", "b1")
	rebuilt.deliverTexts(0, "halt", "other")
	position.Cursor = ""
	_, err := rebuilt.client.Subscribe(t.Context(), client.SubscribeOptions{Topic: "halt", Position: position})
	expectEqual(t, "a reused sequence is position_invalid", client.HasCode(err, client.CodePositionInvalid), true)
}

func TestProgressLinesContinueWhileAPositionIsUnconfirmed(t *testing.T) {
	f := newFixture(t)
	f.status.Live, f.catchUp = false, func() { <-t.Context().Done() }
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	position := client.Position{After: client.Sequences{"node-0": 9}}
	subscription := requireValue(f.startServer().client.Subscribe(ctx, client.SubscribeOptions{Position: position}))(t)
	defer subscription.Close()
	for range 3 {
		expectEqual(t, "live", requireValue(subscription.ReadEvent())(t).Live, false)
	}
}

func TestTokenOfBothFilesNeverGainsThePublishRole(t *testing.T) {
	f := startFixture(t)
	expectStatus := func(expected int) {
		t.Helper()
		f.sendRequest("POST /v1/bulletins", `{"body":"x"}`, "Authorization", "Bearer "+readToken).requireStatus(expected)
	}
	writeFile(t, f.config.TokenFile, publishToken+"\n"+readToken+"\n")
	expectStatus(403)
	requireNoError(t, os.Chmod(f.config.ReadTokenFile, 0o644))
	expectStatus(401)
	expectStatus(401)
	f.sendRequest("POST /v1/bulletins", `{"body":"x"}`).requireStatus(201)
	requireNoError(t, os.Remove(f.config.ReadTokenFile))
	writeFile(t, f.config.ReadTokenFile, secondToken)
	expectStatus(201)
}

func TestUnchangedLastRecordIsNotReadAgain(t *testing.T) {
	f := newFixture(t)
	f.deliverTexts(1, "", "quiet body")
	f.deliverTexts(0, "", "first")
	first := readEndSnapshot(t.Context(), f.history, nil)
	f.deliverTexts(0, "", "second")
	f.damageBody("quiet body")
	second := readEndSnapshot(t.Context(), f.history, first)
	expectEqual(t, "sequence of the quiet sender", second.lastRecords[1].Sequence, 1)
	expectEqual(t, "record of the quiet sender", second.lastRecords[1], first.lastRecords[1])
	expectEqual(t, "sequence of the other sender", second.lastRecords[0].Sequence, 2)
	expectEqual(t, "damaged link count", len(f.store.GetDamage()), 0)
}

func TestStreamDoesNotWaitForTheReadOfTheLastRecords(t *testing.T) {
	f := newFixture(t)
	f.deliverTexts(1, "", "quiet body")
	var cache endCache
	expectEqual(t, "first snapshot", cache.getSnapshot(f.history), nil)
	waitUntil(t, "the refresh has ended", func() bool { return cache.getSnapshot(f.history) != nil })
	expectEqual(t, "sequence", cache.getSnapshot(f.history).lastRecords[1].Sequence, 1)
}
