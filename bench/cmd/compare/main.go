// Command compare runs quorate, an earlier quorate, CometBFT and all-to-all broadcast
// alternately under one load, and prints their latency, traffic and CPU time.
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	context.AfterFunc(ctx, stop)
	if err := newRootCommand().ExecuteContext(ctx); err != nil {
		fmt.Fprintln(os.Stderr, "compare:", err)
		os.Exit(1)
	}
}

func newRootCommand() *cobra.Command {
	var c comparison
	command := &cobra.Command{
		Use:   "compare",
		Short: "Compare quorate with its baseline, CometBFT and all-to-all broadcast",
		Example: `  go -C bench run ./cmd/compare --duration 15s
  go -C bench run ./cmd/compare --absent 20 --baseline HEAD~10
  go -C bench run ./cmd/compare --nodes 16 --systems cometbft --cometbft-setting consensus.timeout_commit=10ms`,
		Args:              cobra.NoArgs,
		SilenceUsage:      true,
		SilenceErrors:     true,
		CompletionOptions: cobra.CompletionOptions{DisableDefaultCmd: true},
		RunE: func(command *cobra.Command, _ []string) error {
			if !command.Flags().Changed("systems") && c.baselineCommit+c.baselineBinary != "" {
				c.systemNames = allSystemNames
			}
			return c.runComparison(command.Context(), command.OutOrStdout(), command.ErrOrStderr())
		},
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.StringSliceVar(&c.systemNames, "systems", []string{systemQuorate, systemCometBFT, systemAllToAll},
		"`names` of the systems; either baseline flag adds baseline to the default")
	flags.IntVar(&c.workload.NodeCount, "nodes", 61, "number of nodes")
	flags.IntVar(&c.workload.AbsentCount, "absent", 0, "number of nodes that are killed when the load starts")
	flags.Float64Var(&c.workload.Rate, "rate", 3000, "bulletins a second")
	flags.DurationVar(&c.workload.Duration, "duration", 15*time.Second, "length of the load in each run")
	flags.IntVar(&c.runCount, "runs", 3, "number of runs of each system")
	flags.Uint64Var(&c.workload.Seed, "seed", 1, "seed of the load in the first run; each further run adds 1")
	flags.StringVar(&c.baselineCommit, "baseline", "", "git `commit` from which to build the baseline")
	flags.StringVar(&c.baselineBinary, "baseline-binary", "", "`path` of the baseline's quorate executable")
	flags.StringArrayVar(&c.cometBFTSettings, "cometbft-setting", nil,
		"`KEY=VALUE` that overrides internal/cometbft/tuning.toml; repeatable")
	flags.StringArrayVar(&c.allToAllSettings, "all-to-all-setting", nil, "`flush_interval=DURATION` between two syncs and sends of a node")
	command.MarkFlagsMutuallyExclusive("baseline", "baseline-binary")
	command.AddCommand(newNodeCommand())
	return command
}
