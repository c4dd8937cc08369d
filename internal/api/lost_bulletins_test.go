package api

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/checkpoint"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// startFixtureWithLoss returns a node in epoch 2. node-0 has published sequence 1 in minute 0, the lost sequence 2 in
// minute 1, and sequences 3 to 302 in minute 10. The closing is in minute 2, and its successor declares the loss.
func startFixtureWithLoss(t *testing.T) *fixture {
	t.Helper()
	return startFixtureWithLostLinks(t, time.Minute)
}

// startFixtureWithLostLinks is startFixtureWithLoss for a lost bulletin that is stamped at lostOffset from minute 0.
func startFixtureWithLostLinks(t *testing.T, lostOffset time.Duration) *fixture {
	t.Helper()
	f, _ := newFixtureWithLostLinks(t, lostOffset)
	f.deliverTexts(0, "", make([]string, 300)...)
	return f.startServer()
}

// newFixtureWithLostLinks is startFixtureWithLostLinks without a server, and without records in epoch 2.
func newFixtureWithLostLinks(t *testing.T, lostOffset time.Duration) (f *fixture, lostLinks []evidence.Delivery) {
	t.Helper()
	f, lostAt := newFixture(t), startTime.Add(lostOffset)
	opening := f.group.Deliver(f.heads, min(f.now, lostAt), f.group.SignOpening(0, 1, f.heads[0])) // No voter echoes a batch before it.
	requireNoError(t, f.store.Commit([]store.Write{{Deliveries: opening}}))
	requireValue(f.deliverBatch(0, evidence.Content{ID: "kept"}))(t)
	first, heads := testroster.Epoch{Group: f.group, File: f.group.NewRosterFile()}, slices.Clone(f.heads)
	lostLinks = first.Deliver(heads, lostAt, first.SignBatch(0, heads[0], lostAt, evidence.Content{ID: "lost"}))
	loss := evidence.Loss{Epoch: 1, Sender: "node-0", After: f.heads[0].Position, LastHeight: heads[0].Height, LastSequence: 2}
	f.enterEpoch(first.Recover(evidence.Recovery{Losses: []evidence.Loss{loss}}, heads, f.now.Add(time.Minute)))
	return f, lostLinks
}

// enterEpoch continues in next, 9 minutes later.
func (f *fixture) enterEpoch(next testroster.Epoch) {
	requireNoError(f.t, f.history.AddEpochs(next.File))
	opened := f.history.GetLastPart().Store
	f.group, f.store, f.now = next.Group, opened, f.now.Add(9*time.Minute)
	f.heads, f.checkpoints = requireValue(opened.Recover())(f.t).Heads, checkpoint.NewLog(next.Roster, f.t.TempDir())
	f.t.Cleanup(func() { opened.Close() })
}

func TestAnswerThatMayOmitALostBulletinIsNeverComplete(t *testing.T) {
	f := startFixtureWithLoss(t)
	selectMinutes := func(from, to time.Duration) string {
		return fmt.Sprintf("from_time=%s&to_time=%s", startTime.Add(from*time.Minute-time.Second), startTime.Add(to*time.Minute))
	}
	earlier, lost, later := selectMinutes(-9, -1), selectMinutes(1, 1), selectMinutes(5, 99)
	for _, query := range []string{
		lost, "allow_stale=true&" + lost, selectMinutes(1, 99), "prove_complete=true&" + selectMinutes(5, 9), "",
	} {
		header := f.sendRequest("GET /v1/export?"+query, "").requireStatus(200).header
		expectEqual(t, "headers of the export "+query,
			header.Get(client.CompleteThroughHeader)+header.Get(client.MayBePartialHeader)+" "+header.Get(client.LostHeader),
			"true node-0:2")
	}
	for _, query := range []string{lost, "sender=node-0", "allow_stale=true&sender=node-0", "topic=other", "sender=node-0&id=lost"} {
		f.expectLostInSearch(query, "node-0:2")
	}
	for _, path := range []string{
		"outcome?id=lost", "bulletins/node-0/2", "bulletins/node-0/2/proof", "export?from_sequence=2&to_sequence=2",
	} {
		f.sendRequest("GET /v1/"+path, "").expectProblem(client.CodeNotStored, "sequences 2 to 2 of node-0")
	}
	for _, query := range []string{earlier, later, "sender=node-1&" + lost, "to_sequence=1&" + lost} {
		header := f.sendRequest("GET /v1/export?"+query, "").requireStatus(200).header
		expectEqual(t, "headers of the export "+query, header.Get(client.MayBePartialHeader)+header.Get(client.LostHeader), "")
	}
	for _, query := range []string{earlier, later, "sender=node-1", "sender=node-0&id=kept"} {
		f.expectLostInSearch(query, "")
	}
	for _, query := range []string{"id=kept", "id=unused&from_time=" + startTime.Add(5*time.Minute).String()} {
		f.sendRequest("GET /v1/outcome?"+query, "").requireStatus(200)
	}
}

