package report

import (
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/terminal"
)

// WriteText writes r for a person to read.
func (r *Report) WriteText(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	writeRow := func(label, format string, arguments ...any) {
		fmt.Fprintf(table, "%s\t%s\n", label, fmt.Sprintf(format, arguments...))
	}
	if len(r.Load.Timeline) > 0 {
		fmt.Fprintln(table, "second\tbulletins\tp50\tp99\tmax\tfailed\tbacklog")
		for index, second := range r.Load.Timeline {
			if latency := second.Latency; latency.Count > 0 {
				fmt.Fprintf(table, "%d\t%d\t%s\t%s\t%s\t%d\t%d\n", index, latency.Count, latency.P50, latency.P99,
					latency.Max, second.FailedCount, second.Backlog)
			}
		}
		fmt.Fprintln(table)
	}
	r.writeLatency(writeRow)
	r.writeResources(writeRow)
	for _, name := range slices.Sorted(maps.Keys(r.Behaviors)) {
		writeRow("Behavior", "%s: %d messages withheld or injected", terminal.Escape(name), r.Behaviors[name])
	}
	checked := r.Checked
	writeRow("Checked", "%d copies of %d records, %d publishes, %d reads, %d proofs, %d time answers, %d rounds, %d statuses",
		checked.Deliveries, checked.Records, checked.Publishes, checked.Reads, checked.Proofs, checked.TimeAnswers,
		checked.Rounds, checked.Statuses)
	for _, kind := range slices.Sorted(maps.Keys(checked.Answers)) {
		writeRow("  "+terminal.Escape(kind), "%d", checked.Answers[kind])
	}
	if len(r.Violations) == 0 {
		fmt.Fprintln(table, "\nPASS: no violation")
	}
	for _, violation := range r.Violations {
		fmt.Fprintf(table, "\nFAIL: %s, count %d\n", violation.Rule, violation.Count)
		for _, example := range violation.Examples {
			fmt.Fprintf(table, "  %s\n", terminal.Escape(example))
		}
	}
	return table.Flush()
}

type rowWriter func(label, format string, arguments ...any)

func (r *Report) writeLatency(writeRow rowWriter) {
	var outcomes []string
	for _, outcome := range slices.Sorted(maps.Keys(r.Outcomes)) {
		outcomes = append(outcomes, fmt.Sprintf("%d got %s", r.Outcomes[outcome], terminal.Escape(outcome)))
	}
	writeRow("Run", "%d nodes, %g s, seed %d, %.0f bulletins/s, mean body %.0f bytes",
		r.Nodes, r.DurationSeconds, r.Seed, float64(r.SchedulingLag.Count)/r.DurationSeconds, r.MeanBodyBytes)
	writeRow("Bulletins", "%s; %d not measured (faulty sender or outage)", strings.Join(outcomes, ", "), r.UnmeasuredCount)
	for _, outage := range r.Outages {
		writeRow("Outage", "refusals allowed from %.1f s to %.1f s, the last one at %.1f s",
			outage.FromSeconds, outage.ToSeconds, outage.LastRefusalSeconds)
	}
	writeRow("Latency", "%s", r.Load.Latency)
	if len(r.Load.ShapeLatencies) > 1 {
		writeRow("  reference load", "%s", r.Load.ShapeLatencies[0])
		for index, latency := range r.Load.ShapeLatencies[1:] {
			writeRow(fmt.Sprintf("  load[%d]", index), "%s", latency)
		}
	}
	if r.Load.BystanderLatency.Count > 0 {
		writeRow("  others in a burst", "%s", r.Load.BystanderLatency)
	}
	writeRow("Worst sender", "%s: %s", localcluster.FormatMemberName(r.Load.WorstSender), r.Load.WorstSenderLatency)
	writeRow("Longest stall", "%s", r.Load.LongestStall)
	writeRow("Relay changes", "%.0f", r.Resources.RelayChanges.Median)
	writeRow("Backlog trend", "%+.2f bulletins/s", r.Load.BacklogGrowth)
	writeRow("Publish response", "%s", r.PublishTime)
	writeRow("Interval width", "%s", r.BulletinWidth)
	writeRow("/v1/time width", "%s", r.TimeWidth)
	writeRow("/v1/time latency", "%s", r.TimeLatency)
	if r.CatchUp.Count > 0 {
		writeRow("Catch-up", "%s", r.CatchUp)
	}
}

func (r *Report) writeResources(writeRow rowWriter) {
	resources := r.Resources
	writeSpread := func(label string, precision int, spread Spread) {
		writeRow(label, "total %.*f, median node %.*f, highest %.*f",
			precision, spread.Total, precision, spread.Median, precision, spread.Max)
	}
	writeSpread("Node CPU (cores)", 2, resources.NodeCores)
	writeSpread("Peak RSS (MiB)", 0, resources.PeakRSSMiB)
	writeSpread("Messages/bulletin", 2, resources.MessagesPerBulletin)
	writeSpread("Bytes/bulletin", 0, resources.BytesPerBulletin)
	writeSpread("Disk (MiB)", 0, resources.DiskMiB)
	writeRow("Harness", "%.2f cores, peak RSS %.0f MiB", resources.HarnessCores, resources.HarnessPeakRSSMiB)
	writeRow("Scheduling lag", "%s", r.SchedulingLag)
	if resources.ClockUncertainty > 0 {
		writeRow("Clock uncertainty", "%s: a latency is overstated by at most twice this", resources.ClockUncertainty)
	}
}
