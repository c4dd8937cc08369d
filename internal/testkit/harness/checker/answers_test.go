package checker_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/checker"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
)

// addListing adds a complete answer of member 1 at 600 ms, with the records of member 0 that have sequences.
func addListing(r *run, kind history.ListingKind, sequences ...uint64) *history.Listing {
	listing := history.Listing{
		Exchange: newExchange(1, http.StatusOK, 600, 610), Kind: kind, CompleteThrough: new(newInterval(0, 600).Latest),
	}
	for _, sequence := range sequences {
		listing.Records = append(listing.Records, history.Delivery{Sequence: sequence, RecordHash: 100 + history.Hash(sequence)})
	}
	r.Listings = append(r.Listings, listing)
	return &r.Listings[len(r.Listings)-1]
}

func addUnconfirmedRead(r *run, statusCode, millisecond int, sequence uint64) {
	exchange := newExchange(1, statusCode, millisecond, millisecond+100)
	r.Reads = append(r.Reads, history.Read{Exchange: exchange, Sequence: sequence, IsUnconfirmed: true})
}

// addVerifiedListing is addListing for the verifier. A feed starts at the first record of member 0, and ends at lastSequence.
func addVerifiedListing(r *run, kind history.ListingKind, lastSequence uint64, sequences ...uint64) *history.Listing {
	listing := addListing(r, kind, sequences...)
	listing.Member, listing.CompleteThrough = history.VerifierMember, nil
	listing.After, listing.Position = make([]uint64, memberCount), []uint64{lastSequence, 0, 0, 0}
	return listing
}

func TestVerifiedAnswers(t *testing.T) {
	const feed, period = history.VerifiedFeed, history.Period
	addAfterLoss := func(r *run, kind history.ListingKind, lastSequence uint64) *history.Listing {
		restoreGroup(r, 1)
		publishAfterRestore(r, 5, sequenceFloor)
		listing := addVerifiedListing(r, kind, lastSequence, 1)
		listing.Exchange = newExchange(history.VerifierMember, http.StatusOK, 12_000, 12_001)
		return listing
	}
	runCases(t, []testCase{
		{"feed", "", func(r *run) { addVerifiedListing(r, feed, 2, 1, 2).LiveAt = 5 * time.Second }},
		{"feed lags within the maximal lag", "", func(r *run) { addVerifiedListing(r, feed, 1, 1).LiveAt = 2700 * time.Millisecond }},
		{"live feed lags", checker.Completeness, func(r *run) { addVerifiedListing(r, feed, 1, 1).LiveAt = 2800 * time.Millisecond }},
		{"feed skips a record", checker.Completeness, func(r *run) { addVerifiedListing(r, feed, 2, 1) }},
		{"feed repeats a record", checker.Completeness, func(r *run) { addVerifiedListing(r, feed, 2, 1, 2).After[0] = 1 }},
		{"position precedes a record", checker.Order, func(r *run) { addVerifiedListing(r, feed, 1, 1, 2) }},
		{"feed forges a record", checker.Agreement, func(r *run) { addVerifiedListing(r, feed, 1, 1).Records[0].RecordHash++ }},
		{"feed reports a false loss", checker.Completeness, func(r *run) { addVerifiedListing(r, feed, 2).AcceptsLoss = true }},
		{"feed reports a loss", "", func(r *run) { addAfterLoss(r, feed, sequenceFloor-1).AcceptsLoss = true }},
		{"feed hides a loss", checker.Recovery, func(r *run) { addAfterLoss(r, feed, sequenceFloor-1) }},
		{"period", "", func(r *run) { addVerifiedListing(r, period, 0, 2).ProvenPeriod = new(newInterval(150, 300)) }},
		{"period omits a record", checker.Completeness, func(r *run) {
			addVerifiedListing(r, period, 0, 2).ProvenPeriod = new(newInterval(50, 300))
		}},
		{"period before a loss", "", func(r *run) { addAfterLoss(r, period, 0).ProvenPeriod = new(newInterval(50, 150)) }},
		{"period with a loss", checker.Recovery, func(r *run) { addAfterLoss(r, period, 0).ProvenPeriod = new(newInterval(50, 300)) }},
	})
}

