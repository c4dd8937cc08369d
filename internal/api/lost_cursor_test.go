package api

import (
	"errors"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

// startFixtureAtLoss returns a node whose last record is node-1's in epoch 2. node-0 has published sequence 1 and the lost sequence 2.
func startFixtureAtLoss(t *testing.T) (f *fixture, lostLinks []evidence.Delivery) {
	t.Helper()
	f, lostLinks = newFixtureWithLostLinks(t, time.Minute)
	f.deliverTexts(1, "", "epoch 2")
	return f.startServer(), lostLinks
}

func (f *fixture) openStreamAtEpochTwo(query string) (stream *testStream, cursor string) {
	stream = f.openStream(query)
	for {
		if line := stream.readLine(); line.Body == "epoch 2" {
			return stream, line.Cursor
		}
	}
}

func subscribeAtCursor(t *testing.T, f *fixture, cursor string) *client.Subscription {
	t.Helper()
	subscription := requireValue(f.client.Subscribe(t.Context(), client.SubscribeOptions{Position: client.Position{Cursor: cursor}}))(t)
	t.Cleanup(subscription.Close)
	return subscription
}

func TestSubscriberAtACursorGetsLostBulletinsThatReturn(t *testing.T) {
	f, lostLinks := startFixtureAtLoss(t)
	_, cursor := f.openStreamAtEpochTwo("")
	subscription := subscribeAtCursor(t, f, cursor)
	requireValue(f.history.ListParts()[0].DeliverLinks(lostLinks))(t)
	f.deliverTexts(0, "", "after the return")
	for _, expected := range []uint64{2, 3} {
		event := requireValue(subscription.ReadEvent())(t)
		for event.Record == nil {
			event = requireValue(subscription.ReadEvent())(t)
		}
		if event.Record.Sequence != expected {
			t.Fatalf("the sequence of node-0 is %d, expected %d", event.Record.Sequence, expected)
		}
	}
}

func TestSubscriberAtACursorReportsTheGapOfLostBulletins(t *testing.T) {
	f, _ := startFixtureAtLoss(t)
	_, cursor := f.openStreamAtEpochTwo("")
	f.deliverTexts(0, "", "after the loss")
	if body, err := readNextBody(subscribeAtCursor(t, f, cursor)); !errors.Is(err, client.ErrSequenceGap) {
		t.Fatalf("the subscriber gets the body %q and the error %v, expected %v", body, err, client.ErrSequenceGap)
	}
}

func TestCursorKeepsAPositionThatWasSetAfterLostBulletins(t *testing.T) {
	f, _ := startFixtureAtLoss(t)
	_, afterCursor := f.openStreamAtEpochTwo("after=node-0:2")
	_, startCursor := f.openStreamAtEpochTwo("")
	// A cursor without a count of lost bulletins was issued before the loss, or by an earlier release.
	earlierCursor, _, _ := strings.Cut(startCursor, "~lost-")
	cursors := []string{afterCursor, earlierCursor, f.openStream("from=now").readProgress().Cursor}
	for _, cursor := range cursors {
		cursors = append(cursors, f.openStream("cursor="+cursor).readProgress().Cursor)
	}
	f.deliverTexts(0, "", "after the loss")
	for _, cursor := range cursors {
		expectEqual(t, "record after "+cursor, requireValue(readNextBody(subscribeAtCursor(t, f, cursor)))(t), "after the loss")
	}
}

func TestOpenStreamSendsNoRecordAfterLostBulletinsReturn(t *testing.T) {
	f, lostLinks := startFixtureAtLoss(t)
	stream, _ := f.openStreamAtEpochTwo("")
	stream.readProgress() // The stream now waits for one progressInterval.
	requireValue(f.history.ListParts()[0].DeliverLinks(lostLinks))(t)
	f.deliverTexts(0, "", "after the return")
	if lines := string(requireValue(io.ReadAll(stream.lines))(t)); strings.Contains(lines, "after the return") {
		t.Fatalf("the stream ends with %s, expected no sequence 3 before sequence 2", lines)
	}
}

// Another stream has refreshed the shared snapshot while this one waited.
func TestStreamHasNotPassedLostBulletinsThatReturn(t *testing.T) {
	f, lostLinks := startFixtureAtLoss(t)
	stream := requireValue(f.history.NewStream(store.StreamOptions{FromNow: true}))(t)
	expectEqual(t, "HasPassed before the return", requireValue(stream.HasPassed(requireValue(f.history.FindEnd())(t)))(t), true)
	requireValue(f.history.ListParts()[0].DeliverLinks(lostLinks))(t)
	if isPassed, err := stream.HasPassed(requireValue(f.history.FindEnd())(t)); !errors.Is(err, store.ErrCursorInvalid) {
		t.Errorf("HasPassed returns %t and %v, expected ErrCursorInvalid", isPassed, err)
	}
}
