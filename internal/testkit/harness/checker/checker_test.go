package checker_test

import (
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/checker"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
)

type run = history.History

// testCase changes the valid history. expected is the only rule that may fail, or "" for none.
type testCase struct {
	name     string
	expected checker.Rule
	change   func(*run)
}

func runCases(t *testing.T, cases []testCase) {
	t.Helper()
	for _, test := range cases {
		t.Run(test.name, func(t *testing.T) {
			changed := newValidHistory()
			test.change(changed)
			violations := checker.Check(changed, nil)
			if test.expected == "" && len(violations) > 0 ||
				test.expected != "" && (len(violations) != 1 || violations[0].Rule != test.expected) {
				t.Errorf("violations are %+v, expected only the rule %q", violations, test.expected)
			}
		})
	}
}

func TestDelivery(t *testing.T) {
	runCases(t, []testCase{
		{"valid history", "", func(*run) {}},
		{"different stream copy", checker.Agreement, func(r *run) { r.Streams[2].Deliveries[1].RecordHash++ }},
		{"different acknowledgement", checker.Agreement, func(r *run) { r.Publishes[1].RecordHash++ }},
		{"different read or proof", checker.Agreement, func(r *run) { r.Reads[0].RecordHash++ }},
		{"different copy after a restart", checker.Agreement, func(r *run) {
			r.Streams = append(r.Streams, history.Stream{
				Member: 3, Subscription: time.Second, Deliveries: slices.Clone(r.Streams[3].Deliveries),
			})
			r.Streams[memberCount].Deliveries[0].RecordHash++
		}},
		{"different copy at a Byzantine member", "", func(r *run) {
			r.Streams[0], r.Streams[2] = r.Streams[2], r.Streams[0]
			r.Streams[0].Deliveries[1].RecordHash++
			addCondition(r, 2, history.Byzantine, 0, 1e6)
		}},
		{"gap", checker.Order, func(r *run) { r.Streams[1].Deliveries = r.Streams[1].Deliveries[1:] }},
		{"repeat", checker.Order, func(r *run) { r.Streams = append(r.Streams, r.Streams[1]) }},
		{"reversed order", checker.Order, func(r *run) { slices.Reverse(r.Streams[1].Deliveries) }},
		{"one member lacks a record", checker.Totality, func(r *run) { r.Streams[3].Deliveries = r.Streams[3].Deliveries[:1] }},
		{"one member has no stream", checker.Totality, func(r *run) { r.Streams = r.Streams[:3] }},
		{"record lost in a restart", checker.Totality, func(r *run) {
			r.Streams = append(r.Streams, history.Stream{Member: 3, Subscription: time.Second, Deliveries: r.Streams[3].Deliveries[:1]})
		}},
		{"acknowledged record lost everywhere", checker.Totality, func(r *run) {
			r.Publishes[2].StatusCode, r.Publishes[2].Sequence = http.StatusCreated, 3
		}},
		{"record streamed only by a member that was wiped since", checker.Totality, func(r *run) {
			addRecordAtOneMember(r, 3)
			addCondition(r, 3, history.DiskReplaced, 2000, 3000)
			r.Streams = append(r.Streams, history.Stream{Member: 3, Subscription: 4 * time.Second, Deliveries: r.Streams[3].Deliveries})
		}},
		{"record streamed only by a member that stays down", checker.Totality, func(r *run) {
			addRecordAtOneMember(r, 3)
			addCondition(r, 3, history.Removed, 2000, 1e6)
		}},
		{"record streamed only by a member that turns Byzantine later", checker.Totality, func(r *run) {
			addRecordAtOneMember(r, 3)
			addCondition(r, 3, history.Byzantine, 2000, 1e6)
		}},
		{"member that stays down lacks a record", "", func(r *run) {
			r.Streams = r.Streams[:3]
			addCondition(r, 3, history.Removed, 50, 1e6)
		}},
		{"repaired Byzantine member lacks a record", checker.Totality, func(r *run) {
			r.Streams = r.Streams[:3]
			addCondition(r, 3, history.Byzantine, 0, 5000)
		}},
		{"true release time", "", func(r *run) { r.Reads[0].IsProof, r.Reads[0].Release = true, new(newInterval(205, 210)) }},
		{"release long before the first delivery", checker.Release, func(r *run) {
			r.Reads[0].IsProof, r.Reads[0].Release = true, new(newInterval(-10_000, -9800))
		}},
		{"release after the proof", checker.Release, func(r *run) {
			r.Reads[0].IsProof, r.Reads[0].Release = true, new(newInterval(700, 710))
		}},
		{"record first seen after the cutoff", "", func(r *run) {
			r.Streams[0].Deliveries = append(r.Streams[0].Deliveries, history.Delivery{At: r.Cutoff + 1, Sequence: 3})
		}},
		{"record never decoded", checker.Coverage, func(r *run) { r.Records = r.Records[:1] }},
		{"unfinished run", checker.Coverage, func(r *run) { r.Cutoff = 0 }},
		{"anomaly", checker.Contract, func(r *run) { r.Anomalies = []history.Anomaly{{Description: "invalid proof"}} }},
	})
}

