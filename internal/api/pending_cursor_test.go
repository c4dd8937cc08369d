package api

import (
	"fmt"
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
)

// startPendingStream returns a node that has since delivered body as node-1's sequence 1, and the cursor of a stream that waited
// for that record. Its subscriber had consumed "XYZ halted" there, and node-2's sequence 1.
func startPendingStream(t *testing.T, hasStartCursor bool, body string) (f *fixture, cursor string) {
	t.Helper()
	other, f, query := startFixture(t), startFixture(t), "after=node-1:1,node-2:1"
	if hasStartCursor {
		query += "&cursor=" + f.openStream("").readProgress().Cursor
	}
	for _, node := range []*fixture{other, f} {
		node.deliverTexts(2, "", "consumed")
	}
	other.deliverTexts(1, "", "XYZ halted")
	checksum := client.ComputeChecksum(new(requireValue(other.history.GetRecord(1, 1))(t)))

	f.updateState(func() { f.status.Live = false })
	cursor = f.openStream(query, client.ChecksumsHeader, fmt.Sprint("node-1:", checksum)).readProgress().Cursor
	f.deliverTexts(1, "", body)
	f.deliverTexts(1, "", "next")
	f.updateState(func() { f.status.Live = true })
	return f, cursor
}

func TestCursorOfAPendingComparisonIncludesAfter(t *testing.T) {
	for _, hasStartCursor := range []bool{false, true} {
		f, cursor := startPendingStream(t, hasStartCursor, "XYZ halted")
		f.openStream("cursor=" + cursor).expectBodies("next")
		f.openStream("", "Last-Event-ID", cursor).expectBodies("next")
	}
}

func TestCursorAloneContinuesAPendingComparison(t *testing.T) {
	f, cursor := startPendingStream(t, false, "ABC halted")
	f.sendRequest("GET /v1/stream?cursor="+cursor, "").expectProblem(client.CodePositionInvalid, "node-1 sequence 1")
}

func TestMalformedComparisonInACursorIsRefused(t *testing.T) {
	f := startFixture(t)
	cursor := f.openStream("").readProgress().Cursor
	for _, text := range []string{"~check", "~check.1-1", "~check.1-0-5", "~check.01-1-5", "~check.2-1-5.1-1-5", `~check.1-1-5%22`} {
		f.sendRequest("GET /v1/stream?cursor="+cursor+text, "").requireStatus(400)
	}
	f.sendRequest("GET /v1/stream?cursor=~check.1-1-5", "").requireStatus(400)
	f.sendRequest("GET /v1/stream?cursor="+cursor+"~check.99-1-5", "").expectProblem(client.CodeCursorInvalid, "cursor")
}

func TestPositionOfASubscriberIncludesThePendingComparisonOfItsCursor(t *testing.T) {
	other, f := startFixture(t), startFixture(t)
	other.deliverTexts(1, "", "XYZ halted", "next")
	checksum := client.ComputeChecksum(new(requireValue(other.history.GetRecord(1, 1))(t)))
	reused := startFixture(t)
	reused.deliverTexts(1, "", "ABC halted", "next")
	f.updateState(func() { f.status.Live = false })
	cursor := f.openStream("after=node-1:1", client.ChecksumsHeader, fmt.Sprint("node-1:", checksum)).readProgress().Cursor

	for _, after := range []client.Sequences{nil, {"node-1": 1}} {
		options := client.SubscribeOptions{Position: client.Position{Cursor: cursor, After: after}}
		subscription := requireValue(f.client.Subscribe(t.Context(), options))(t)
		subscription.Close()
		options.Position = subscription.GetPosition()
		options.Position.Cursor = "" // as after cursor_invalid
		requireValue(other.client.Subscribe(t.Context(), options))(t).Close()
		if subscription, err := reused.client.Subscribe(t.Context(), options); err == nil {
			subscription.Close()
			t.Errorf("the position %v is accepted, expected %s", options.Position, client.CodePositionInvalid)
		} else if !client.HasCode(err, client.CodePositionInvalid) {
			t.Errorf("the error is %v, expected %s", err, client.CodePositionInvalid)
		}
	}
}

func TestEarlierSequenceInARequestDoesNotReplaceAPendingComparison(t *testing.T) {
	other, f := startFixture(t), startFixture(t)
	formatChecksum := func(sequence uint64) string {
		return fmt.Sprint("node-1:", client.ComputeChecksum(new(requireValue(other.history.GetRecord(1, sequence))(t))))
	}
	for _, node := range []*fixture{other, f} {
		node.deliverTexts(1, "", "consumed")
	}
	other.deliverTexts(1, "", "XYZ halted")
	f.updateState(func() { f.status.Live = false })
	cursor := f.openStream("after=node-1:2", client.ChecksumsHeader, formatChecksum(2)).readProgress().Cursor
	resumed := f.openStream("after=node-1:1&cursor="+cursor, client.ChecksumsHeader, formatChecksum(1))
	expectEqual(t, "cursor of the resumed stream", resumed.readProgress().Cursor, cursor)
}

func TestSequencesOfACursorAreOmittedIfTheyCannotHoldItsComparison(t *testing.T) {
	f := startFixture(t)
	f.updateState(func() { f.status.Live = false })
	cursor := f.openStream("after=node-1:1", client.ChecksumsHeader, "node-1:5").readProgress().Cursor
	cursor = f.openStream("after=node-1:2&cursor=" + cursor).readProgress().Cursor
	expectEqual(t, "position lacks sequences",
		f.openSubscription(client.SubscribeOptions{Position: client.Position{Cursor: cursor}}).GetPosition().After == nil, true)
}
