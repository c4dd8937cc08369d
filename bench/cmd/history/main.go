// Command history measures reads, restarts and catch-up on a real cluster whose nodes hold
// millions of bulletins, and prints one column for each size of the history.
package main

import (
	"context"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/bench/internal/build"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "history:", err)
		os.Exit(1)
	}
}

// options holds the flags.
type options struct {
	bulletinCounts []int
	bodySize       int
	directory      string
	selection      string
}

func newRootCommand() *cobra.Command {
	var o options
	command := &cobra.Command{
		Use:   "history",
		Short: "Measure reads, restarts and catch-up against the size of the history",
		Example: `  go -C bench run ./cmd/history
  go -C bench run ./cmd/history --bulletins 1000000 --dir /var/tmp/history --only query`,
		Args:          cobra.NoArgs,
		SilenceUsage:  true,
		SilenceErrors: true,
		RunE: func(command *cobra.Command, _ []string) error {
			return o.measureHistories(command.Context(), command.OutOrStdout(), command.ErrOrStderr())
		},
	}
	flags := command.Flags()
	flags.IntSliceVar(&o.bulletinCounts, "bulletins", []int{100_000, 10_000_000},
		"sizes of the history, each rounded up to whole blocks of 12")
	flags.IntVar(&o.bodySize, "body-size", 100, "bytes of each body, or 0 for the reference distribution")
	flags.StringVar(&o.directory, "dir", "", "`directory` that keeps the clusters for later runs (default: a temporary one)")
	flags.StringVar(&o.selection, "only", "", "run only the measurements whose name contains `text`")
	return command
}

func (o options) measureHistories(ctx context.Context, output, progress io.Writer) error {
	if o.bodySize < 0 || o.bodySize > maxBodySize {
		return fmt.Errorf("--body-size is %d, expected 0 to %d", o.bodySize, maxBodySize)
	}
	temporaryDirectory, err := os.MkdirTemp("", "quorate-history-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(temporaryDirectory)
	if o.directory == "" {
		o.directory = temporaryDirectory
	}
	executable, err := build.CompileWorkingTree(ctx, "quorate", temporaryDirectory)
	if err != nil {
		return err
	}
	results := &table{progress: progress}
	for _, count := range o.bulletinCounts {
		if count < minBulletinCount {
			return fmt.Errorf("--bulletins has %d, expected at least %d", count, minBulletinCount)
		}
		data := dataset{blockCount: (count + blockSize - 1) / blockSize, bodySize: o.bodySize}
		results.addColumn(strconv.Itoa(data.getBulletinCount()) + " bulletins")
		directory := filepath.Join(o.directory, fmt.Sprintf("%d-blocks-body-%d", data.blockCount, data.bodySize))
		if err := fillCluster(ctx, directory, data, progress); err != nil {
			return fmt.Errorf("fill %s: %w", directory, err)
		}
		m := measurement{data: data, selection: o.selection, results: results}
		if err := m.measureCluster(ctx, executable, directory); err != nil {
			return err
		}
	}
	return results.writeTable(output)
}
