// Command overload measures, on a real cluster, what readers cost the publishers, and what requests at the API's limits cost a node.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"strings"
	"syscall"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/bench/internal/build"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "overload:", err)
		os.Exit(1)
	}
}

// options holds the flags.
type options struct {
	executable, selection   string
	nodeCount, historyCount int
	rate                    float64
	duration                time.Duration
}

// benchmark is one group of rows. measure gets a new cluster, and passes each row's cells to addRow.
type benchmark struct {
	name    string
	measure func(ctx context.Context, c *cluster, addRow func(cells ...any)) error
}

func newRootCommand() *cobra.Command {
	var o options
	root := &cobra.Command{
		Use: "overload", Short: "Measure a cluster under many readers, and under requests at the API's limits",
		SilenceUsage: true, SilenceErrors: true,
	}
	addCommand := func(name, summary, titles string, listBenchmarks func() []benchmark) *cobra.Command {
		command := &cobra.Command{Use: name, Short: summary, Args: cobra.NoArgs, RunE: func(command *cobra.Command, _ []string) error {
			return o.runBenchmarks(command.Context(), command.OutOrStdout(), titles, listBenchmarks())
		}}
		root.AddCommand(command)
		return command
	}
	addCommand("limits", "Send each kind of request at its limits, and retry it", limitTitles, listLimitBenchmarks)
	flags := addCommand("readers", "Compare the latency without and with readers at half of the nodes", readerTitles,
		o.listReaderBenchmarks).Flags()
	flags.IntVar(&o.historyCount, "bulletins", 200_000, "size of the history that the readers read")
	flags.Float64Var(&o.rate, "rate", 500, "bulletins a second, at all nodes together")
	flags.DurationVar(&o.duration, "duration", 10*time.Second, "duration of the load without readers, and again with them")
	flags = root.PersistentFlags()
	flags.IntVar(&o.nodeCount, "nodes", 4, "number of nodes")
	flags.StringVar(&o.executable, "quorate", "", "absolute `path` of the binary to measure (default: a build of the working tree)")
	flags.StringVar(&o.selection, "only", "", "run only the benchmarks whose name contains `text`")
	return root
}

func (o *options) runBenchmarks(ctx context.Context, output io.Writer, titles string, benchmarks []benchmark) error {
	directory, err := os.MkdirTemp("", "quorate-overload-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	if o.executable == "" {
		if o.executable, err = build.CompileWorkingTree(ctx, "quorate", directory); err != nil {
			return err
		}
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, titles)
	for _, selected := range benchmarks {
		if !strings.Contains(selected.name, o.selection) {
			continue
		}
		addRow := func(cells ...any) {
			fmt.Fprintf(table, selected.name+strings.Repeat("\t%v", len(cells))+"\n", cells...)
		}
		if err := o.runCluster(ctx, directory, func(c *cluster) error { return selected.measure(ctx, c, addRow) }); err != nil {
			return fmt.Errorf("%s: %w", selected.name, err)
		}
	}
	return nil
}
