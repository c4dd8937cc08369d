package report

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/terminal"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/load"
)

// Row holds the runs of one scenario.
type Row struct {
	Name string
	// Runs has nil for a run that could not be completed.
	Runs []*Report
	// FaultFree is the same set-up without faults. It is nil in that row itself.
	FaultFree *Row
}

// computeMedianP99 returns the lower median, or 0 without a completed run.
func (r *Row) computeMedianP99() load.Latency {
	var latencies []load.Latency
	for _, run := range r.Runs {
		if run != nil {
			latencies = append(latencies, run.Load.Latency.P99)
		}
	}
	if slices.Sort(latencies); len(latencies) == 0 {
		return 0
	}
	return latencies[(len(latencies)-1)/2]
}

// WriteTable writes rows in Markdown. Each cell has one value for each run.
func WriteTable(output io.Writer, rows []*Row) error {
	var (
		text      strings.Builder
		reference load.Latency
	)
	formatRatio := func(latency load.Latency) string {
		if reference == 0 || reference == load.Infinite {
			return "-"
		}
		return formatQuotient(latency, reference, 2)
	}
	formatMilliseconds := func(latency load.Latency) string { return formatQuotient(latency, load.Latency(time.Millisecond), 0) }
	columns := []struct {
		title      string
		formatCell func(*Report) string
	}{
		{"p50, ms", func(run *Report) string { return formatMilliseconds(run.Load.Latency.P50) }},
		{"p99, ms", func(run *Report) string { return formatMilliseconds(run.Load.Latency.P99) }},
		{"p99 ratio", func(run *Report) string { return formatRatio(run.Load.Latency.P99) }},
		{"Worst sender ratio", func(run *Report) string { return formatRatio(run.Load.WorstSenderLatency.P99) }},
		{"Refused or lost", func(run *Report) string { return strconv.Itoa(run.Load.FailedCount) }},
		{"Longest stall, ms", func(run *Report) string { return formatMilliseconds(run.Load.LongestStall) }},
		{"Relay changes", func(run *Report) string { return fmt.Sprintf("%.0f", run.Resources.RelayChanges.Median) }},
		{"Result", (*Report).formatResult},
	}
	text.WriteString("| Scenario |")
	for _, column := range columns {
		fmt.Fprintf(&text, " %s |", column.title)
	}
	text.WriteString("\n|" + strings.Repeat(" --- |", 1+len(columns)))
	for _, row := range rows {
		reference = cmp.Or(row.FaultFree, row).computeMedianP99()
		fmt.Fprintf(&text, "\n| %s |", terminal.Escape(row.Name))
		for _, column := range columns {
			cells := slices.Repeat([]string{"error"}, len(row.Runs))
			for index, run := range row.Runs {
				if run != nil {
					cells[index] = column.formatCell(run)
				}
			}
			fmt.Fprintf(&text, " %s |", strings.Join(cells, ", "))
		}
	}
	_, err := fmt.Fprintln(output, text.String())
	return err
}

func formatQuotient(latency, unit load.Latency, precision int) string {
	if latency == load.Infinite {
		return "infinite"
	}
	return strconv.FormatFloat(float64(latency)/float64(unit), 'f', precision, 64)
}

// formatResult returns the rules that failed, or "pass".
func (r *Report) formatResult() string {
	var rules []string
	for _, violation := range r.Violations {
		rules = append(rules, string(violation.Rule))
	}
	return cmp.Or(strings.Join(rules, "+"), "pass")
}