func TestCopiesThatAreStreamedOutOfOrderMustAgree(t *testing.T) {
	changed := newValidHistory()
	for member := range 2 {
		stream := &changed.Streams[member]
		stream.Deliveries = append(stream.Deliveries, history.Delivery{At: time.Second, Sequence: 9, RecordHash: history.Hash(member)})
	}
	violations := checker.Check(changed, nil)
	if !slices.ContainsFunc(violations, func(violation checker.Violation) bool { return violation.Rule == checker.Agreement }) {
		t.Errorf("violations are %+v, expected the rule agreement among them", violations)
	}
}

func TestDurability(t *testing.T) {
	refuseCursor := func(r *run) { r.CursorRefusals = []history.Exchange{newExchange(1, http.StatusGone, 600, 601)} }
	failArchive := func(localRetention time.Duration, statusCode int) func(*run) {
		return func(r *run) {
			r.Setup.LocalRetention, r.Reads[0].StatusCode = localRetention, statusCode
			addCondition(r, 1, history.ArchiveUnavailable, 550, 700)
		}
	}
	runCases(t, []testCase{
		{"confirmed record not found", checker.Durability, func(r *run) { r.Reads[0].StatusCode = http.StatusNotFound }},
		{"confirmed record must be fetched again", checker.Durability, func(r *run) {
			r.Reads[0].StatusCode = http.StatusServiceUnavailable
		}},
		{"confirmed record absent after a wipe", "", func(r *run) {
			r.Reads[0].StatusCode = http.StatusServiceUnavailable
			addCondition(r, 1, history.DiskReplaced, 550, 700)
		}},
		{"confirmed record refused after a start on a full disk", "", func(r *run) {
			r.Reads[0].StatusCode = http.StatusServiceUnavailable
			addCondition(r, 1, history.StartedReadOnly, 550, 700)
		}},
		{"archived record refused during an archive fault", "", failArchive(400*time.Millisecond, http.StatusServiceUnavailable)},
		{"archived record not found during an archive fault", checker.Durability, failArchive(400*time.Millisecond, http.StatusNotFound)},
		{"local record refused during an archive fault", checker.Durability, failArchive(time.Second, http.StatusServiceUnavailable)},
		{"record refused during an archive fault without retention", checker.Durability, failArchive(0, http.StatusServiceUnavailable)},
		{"confirmed record not found after a wipe", checker.Durability, func(r *run) {
			r.Reads[0].StatusCode = http.StatusNotFound
			addCondition(r, 1, history.DiskReplaced, 550, 700)
		}},
		{"skipped record refused during the backfill", "", func(r *run) {
			r.Reads[0].StatusCode = http.StatusServiceUnavailable
			addCondition(r, 1, history.Backfilling, 550, 700)
		}},
		{"skipped record not found during the backfill", checker.Durability, func(r *run) {
			r.Reads[0].StatusCode = http.StatusNotFound
			addCondition(r, 1, history.Backfilling, 550, 700)
		}},
		{"record of the new disk refused during the backfill", checker.Durability, func(r *run) {
			r.Reads[0].StatusCode = http.StatusServiceUnavailable
			addCondition(r, 1, history.Backfilling, 50, 700)
		}},
		{"cursor refused during the backfill", checker.Durability, func(r *run) {
			refuseCursor(r)
			addCondition(r, 1, history.Backfilling, 550, 700)
		}},
		{"damaged record refused", "", func(r *run) {
			r.Reads[0].StatusCode = http.StatusServiceUnavailable
			addCondition(r, 1, history.DiskDamaged, 550, 1e6)
		}},
		{"damaged record not found", checker.Durability, func(r *run) {
			r.Reads[0].StatusCode = http.StatusNotFound
			addCondition(r, 1, history.DiskDamaged, 550, 1e6)
		}},
		{"cursor refused after a crash", checker.Durability, refuseCursor},
		{"cursor refused after a restore", "", func(r *run) {
			refuseCursor(r)
			addCondition(r, 1, history.DiskReplaced, 550, 700)
		}},
	})
}

