package api

import (
	"context"
	"slices"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/nodeerror"
)

// newFixtureWithUnprovenLink returns a node that has skipped its sequences 1 and 2, and fetched sequence 1
// of a discarded branch, with discardedID. Sequence 2 has the id halt, and sequence 3 the id resume.
func newFixtureWithUnprovenLink(t *testing.T, discardedID string) *fixture {
	t.Helper()
	f := newFixture(t)
	opening := f.group.Deliver(f.heads, startTime, f.group.SignOpening(0, 1, f.heads[0]))
	deliverBulletin := func(heads []evidence.Head, id string) []evidence.Delivery {
		return f.group.Deliver(heads, startTime, f.group.SignBatch(0, heads[0], startTime, evidence.Content{ID: id}))
	}
	discarded := slices.Concat(opening, deliverBulletin(slices.Clone(f.heads), discardedID))
	deliverBulletin(f.heads, "open")
	bulletin := evidence.Bulletin{Content: evidence.Content{ID: "halt"}, Accepted: startTime}
	f.skippedRecord = new(f.group.BuildRecord(deliverBulletin(f.heads, "halt")[0].Link, 0, &bulletin))
	requireValue(f.store.StartAt(deliverBulletin(f.heads, "resume"), startTime))(t)
	fetch := func(context.Context, []uint64) ([]evidence.Delivery, error) { return discarded, nil }
	requireValue(f.store.FetchOlderLinks(t.Context(), fetch))(t)
	return f
}

func expectDeliveredSequence(t *testing.T, f *fixture, id string, expected uint64) {
	t.Helper()
	var outcome client.Outcome
	if err := json.Unmarshal(f.startServer().sendRequest("GET /v1/outcome?id="+id, "").requireStatus(200).body, &outcome); err != nil {
		t.Fatal(err)
	} else if outcome.Record == nil {
		t.Fatalf("state is %s, expected delivered", outcome.State)
	}
	expectEqual(t, "sequence", outcome.Record.Sequence, expected)
}

func TestOutcomeIsNotTakenFromUnprovenLinks(t *testing.T) {
	expectDeliveredSequence(t, newFixtureWithUnprovenLink(t, "halt"), "halt", 2)
}

func TestOutcomeIsFoundAfterAnUnprovenMatch(t *testing.T) {
	f := newFixtureWithUnprovenLink(t, "resume")
	f.skippedRecord = nil
	expectDeliveredSequence(t, f, "resume", 3)
}

func TestOutcomeOfASkippedIDIsDroppedOnlyByThePeersAnswer(t *testing.T) {
	for expected, skippedError := range map[int]error{200: nil, 503: nodeerror.ErrCatchingUp} {
		f := newFixtureWithUnprovenLink(t, "other")
		f.skippedRecord, f.skippedError = nil, skippedError
		f.startServer().sendRequest("GET /v1/outcome?id=unused", "").requireStatus(expected)
	}
}
