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

// A later record of the sender, with any topic, would raise the subscriber's sequence past the lost one.
func TestTopicStreamRefusesACursorWhoseSequencesPrecedeLostBulletins(t *testing.T) {
	f, _ := startFixtureAtLoss(t)
	stream, cursor := f.openStreamAtEpochTwo("")
	f.deliverTexts(0, "quote", "other topic")
	_, err := f.client.Subscribe(t.Context(), client.SubscribeOptions{Topic: "halt", Position: client.Position{Cursor: cursor}})
	if !client.HasCode(err, client.CodeNotStored) {
		t.Fatalf("the error is %v, expected %s", err, client.CodeNotStored)
	}

	afterGap := stream.readLine()
	for afterGap.Body != "other topic" {
		afterGap = stream.readLine()
	}
	for _, position := range []string{afterGap.Cursor, cursor + "&after=node-0:2", cursor + "&sender=node-1"} {
		f.openStream("topic=halt&cursor=" + position).readProgress()
	}
}

func TestSubscriberReportsLostBulletinsOfASilentSender(t *testing.T) {
	f, lostLinks := startFixtureAtLoss(t)
	// readProgressEvents reads enough progress lines for the stream to enter epoch 2 and for one reconnection.
	readProgressEvents := func(options client.SubscribeOptions) (subscription *client.Subscription, err error) {
		subscription = requireValue(f.client.Subscribe(t.Context(), options))(t)
		t.Cleanup(subscription.Close)
		for progressCount := 0; progressCount < 2 && err == nil; {
			var event client.Event
			if event, err = subscription.ReadEvent(); event.Record == nil && strings.Contains(event.Cursor, "~lost-") {
				progressCount++
			}
		}
		return subscription, err
	}
	for _, options := range []client.SubscribeOptions{
		{Sender: "node-1"}, {FromNow: true}, {Position: client.Position{After: client.Sequences{"node-0": 2}}},
	} {
		requireValue(readProgressEvents(options))(t)
	}
	stopped, err := readProgressEvents(client.SubscribeOptions{})
	if _, nextErr := stopped.ReadEvent(); !errors.Is(err, client.ErrSequenceGap) || !errors.Is(nextErr, client.ErrSequenceGap) {
		t.Fatalf("the errors are %v and %v, expected %v twice", err, nextErr, client.ErrSequenceGap)
	}
	requireValue(f.history.ListParts()[0].DeliverLinks(lostLinks))(t)
	requireValue(readNextBody(stopped))(t)
	expectEqual(t, "sequence after the return", stopped.GetPosition().After["node-0"], 2)
}