func TestBulletins(t *testing.T) {
	// The record's interval ends at 705 ms, and its only recorded attempt starts at 900 ms.
	repeatLostAttempt := func(id uint64, statusCode, lastLoadMillisecond int) func(*run) {
		return func(r *run) {
			addRecord(r, id, 13)
			addCondition(r, 0, history.ClientLost, 0, 1e6)
			r.Publishes[2].Exchange, r.Publishes[2].IsLoad = newExchange(0, http.StatusServiceUnavailable, lastLoadMillisecond, 801), true
			r.Publishes = append(r.Publishes,
				history.Publish{Exchange: newExchange(0, statusCode, 900, 1000), ID: id, ContentHash: 13, Sequence: 3, RecordHash: 103})
		}
	}
	runCases(t, []testCase{
		{"refused bulletin delivered", checker.Refusal, func(r *run) { addRecord(r, 3, 13) }},
		{"bulletin with unknown outcome delivered", "", func(r *run) {
			addRecord(r, 3, 13)
			r.Publishes[2].StatusCode = http.StatusGatewayTimeout
		}},
		{"invented bulletin", checker.Integrity, func(r *run) { addRecord(r, 77, 13) }},
		{"bulletin of a killed client", "", func(r *run) {
			addRecord(r, 77, 13)
			addCondition(r, 0, history.ClientLost, 0, 1e6)
		}},
		{"altered content", checker.Integrity, func(r *run) { r.Records[1].ContentHash++ }},
		{"acknowledged with another record", checker.Integrity, func(r *run) {
			r.Publishes[1].Sequence = 1
			r.Publishes[1].RecordHash = 101
		}},
		{"id delivered twice", checker.Idempotency, func(r *run) { addRecord(r, 1, 11) }},
		{"201 for a known id", checker.Idempotency, func(r *run) { r.Publishes[3].StatusCode = http.StatusCreated }},
		{"200 for a new id", checker.Idempotency, func(r *run) { r.Publishes[1].StatusCode = http.StatusOK }},
		{"409 for the same content", checker.Idempotency, func(r *run) { r.Publishes[4].ContentHash = 11 }},
		{"200 for other content", checker.Integrity, func(r *run) { r.Publishes[3].ContentHash = 99 }},
		{"interval before the repetition of a lost attempt", "", repeatLostAttempt(history.FinalID, http.StatusOK, 600)},
		{"final interval before the end of the load", checker.BulletinInterval, repeatLostAttempt(history.FinalID, http.StatusOK, 800)},
		{"interval before the 201 of the final id", checker.BulletinInterval, repeatLostAttempt(history.FinalID, http.StatusCreated, 600)},
		{"interval before a killed client's other id", checker.BulletinInterval, repeatLostAttempt(77, http.StatusGatewayTimeout, 600)},
		{"200 for a new id of a killed client", checker.Idempotency, func(r *run) {
			r.Publishes[1].StatusCode = http.StatusOK
			addCondition(r, 0, history.ClientLost, 0, 1e6)
		}},
		{"interval before the first attempt of a killed client", checker.BulletinInterval, func(r *run) {
			r.Records[0].Interval = newInterval(90, 99)
			addCondition(r, 0, history.ClientLost, 0, 1e6)
		}},
		{"interval before the send", checker.BulletinInterval, func(r *run) { r.Records[0].Interval = newInterval(90, 99) }},
		{"interval after the delivery", checker.BulletinInterval, func(r *run) { r.Records[0].Interval = newInterval(120, 130) }},
		{"interval too wide", checker.BulletinInterval, func(r *run) { r.Records[0].Interval = newInterval(-30_000, 105) }},
		{"inverted interval", checker.BulletinInterval, func(r *run) { r.Records[0].Interval = newInterval(110, 105) }},
	})
}

