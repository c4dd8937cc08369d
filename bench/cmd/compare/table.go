package main

import (
	"fmt"
	"io"
	"math"
	"runtime"
	"slices"
	"strconv"
	"text/tabwriter"
	"time"

	"github.com/hillcrest-clearing/quorate/bench/internal/cluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/load"
)

// row holds the completed runs of one system.
type row struct {
	name    string
	results []cluster.Result
}

// column is one measured value.
type column struct {
	title    string
	getValue func(cluster.Result) float64
	hasRange bool
}

var columns = []column{
	{"p50 ms", func(r cluster.Result) float64 { return convertToMilliseconds(r.Latency.P50) }, true},
	{"p99 ms", func(r cluster.Result) float64 { return convertToMilliseconds(r.Latency.P99) }, true},
	{"worst sender p99", func(r cluster.Result) float64 { return convertToMilliseconds(r.WorstSenderP99) }, true},
	{"messages", func(r cluster.Result) float64 { return r.MessagesPerBulletin }, false},
	{"kB", func(r cluster.Result) float64 { return r.BytesPerBulletin / 1000 }, false},
	{"cores", func(r cluster.Result) float64 { return r.CoreCount }, false},
}

func convertToMilliseconds(latency load.Latency) float64 {
	if latency == load.Infinite {
		return math.Inf(1)
	}
	return float64(latency) / float64(time.Millisecond)
}

func formatNumber(value float64) string {
	switch {
	case math.IsInf(value, 1):
		return "inf"
	case value >= 100:
		return strconv.FormatFloat(value, 'f', 0, 64)
	}
	return strconv.FormatFloat(value, 'f', 1, 64)
}

// formatCell returns the median of results, which is the higher one of an even count.
func (c column) formatCell(results []cluster.Result) string {
	if len(results) == 0 {
		return "-"
	}
	var values []float64
	for _, result := range results {
		values = append(values, c.getValue(result))
	}
	slices.Sort(values)
	cell := formatNumber(values[len(values)/2])
	if c.hasRange && len(values) > 1 {
		cell += fmt.Sprintf(" (%s-%s)", formatNumber(values[0]), formatNumber(values[len(values)-1]))
	}
	return cell
}

func writeTable(output io.Writer, workload cluster.Workload, rows []row) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "%d nodes (%d absent), %g bulletins/s for %s, on %d cores\n\nsystem\truns",
		workload.NodeCount, workload.AbsentCount, workload.Rate, workload.Duration, runtime.NumCPU())
	for _, column := range columns {
		fmt.Fprintf(table, "\t%s", column.title)
	}
	fmt.Fprintln(table, "\tfailed\tviolations")
	for _, row := range rows {
		fmt.Fprintf(table, "%s\t%d", row.name, len(row.results))
		for _, column := range columns {
			fmt.Fprintf(table, "\t%s", column.formatCell(row.results))
		}
		var failedCount, violationCount int
		for _, result := range row.results {
			failedCount, violationCount = failedCount+result.FailedCount, violationCount+len(result.Violations)
		}
		fmt.Fprintf(table, "\t%d\t%d\n", failedCount, violationCount)
	}
	fmt.Fprintln(table, "\nMedian (range) over runs. Messages and kB are per bulletin; they and cores are sums over all nodes.")
	if slices.ContainsFunc(rows, func(r row) bool { return r.name == systemCometBFT }) {
		fmt.Fprintln(table, "CometBFT also orders bulletins across senders, which the other systems do not.")
	}
	return table.Flush()
}
