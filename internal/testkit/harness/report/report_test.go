package report_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/checker"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/load"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/report"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

const (
	millisecond = time.Millisecond
	sendInstant = 10 * time.Second
)

type fixture struct {
	plan *scenario.Scenario
	run  *history.History
}

// newFixture returns a run whose one bulletin leaves member 0 late by 1 ms, and reaches member i after 10(i+1) ms.
func newFixture() fixture {
	plan := scenario.NewDefault()
	plan.Nodes = 4
	run := &history.History{
		Setup: history.Setup{MemberCount: 4, MaxStampWidth: time.Minute}, Cutoff: 2 * time.Minute,
		Publishes: []history.Publish{{
			Exchange: history.Exchange{StatusCode: http.StatusCreated, Span: timeline.Span{
				Start: sendInstant + millisecond, End: sendInstant + 10*millisecond,
			}},
			IsLoad: true, Scheduled: sendInstant, ID: 1, Sequence: 1,
		}},
		Records: []history.Record{{Sequence: 1, ID: 1, Interval: evidence.Interval{Latest: evidence.Time(sendInstant + 5*millisecond)}}},
	}
	for member := range 4 {
		delivery := history.Delivery{Sequence: 1, At: sendInstant + time.Duration(member+1)*10*millisecond}
		run.Streams = append(run.Streams, history.Stream{Member: member, Deliveries: history.Deliveries{delivery}})
	}
	return fixture{plan, run}
}

func (f fixture) addCondition(member int, condition history.Condition, start, end time.Duration) {
	f.run.Changes = append(f.run.Changes,
		history.Change{Member: member, Condition: condition, At: start, IsActive: true},
		history.Change{Member: member, Condition: condition, At: end})
}

func (f fixture) refusePublish(statusCode int) {
	f.run.Publishes[0].StatusCode, f.run.Streams, f.run.Records = statusCode, nil, nil
}

// addUsages records 40 MiB of each kind before level_off_after, and later afterwards.
func (f fixture) addUsages(later history.Usage) {
	f.plan.Expect.LevelOffAfter.Duration, later.At = sendInstant, sendInstant
	f.run.Usages = []history.Usage{{PeakRSSBytes: 40 << 20, PendingDiskBytes: 40 << 20}, later}
}

