package api

import (
	"context"
	"slices"
	"testing"

	"github.com/go-json-experiment/json"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/evidence"
)

// The node has skipped its sequences 1 and 2, and fetched sequence 1 of a discarded branch.
func TestOutcomeIsNotTakenFromUnprovenLinks(t *testing.T) {
	f := newFixture(t)
	opening := f.group.Deliver(f.heads, startTime, f.group.SignOpening(0, 1, f.heads[0]))
	deliverBulletin := func(heads []evidence.Head, id string) []evidence.Delivery {
		return f.group.Deliver(heads, startTime, f.group.SignBatch(0, heads[0], startTime, evidence.Content{ID: id}))
	}
	discarded := slices.Concat(opening, deliverBulletin(slices.Clone(f.heads), "halt"))
	deliverBulletin(f.heads, "open")
	bulletin := evidence.Bulletin{Content: evidence.Content{ID: "halt"}, Accepted: startTime}
	f.skippedRecord = new(f.group.BuildRecord(deliverBulletin(f.heads, "halt")[0].Link, 0, &bulletin))
	requireValue(f.store.StartAt(deliverBulletin(f.heads, "resume"), startTime))(t)
	fetch := func(context.Context, []uint64) ([]evidence.Delivery, error) { return discarded, nil }
	requireValue(f.store.FetchOlderLinks(t.Context(), fetch))(t)

	var outcome client.Outcome
	if err := json.Unmarshal(f.startServer().sendRequest("GET /v1/outcome?id=halt", "").requireStatus(200).body, &outcome); err != nil {
		t.Fatal(err)
	}
	expectEqual(t, "sequence", outcome.Record.Sequence, 2)
}
