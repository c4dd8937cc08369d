// Package report measures a history, and judges it against the promises and the scenario's expectations.
package report

import (
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/checker"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/load"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

// Report is the result of a run.
type Report struct {
	Nodes           int     `json:"nodes"`
	Seed            uint64  `json:"seed"`
	DurationSeconds float64 `json:"duration_seconds"`
	// Load covers the bulletins of members that were not impaired, outside outages.
	Load load.Summary `json:"load"`
	// UnmeasuredCount is the number of other bulletins of the load.
	UnmeasuredCount int      `json:"unmeasured_count"`
	Outages         []Outage `json:"outages"`
	MeanBodyBytes   float64  `json:"mean_body_bytes"`
	// Outcomes counts the bulletins of the load by response, such as "201" or "503 no_quorum".
	Outcomes      map[string]int    `json:"outcomes"`
	PublishTime   load.Distribution `json:"publish_response_time"`
	BulletinWidth load.Distribution `json:"bulletin_interval_width"`
	TimeWidth     load.Distribution `json:"time_width"`
	TimeLatency   load.Distribution `json:"time_latency"`
	// CatchUp runs from the repair of a member until it is ready and its stream is current.
	CatchUp load.Distribution `json:"catch_up"`
	// Behaviors counts, by name, the messages that the members with a Byzantine behavior withheld or injected.
	Behaviors map[string]uint64 `json:"behaviors"`
	// SchedulingLag runs from the scheduled to the actual start of a request. Latency includes it.
	SchedulingLag load.Distribution  `json:"scheduling_lag"`
	Resources     Resources          `json:"resources"`
	Checked       Checked            `json:"checked"`
	Violations    checker.Violations `json:"violations"`
}

// Outage is a range of scenario time in which the group may refuse requests.
type Outage struct {
	FromSeconds float64 `json:"from_seconds"`
	ToSeconds   float64 `json:"to_seconds"`
	// LastRefusalSeconds is when the last failed request of the load in the range was due, or FromSeconds.
	LastRefusalSeconds float64 `json:"last_refusal_seconds"`
}

// Checked counts the observations that the checker judged.
type Checked struct {
	Deliveries  int `json:"deliveries"`
	Records     int `json:"records"`
	Publishes   int `json:"publishes"`
	Reads       int `json:"reads"`
	Proofs      int `json:"proofs"`
	TimeAnswers int `json:"time_answers"`
	Rounds      int `json:"rounds"`
	Statuses    int `json:"statuses"`
	// Answers counts the successful extended probes by kind, and the restores of the group.
	Answers map[string]int `json:"answers,omitempty"`
}

// builder computes a Report.
type builder struct {
	Report
	plan       *scenario.Scenario
	run        *history.History
	conditions history.Conditions
	// outages are the spans in which the group may refuse requests.
	outages history.Spans
	// acknowledgedCount is the number of bulletins of the load that got 201.
	acknowledgedCount int
}

// Build returns the report of run, which is a run of plan.
func Build(plan *scenario.Scenario, run *history.History) *Report {
	b := &builder{plan: plan, run: run, conditions: run.ComputeConditions(), Report: Report{
		Nodes: plan.Nodes, Seed: plan.Seed, DurationSeconds: plan.Duration.Seconds(),
	}}
	b.findOutages()
	b.Violations = checker.Check(run, b.outages)
	b.measureLoad()
	b.measureTime()
	b.countObservations()
	b.measureCatchUp()
	b.measureResources()
	b.checkBehaviors()
	b.checkDiskFaults()
	b.checkExpectations()
	return &b.Report
}

func (b *builder) convertWindow(window scenario.Window) timeline.Span {
	return timeline.Span{Start: b.run.Setup.LoadStart + window.From.Duration, End: b.run.Setup.LoadStart + b.plan.GetEnd(window)}
}

func (b *builder) findOutages() {
	for _, outage := range b.conditions.ComputeOutages(b.run.Setup.GetFaultBound()) {
		outage.End += min(b.plan.Expect.ResumeWithin.Duration, timeline.Forever-max(0, outage.End))
		b.outages = append(b.outages, outage)
	}
	for _, window := range b.plan.Expect.Outages {
		b.outages = append(b.outages, b.convertWindow(window))
	}
	b.outages = history.MergeSpans(b.outages)
	for _, outage := range b.outages {
		from, to := outage.Start-b.run.Setup.LoadStart, min(outage.End-b.run.Setup.LoadStart, b.plan.Duration.Duration)
		lastRefusal := from
		for index := range b.run.Publishes {
			if publish := &b.run.Publishes[index]; publish.IsLoad && !publish.IsSuccess() && publish.Scheduled <= to {
				lastRefusal = max(lastRefusal, publish.Scheduled)
			}
		}
		b.Outages = append(b.Outages, Outage{from.Seconds(), to.Seconds(), lastRefusal.Seconds()})
	}
}

// isServiceDue reports whether member had to serve a request that lasted for span.
func (b *builder) isServiceDue(member int, span timeline.Span) bool {
	return span.Start <= b.convertWindow(scenario.Window{}).End &&
		!b.conditions.HasAny(member, span, history.Impaired) && !b.outages.Overlaps(span)
}

func (b *builder) measureTime() {
	var widths, latencies []time.Duration
	for _, answer := range b.run.TimeAnswers {
		if !answer.IsSuccess() {
			continue
		}
		b.Checked.TimeAnswers++
		if !answer.IsFresh && b.isServiceDue(answer.Member, answer.Span) {
			widths, latencies = append(widths, answer.Interval.GetWidth()), append(latencies, answer.Span.GetLength())
		}
	}
	b.TimeWidth, b.TimeLatency = load.ComputeDistribution(widths), load.ComputeDistribution(latencies)
}

func (b *builder) countObservations() {
	for _, stream := range b.run.Streams {
		b.Checked.Deliveries += len(stream.Deliveries)
	}
	for _, read := range b.run.Reads {
		if read.IsProof && read.IsSuccess() {
			b.Checked.Proofs++
		} else {
			b.Checked.Reads++
		}
	}
	b.Checked.Records, b.Checked.Publishes = len(b.run.Records), len(b.run.Publishes)
	b.Checked.Rounds, b.Checked.Statuses = len(b.run.Rounds), len(b.run.Statuses)
	if b.plan.ExtendedProbes {
		b.countExtendedProbes()
	}
}

func (b *builder) countExtendedProbes() {
	counts := map[string]int{"outcome": len(b.run.Outcomes), "restore_group": len(b.run.GroupRestores)}
	counts["time_file"] = len(b.run.TimeFileReads)
	for _, restore := range b.run.GroupRestores {
		for _, backup := range restore.Backups {
			counts["restored_record"] += len(backup.Records)
		}
	}
	for _, listing := range b.run.Listings {
		if listing.IsSuccess() {
			counts[string(listing.Kind)]++
		}
		if listing.IsSuccess() && listing.Member == history.FollowerMember {
			counts["follower"]++
		}
	}
	for _, read := range b.run.Reads {
		if read.StatusCode/100 == 4 {
			counts[read.ProblemCode]++
		}
	}
	for _, publish := range b.run.Publishes {
		if publish.StatusCode/100 == 4 {
			counts[publish.ProblemCode]++
		}
	}
	b.Checked.Answers = counts
}

func (b *builder) measureCatchUp() {
	var durations []time.Duration
	for member := range b.conditions {
		for _, span := range b.conditions[member][history.Recovering] {
			if span.End == timeline.Forever {
				span.Start = 0
			}
			durations = append(durations, span.GetLength())
		}
	}
	b.CatchUp = load.ComputeDistribution(durations)
}