func TestBuild(t *testing.T) {
	window := scenario.Window{From: scenario.Duration{Duration: 9 * time.Second}}
	const none, full = load.Latency(0), load.Latency(40 * millisecond)
	for _, test := range []struct {
		name            string
		change          func(fixture)
		expectedLatency load.Latency
		expectedRule    checker.Rule
	}{
		{"slowest member counts", func(fixture) {}, full, ""},
		{"impaired member is ignored", func(f fixture) { f.addCondition(3, history.Impaired, 0, time.Minute) },
			load.Latency(30 * millisecond), ""},
		{"member counts until it is impaired", func(f fixture) {
			f.addCondition(3, history.Impaired, sendInstant+35*millisecond, time.Minute)
		}, load.Latency(35 * millisecond), ""},
		{"loss is infinite", func(f fixture) { f.run.Streams = f.run.Streams[:3] }, load.Infinite, checker.Totality},
		{"refusal is infinite", func(f fixture) { f.refusePublish(http.StatusServiceUnavailable) }, load.Infinite, report.Availability},
		{"allowed overload is still infinite", func(f fixture) {
			f.refusePublish(http.StatusTooManyRequests)
			f.plan.Expect.AllowOverload = true
		}, load.Infinite, ""},
		{"f faults excuse nothing", func(f fixture) {
			f.refusePublish(http.StatusServiceUnavailable)
			f.addCondition(1, history.Impaired, 0, time.Minute)
			f.addCondition(1, history.SourceFaulty, 0, time.Minute)
		}, load.Infinite, report.Availability},
		{"refusal within resume_within of an outage", func(f fixture) {
			f.refusePublish(http.StatusServiceUnavailable)
			f.addCondition(1, history.Impaired, 0, time.Minute)
			f.addCondition(2, history.SourceFaulty, 0, 6*time.Second)
		}, none, ""},
		{"no resumption after an outage", func(f fixture) {
			f.refusePublish(http.StatusServiceUnavailable)
			f.addCondition(1, history.Impaired, 0, time.Minute)
			f.addCondition(2, history.SourceFaulty, 0, 4*time.Second)
		}, load.Infinite, report.Availability},
		{"refused time", func(f fixture) {
			f.run.TimeAnswers = []history.TimeAnswer{{Exchange: history.Exchange{StatusCode: http.StatusServiceUnavailable}}}
		}, full, report.Availability},
		{"expected refusal is missing", func(f fixture) {
			f.plan.Expect.Refusals = []scenario.RefusalExpectation{{Window: window}}
		}, full, report.Expectation},
		{"max_p99", func(f fixture) { f.plan.Expect.MaxP99.Duration = 39 * millisecond }, full, report.Expectation},
		{"max_stall", func(f fixture) { f.plan.Expect.MaxStall.Duration = 39 * millisecond }, full, report.Expectation},
		{"max_time_width", func(f fixture) {
			f.plan.Expect.MaxTimeWidth.Duration = millisecond
			f.run.TimeAnswers = []history.TimeAnswer{{
				Exchange: history.Exchange{StatusCode: http.StatusOK}, Interval: evidence.Interval{Latest: evidence.Time(2 * millisecond)},
			}}
		}, full, report.Expectation},
		{"catch_up_within", func(f fixture) {
			f.plan.Expect.CatchUpWithin.Duration = time.Second
			f.addCondition(1, history.Recovering, 0, 2*time.Second)
		}, full, report.Expectation},
		{"max_rss_mib", func(f fixture) {
			f.plan.Expect.MaxRSSMiB, f.run.Usages = 1, []history.Usage{{Member: 2, PeakRSSBytes: 2 << 20}}
		}, full, report.Expectation},
		{"max_relay_changes", func(f fixture) {
			f.plan.Expect.MaxRelayChanges = 1
			for member := range 4 {
				f.run.Usages = append(f.run.Usages, history.Usage{Member: member, Counters: history.Counters{RelayChangeCount: 2}})
			}
		}, full, report.Expectation},
		{"behavior never acts", func(f fixture) {
			f.run.Actions = []history.Actions{{Behavior: "censor"}, {Behavior: "flood", Count: 1}}
		}, full, checker.Coverage},
		{"one member of a behavior acts", func(f fixture) {
			f.run.Actions = []history.Actions{{Behavior: "censor", Count: 1}, {Behavior: "censor"}}
		}, full, ""},
		{"memory levels off", func(f fixture) { f.addUsages(history.Usage{PeakRSSBytes: 60 << 20}) }, full, ""},
		{"memory keeps growing", func(f fixture) { f.addUsages(history.Usage{PeakRSSBytes: 70 << 20}) }, full, report.Expectation},
		{"pending data keeps growing", func(f fixture) { f.addUsages(history.Usage{PendingDiskBytes: 70 << 20}) },
			full, report.Expectation},
		{"node is not live", func(f fixture) {
			f.plan.Expect.Statuses, f.run.Statuses = []scenario.StatusExpectation{{IsLive: true}}, []history.Status{{}}
		}, full, report.Expectation},
		{"node is live", func(f fixture) {
			f.plan.Expect.Statuses, f.run.Statuses = []scenario.StatusExpectation{{IsLive: true}}, []history.Status{{IsLive: true}}
		}, full, ""},
		{"status names too few sources", func(f fixture) {
			f.plan.Expect.Statuses = []scenario.StatusExpectation{{BadSources: scenario.FaultBound}}
			f.run.Statuses = []history.Status{{}}
		}, full, report.Expectation},
	} {
		t.Run(test.name, func(t *testing.T) {
			f := newFixture()
			test.change(f)
			result := report.Build(f.plan, f.run)
			if result.Load.Latency.P99 != test.expectedLatency {
				t.Errorf("p99 is %s, expected %s", result.Load.Latency.P99, test.expectedLatency)
			}
			expectedText := "PASS"
			if test.expectedRule != "" {
				expectedText = "FAIL: " + string(test.expectedRule)
			}
			var text strings.Builder
			if err := result.WriteText(&text); err != nil || len(result.Violations) > 1 || !strings.Contains(text.String(), expectedText) {
				t.Errorf("error is %v and the report is\n%s\nexpected only %q", err, &text, expectedText)
			}
		})
	}
}

func TestTableComparesEachRunWithTheMedianFaultFreeRun(t *testing.T) {
	buildRun := func(slowestMilliseconds int) *report.Report {
		f := newFixture()
		f.run.Streams[3].Deliveries[0].At = sendInstant + time.Duration(slowestMilliseconds)*millisecond
		f.run.Usages = slices.Repeat([]history.Usage{{Counters: history.Counters{RelayChangeCount: 2}}}, 4)
		for member := range f.run.Usages {
			f.run.Usages[member].Member = member
		}
		f.plan.Expect.MaxStall.Duration = 100 * millisecond
		return report.Build(f.plan, f.run)
	}
	faultFree := &report.Row{Name: "base", Runs: []*report.Report{buildRun(90), buildRun(40), buildRun(50)}}
	faulty := &report.Row{Name: "faulty", Runs: []*report.Report{buildRun(60), nil, buildRun(200)}, FaultFree: faultFree}
	var text strings.Builder
	const expected = "| faulty | 60, error, 200 | 60, error, 200 | 1.20, error, 4.00 | 1.20, error, 4.00 | 0, error, 0 | " +
		"60, error, 200 | 2, error, 2 | pass, error, expectation |"
	if err := report.WriteTable(&text, []*report.Row{faultFree, faulty}); err != nil || !strings.Contains(text.String(), expected) {
		t.Errorf("error is %v and the table is\n%s\nexpected the row %q", err, &text, expected)
	}
}
