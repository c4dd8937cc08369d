package checker_test

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/client"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/checker"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
)

// addState gives both records one key, and adds an answer for its latest bulletin.
func addState(r *run, sequences ...uint64) *history.Listing {
	r.Records[0].Key, r.Records[1].Key = "XYZ", "XYZ"
	listing := addListing(r, history.TimeOrder, sequences...)
	listing.IsLatestPerKey, listing.Position = true, []uint64{2, 0, 0, 0}
	return listing
}

func TestSearchesInTimeOrder(t *testing.T) {
	runCases(t, []testCase{
		{"descending", "", func(r *run) { addListing(r, history.TimeOrder, 2, 1).Order = client.OrderTimeDescending }},
		{"wrong order", checker.Completeness, func(r *run) { addListing(r, history.TimeOrder, 2, 1) }},
		{"repeated record", checker.Completeness, func(r *run) { addListing(r, history.TimeOrder, 1, 2, 2) }},
		{"ignored filter", checker.Completeness, func(r *run) { addListing(r, history.TimeOrder, 1).Key = "ABC" }},
		{"state", "", func(r *run) { addState(r, 2) }},
		{"old state", checker.Completeness, func(r *run) { addState(r, 1) }},
		{"state omits a key", checker.Completeness, func(r *run) { addState(r) }},
		{"state as of a time", "", func(r *run) { addState(r, 1).AsOf = new(newInterval(0, 204).Latest) }},
		{"false overlap", checker.Completeness, func(r *run) { addState(r, 2).OverlappingKeys = []string{"XYZ"} }},
		{"missed overlap", checker.Completeness, func(r *run) { addState(r, 2); r.Records[0].Interval = newInterval(99, 200) }},
		{"position repeats a record", checker.Completeness, func(r *run) { addState(r, 2).Position[0] = 1 }},
		{"position skips a record", checker.Completeness, func(r *run) {
			listing := addState(r, 1)
			listing.Span.Start, listing.CompleteThrough = convertMilliseconds(210), new(newInterval(0, 210).Latest)
		}},
	})
}