func TestTime(t *testing.T) {
	serveStaleTime := func(r *run) { r.TimeAnswers[0].Interval = newInterval(2999, 3002) }
	runCases(t, []testCase{
		{"no widening after a pause", checker.TimeInterval, serveStaleTime},
		{"stale time after a freeze", checker.TimeInterval, func(r *run) {
			serveStaleTime(r)
			addCondition(r, 1, history.Frozen, 3000, 6000)
		}},
		{"stale time from a slow counter", checker.TimeInterval, func(r *run) {
			serveStaleTime(r)
			addCondition(r, 1, history.CounterFaulty, 3000, 6000)
		}},
		{"stale time from a lying source", checker.TimeInterval, func(r *run) {
			serveStaleTime(r)
			addCondition(r, 1, history.SourceFaulty, 3000, 6000)
		}},
		{"stale time in time_file", checker.TimeInterval, func(r *run) {
			r.TimeFileReads = []history.TimeFileRead{{Span: r.TimeAnswers[0].Span, Interval: newInterval(2999, 3002)}}
		}},
		{"time ahead", checker.TimeInterval, func(r *run) { r.TimeAnswers[0].Interval = newInterval(5002, 5003) }},
		{"round older than max_round_age", checker.TimeInterval, func(r *run) {
			r.TimeAnswers[0].RoundID, r.TimeAnswers[0].RoundInterval = "b", newInterval(2900, 2910)
		}},
		{"fresh answer from an old round", checker.TimeInterval, func(r *run) { r.TimeAnswers[0].IsFresh = true }},
		{"disjoint intervals of one round", checker.RoundOverlap, func(r *run) {
			r.TimeAnswers[1].RoundInterval = newInterval(4909, 4912)
		}},
		{"maximum overlap", checker.RoundRule, func(r *run) { r.Rounds[0].Interval = newInterval(4905, 4906) }},
		{"missing reading covers everything", "", func(r *run) {
			r.Rounds[0].CountedReadings, r.Rounds[0].Interval = slices.Delete(r.Rounds[0].CountedReadings, 2, 3), newInterval(4895, 4908)
		}},
		{"n-f of the received readings", checker.RoundRule, func(r *run) {
			r.Rounds[0].CountedReadings, r.Rounds[0].Interval = slices.Delete(r.Rounds[0].CountedReadings, 2, 3), newInterval(4905, 4906)
		}},
		{"fewer than n-f readings", checker.RoundRule, func(r *run) {
			r.Rounds[0].CountedReadings, r.Rounds[0].Interval = r.Rounds[0].CountedReadings[:2], newInterval(4890, 4910)
		}},
		{"served round not found", checker.RoundRule, func(r *run) { r.Rounds[0].StatusCode = http.StatusNotFound }},
	})
}

func TestIsolationAndVerdicts(t *testing.T) {
	runCases(t, []testCase{
		{"quorum one too small", checker.Isolation, func(r *run) { addCondition(r, 0, history.Isolated, 150, 250) }},
		{"publish in flight when the quorum is lost", "", func(r *run) { addCondition(r, 0, history.Isolated, 210, 1000) }},
		{"time long after the quorum is lost", checker.Isolation, func(r *run) { addCondition(r, 1, history.Isolated, 2900, 6000) }},
		{"time within max_round_age of losing the quorum", "", func(r *run) { addCondition(r, 1, history.Isolated, 3100, 6000) }},
		{"stream stays live without a quorum", checker.Isolation, func(r *run) {
			r.Streams[3].LiveAt = 6 * time.Second
			addCondition(r, 3, history.Isolated, 1000, 7000)
		}},
		{"honest member named as an equivocator", checker.Verdict, func(r *run) { r.Statuses[0].Equivocators = []int{3} }},
		{"holdover without a fault", checker.Verdict, func(r *run) { r.Statuses[0].Holdovers = []history.BadSource{{Member: 3}} }},
		{"correct source named as bad", checker.Verdict, func(r *run) { r.Statuses[0].BadSources = []history.BadSource{{Member: 3}} }},
		{"honest member blamed in a log", checker.Verdict, func(r *run) { r.Accusations = []history.Accusation{{Accused: 3}} }},
		{"faulty members named", "", func(r *run) {
			r.Statuses[0].Equivocators, r.Statuses[0].BadSources = []int{3}, []history.BadSource{{Member: 2}}
			r.Accusations = []history.Accusation{{Accused: 3}}
			addCondition(r, 3, history.Byzantine, 0, 1e6)
			addCondition(r, 2, history.SourceFaulty, 0, 1000)
		}},
	})
}