func (f *fixture) expectLostInSearch(query, expected string) {
	f.t.Helper()
	page := decodeResponse[client.Page](f.sendRequest("GET /v1/bulletins?"+query, "").requireStatus(200))
	isPartial := expected != ""
	if page.Lost.String() != expected || page.MayBePartial != isPartial || (page.CompleteThrough == nil) != isPartial {
		f.t.Errorf("the search %q has %+v, expected the lost sequences %q", query, page.Completeness, expected)
	}
}

// A faulty sender has had sequence 2 stamped five minutes before sequence 1.
func TestSearchForALostBulletinThatPredatesItsPredecessorIsPartial(t *testing.T) {
	f := startFixtureWithLostLinks(t, -5*time.Minute)
	f.expectLostInSearch("to_time="+startTime.Add(-4*time.Minute).String(), "node-0:2")
}

func TestSearchForAnIDThatWasPublishedAgainNamesTheGap(t *testing.T) {
	f := startFixtureWithLoss(t)
	requireValue(f.deliverBatch(0, evidence.Content{ID: "lost"}))(t)
	f.expectLostInSearch("sender=node-0&id=lost", "node-0:2")
}

func TestQueryRecordsEndsWithTheLoss(t *testing.T) {
	recordCount, lastError := 0, error(nil)
	for record, err := range startFixtureWithLoss(t).client.QueryRecords(t.Context(), client.Query{}) {
		if lastError = err; record != nil {
			recordCount++
		}
	}
	expectEqual(t, "record count", recordCount, 301)
	expectLoss(t, lastError, "node-0:2")
}

func TestLossThatAnEarlierReleaseRecordedIsReported(t *testing.T) {
	f := newFixture(t)
	f.deliverTexts(0, "", "kept")
	first, heads := testroster.Epoch{Group: f.group, File: f.group.NewRosterFile()}, slices.Clone(f.heads)
	first.Deliver(heads, f.now, first.SignBatch(0, heads[0], f.now, evidence.Content{ID: "lost"}))
	requireNoError(t, os.WriteFile(filepath.Join(f.history.GetLastPart().Directory, "lost-links"), nil, 0o600))
	f.enterEpoch(first.Adopt(first.NewSuccessor(nil, nil), heads, f.now))
	f.deliverTexts(0, "", "epoch 2")
	f.startServer()

	f.expectLostInSearch("", "node-0:2")
	for _, path := range []string{
		"bulletins/node-0/2", "outcome?id=lost", "export", "export?prove_complete=true&to_time=" + startTime.String(),
	} {
		f.sendRequest("GET /v1/"+path, "").expectProblem(client.CodeNotStored, "sequences 2 to 2 of node-0")
	}
	for _, bound := range []string{"to_sequence=1", "from_sequence=3"} {
		f.sendRequest("GET /v1/export?"+bound, "").requireStatus(200)
	}
	_, err := readNextBody(f.openSubscription(client.SubscribeOptions{Topic: "halt"}))
	expectLoss(t, err, "node-0:2")
	f.openStream("cursor=" + f.openStream("from=now").readProgress().Cursor + "~lost-1").readProgress()
}
