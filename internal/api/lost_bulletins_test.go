package api

import (
	"fmt"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// startFixtureWithLoss returns a node in epoch 2. node-0 has published sequence 1 in minute 0, the lost sequence 2 in
// minute 1, and sequences 3 to 302 in minute 10. The closing is in minute 2.
func startFixtureWithLoss(t *testing.T) *fixture {
	t.Helper()
	f, _ := startFixtureWithLostLinks(t, time.Minute)
	return f
}

// startFixtureWithLostLinks is startFixtureWithLoss for a lost bulletin that is stamped at lostOffset from minute 0.
func startFixtureWithLostLinks(t *testing.T, lostOffset time.Duration) (f *fixture, lostLinks []evidence.Delivery) {
	t.Helper()
	f, lostLinks = newFixtureWithLostLinks(t, lostOffset)
	f.deliverTexts(0, "", make([]string, 300)...)
	return f.startServer(), lostLinks
}

// newFixtureWithLostLinks is startFixtureWithLostLinks without a server, and without records in epoch 2.
func newFixtureWithLostLinks(t *testing.T, lostOffset time.Duration) (f *fixture, lostLinks []evidence.Delivery) {
	t.Helper()
	f, lostAt := newFixture(t), startTime.Add(lostOffset)
	opening := f.group.Deliver(f.heads, min(f.now, lostAt), f.group.SignOpening(0, 1, f.heads[0])) // No voter echoes a batch before it.
	requireNoError(t, f.store.Commit([]store.Write{{Deliveries: opening}}))
	requireValue(f.deliverBatch(0, evidence.Content{ID: "kept"}))(t)
	first, heads := testroster.Epoch{Group: f.group, File: f.group.NewRosterFile()}, f.heads
	lostLinks = first.Deliver(heads, lostAt, first.SignBatch(0, heads[0], lostAt, evidence.Content{ID: "lost"}))
	second := first.Adopt(first.NewSuccessor(nil, nil), heads, f.now.Add(time.Minute))
	requireNoError(t, f.history.AddEpochs(second.File))
	closed := f.history.ListParts()[0]
	requireNoError(t, closed.RecordLoss())
	requireValue(closed.DeliverLinks(nil))(t)
	f.group, f.store, f.now = second.Group, f.history.GetLastPart().Store, f.now.Add(9*time.Minute)
	f.heads, f.checkpoints = requireValue(f.store.Recover())(t).Heads, checkpoint.NewLog(second.Roster, t.TempDir())
	t.Cleanup(func() { f.store.Close() })
	return f, lostLinks
}

func TestAnswerThatMayOmitALostBulletinIsNeverComplete(t *testing.T) {
	f := startFixtureWithLoss(t)
	selectMinutes := func(from, to time.Duration) string {
		return fmt.Sprintf("from_time=%s&to_time=%s", startTime.Add(from*time.Minute-time.Second), startTime.Add(to*time.Minute))
	}
	earlier, lost, later := selectMinutes(-9, -1), selectMinutes(1, 1), selectMinutes(5, 99)
	for _, path := range []string{
		"export?" + lost, "export?" + selectMinutes(1, 99), "export?prove_complete=true&" + later,
		"bulletins?" + lost, "bulletins?sender=node-0", "bulletins?topic=other", "bulletins?sender=node-0&id=lost", "outcome?id=lost",
	} {
		t.Log(path)
		f.sendRequest("GET /v1/"+path, "").expectProblem(client.CodeNotStored, "sequences 2 to 2 of node-0")
	}
	for _, path := range []string{
		"export?" + earlier, "export?" + later, "export?sender=node-1&" + lost, "export?to_sequence=1&" + lost,
		"bulletins?" + earlier, "bulletins?" + later, "bulletins?sender=node-1", "bulletins?sender=node-0&id=kept",
		"outcome?id=kept", "outcome?id=unused&from_time=" + startTime.Add(5*time.Minute).String(),
	} {
		t.Log(path)
		f.sendRequest("GET /v1/"+path, "").requireStatus(200)
	}
	export := f.sendRequest("GET /v1/export?allow_stale=true&"+lost, "").requireStatus(200)
	expectEqual(t, "header of a partial export", export.header.Get(client.MayBePartialHeader), "true")
	page := decodeResponse[client.Page](f.sendRequest("GET /v1/bulletins?allow_stale=true&sender=node-0", "").requireStatus(200))
	expectEqual(t, "may_be_partial of a search", page.MayBePartial, true)
}

// A faulty sender has had sequence 2 stamped five minutes before sequence 1.
func TestSearchForALostBulletinThatPredatesItsPredecessorIsRefused(t *testing.T) {
	f, _ := startFixtureWithLostLinks(t, -5*time.Minute)
	response := f.sendRequest("GET /v1/bulletins?to_time="+startTime.Add(-4*time.Minute).String(), "")
	response.expectProblem(client.CodeNotStored, "sequences 2 to 2 of node-0")
}

func TestCursorDoesNotSkipLostLinksThatAreSuppliedAgain(t *testing.T) {
	f, lostLinks := startFixtureWithLostLinks(t, time.Minute)
	f.deliverTexts(0, "", "read", "unread")
	stream := f.openStream("")
	afterGap := stream.readLine()
	for afterGap.Body != "read" {
		afterGap = stream.readLine()
	}
	resumed := requireValue(f.client.Subscribe(t.Context(), client.SubscribeOptions{Position: client.Position{Cursor: afterGap.Cursor}}))(t)
	defer resumed.Close()
	expectEqual(t, "record after the cursor", requireValue(readNextBody(resumed))(t), "unread")
	requireValue(f.history.ListParts()[0].DeliverLinks(lostLinks))(t)
	f.sendRequest("GET /v1/bulletins/node-0/2", "").requireStatus(200)

	f.sendRequest("GET /v1/stream?cursor="+afterGap.Cursor, "").expectProblem(client.CodeCursorInvalid, "cursor")
	requireValue(io.ReadAll(stream.lines))(t) // The open stream ends too.
}

func TestSubscriberOfATopicStopsAtLostBulletinsUntilTheyReturn(t *testing.T) {
	f, lostLinks := startFixtureWithLostLinks(t, time.Minute)
	f.deliverTexts(0, "halt", "after the loss")
	subscribeToTopic := func(position client.Position) *client.Subscription {
		subscription := requireValue(f.client.Subscribe(t.Context(), client.SubscribeOptions{Topic: "halt", Position: position}))(t)
		t.Cleanup(subscription.Close)
		return subscription
	}
	stopped := subscribeToTopic(client.Position{})
	if body, err := readNextBody(stopped); !client.HasCode(err, client.CodeNotStored) {
		t.Fatalf("the subscriber gets the body %q and the error %v, expected %s", body, err, client.CodeNotStored)
	}
	skipping := subscribeToTopic(client.Position{After: client.Sequences{"node-0": 2}})
	expectEqual(t, "record after the lost sequence", requireValue(readNextBody(skipping))(t), "after the loss")

	requireValue(f.history.ListParts()[0].DeliverLinks(lostLinks))(t)
	expectEqual(t, "record after the return", requireValue(readNextBody(subscribeToTopic(stopped.GetPosition())))(t), "after the loss")
}

func TestExportAcrossALossAdvisesOneExportForEachSide(t *testing.T) {
	f := startFixtureWithLoss(t)
	path := "GET /v1/export?from_time=" + startTime.Add(-time.Minute).String()
	f.sendRequest(path, "").expectProblem(client.CodeNotStored, "each side of them separately")
	for _, bound := range []string{"&to_sequence=1", "&from_sequence=3"} {
		f.sendRequest(path+"&allow_stale=true&sender=node-0"+bound, "").requireStatus(200)
	}
}

func TestExportAcrossALossIsPartialWithAllowStale(t *testing.T) {
	response := startFixtureWithLoss(t).sendRequest("GET /v1/export?allow_stale=true&from_time="+startTime.Add(-time.Minute).String(), "")
	var violation error
	if response.status != http.StatusOK {
		response.expectProblem(client.CodeNotStored, "each side of them separately")
		violation = fmt.Errorf("the export is refused: %s", response.body)
	}
	knownbug.ExpectFailure(t, "F149", violation)
}