func TestCompleteAnswers(t *testing.T) {
	refuseCursor := func(r *run) {
		listing := addListing(r, history.Replay)
		listing.StatusCode, listing.ProblemCode, listing.CursorAt = http.StatusGone, "cursor_invalid", convertMilliseconds(300)
	}
	addStaleSearch := func(r *run, completeThrough int) {
		listing := addListing(r, history.Search, 1)
		listing.AllowsStale, listing.CompleteThrough = true, new(newInterval(0, completeThrough).Latest)
	}
	runCases(t, []testCase{
		{"complete search", "", func(r *run) { addListing(r, history.Search, 1, 2) }},
		{"search omits a record", checker.Completeness, func(r *run) { addListing(r, history.Search, 1) }},
		{"search during a delivery", "", func(r *run) {
			listing := addListing(r, history.Search, 1)
			listing.Span.Start, listing.CompleteThrough = convertMilliseconds(210), new(newInterval(0, 210).Latest)
		}},
		{"search by time", "", func(r *run) { addListing(r, history.Search, 2).TimeRange = new(newInterval(205, 300)) }},
		{"search ignores its filter", checker.Completeness, func(r *run) { addListing(r, history.Search, 1, 2).ID = 2 }},
		{"search repeats a record", checker.Order, func(r *run) { addListing(r, history.Search, 1, 2, 2) }},
		{"search states no time", checker.Completeness, func(r *run) { addListing(r, history.Search, 1, 2).CompleteThrough = nil }},
		{"stale search", "", func(r *run) { addStaleSearch(r, 200) }},
		{"stale search with a false time", checker.Completeness, func(r *run) { addStaleSearch(r, 300) }},
		{"export has another copy", checker.Agreement, func(r *run) { addListing(r, history.Export, 1, 2).Records[0].RecordHash++ }},
		{"export has a neighbor", "", func(r *run) { addListing(r, history.Export, 1, 2).TimeRange = new(newInterval(205, 300)) }},
		{"export omits a record of its proven period", checker.Completeness, func(r *run) {
			listing := addListing(r, history.Export, 2)
			listing.TimeRange, listing.ProvenPeriod = new(newInterval(205, 300)), new(newInterval(50, 300))
		}},
		{"interrupted stream", "", func(r *run) { addListing(r, history.Replay, 1) }},
		{"resumed stream", "", func(r *run) { addListing(r, history.Replay, 2).After = []uint64{1, 0, 0, 0} }},
		{"resumed stream skips a record", checker.Completeness, func(r *run) { addListing(r, history.Replay, 2) }},
		{"old cursor refused", checker.Contract, refuseCursor},
		{"old cursor refused after a wipe", "", func(r *run) {
			refuseCursor(r)
			addCondition(r, 1, history.DiskReplaced, 400, 500)
		}},
		{"404 during a delivery", "", func(r *run) { addUnconfirmedRead(r, http.StatusNotFound, 210, 2) }},
		{"404 after a delivery", checker.Completeness, func(r *run) { addUnconfirmedRead(r, http.StatusNotFound, 220, 2) }},
		{"410 without a restore", checker.Completeness, func(r *run) { addUnconfirmedRead(r, http.StatusGone, 220, 3) }},
	})
}

func TestOutcomesAndDeadlines(t *testing.T) {
	reportDrop := func(r *run, id uint64, millisecond int) {
		r.Outcomes = []history.Outcome{{Exchange: newExchange(0, http.StatusOK, millisecond, millisecond+1), ID: id, IsDropped: true}}
	}
	runCases(t, []testCase{
		{"refused id dropped", "", func(r *run) { reportDrop(r, 3, 600) }},
		{"id dropped before its request", "", func(r *run) { reportDrop(r, 2, 150) }},
		{"dropped id delivered later", checker.Outcome, func(r *run) {
			addRecord(r, 3, 13)
			reportDrop(r, 3, 600)
			r.Publishes[2].StatusCode = http.StatusGatewayTimeout
		}},
		{"delivered id expired", checker.Outcome, func(r *run) {
			r.Publishes[3].StatusCode, r.Publishes[3].ProblemCode = http.StatusGone, "expired"
		}},
		{"outcome has another copy", checker.Agreement, func(r *run) {
			r.Outcomes = []history.Outcome{{Exchange: newExchange(0, http.StatusOK, 600, 601), ID: 1, Sequence: 1}}
		}},
		{"deadline met", "", func(r *run) { r.Publishes[1].NotAfter = r.Records[1].Interval.Latest }},
		{"deadline missed", checker.Deadline, func(r *run) { r.Publishes[1].NotAfter = r.Records[1].Interval.Latest - 1 }},
	})
}

func TestLagAndChronology(t *testing.T) {
	reportLive := func(r *run, millisecond int) {
		r.Setup.HasExtendedProbes = true
		r.Statuses = []history.Status{{Exchange: newExchange(1, http.StatusOK, millisecond, millisecond), IsLive: true, Heads: []uint64{1}}}
	}
	// Member 3 streams a later record of member 2 before those of member 0.
	invertOrder := func(r *run, millisecond int) {
		r.Setup.HasExtendedProbes = true
		r.Records = append(r.Records, history.Record{Sender: 2, Sequence: 1, ID: 9, Interval: newInterval(millisecond, millisecond+5)})
		r.Publishes = append(r.Publishes, history.Publish{Exchange: newExchange(2, 0, millisecond, millisecond+20), ID: 9})
		later := history.Delivery{At: convertMilliseconds(millisecond + 20), Sender: 2, Sequence: 1}
		for member := range memberCount {
			r.Streams[member].Deliveries = append(r.Streams[member].Deliveries, later)
		}
		r.Streams[3].Subscription, r.Streams[3].Deliveries = 8*time.Second, slices.Insert(r.Streams[3].Deliveries[:2], 0, later)
	}
	runCases(t, []testCase{
		{"live within the maximal lag", "", func(r *run) { reportLive(r, 2700) }},
		{"live beyond the maximal lag", checker.Lag, func(r *run) { reportLive(r, 2800) }},
		{"inversion within the maximal lag", "", func(r *run) { invertOrder(r, 1000) }},
		{"inversion beyond the maximal lag", checker.Chronology, func(r *run) { invertOrder(r, 3000) }},
		{"inversion in a fetched history", checker.Chronology, func(r *run) {
			invertOrder(r, 1000)
			addCondition(r, 3, history.Wiped, 5000, 1e6)
		}},
	})
}
