package main

import (
	"context"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/internal/terminal"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/report"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
)

// tuneRuntime makes collections rare, since one delays the subscribers, and
// limits the threads that spin on cores which the nodes need.
func tuneRuntime() {
	const gcPercent, maxThreadCount = 400, 8
	debug.SetGCPercent(gcPercent)
	runtime.GOMAXPROCS(min(runtime.NumCPU(), maxThreadCount))
}

func newRunCommand() *cobra.Command {
	var (
		options  harness.Options
		basePort int
	)
	command := &cobra.Command{
		Use:   "run [SCENARIO.toml]",
		Short: "Run a scenario on this machine and print the report",
		Long: `Start one process and one reference clock for each member, apply the load and the
scenario's faults, check every answer, and print the report. Flags override the scenario.`,
		Example: `  quorate-harness run --nodes 4 --rate 200 --duration 10s
  quorate-harness run scenarios/kill-minority.toml --quorate bin/quorate --timeline`,
		Args: cobra.MaximumNArgs(1),
	}
	flags := command.Flags()
	flags.SortFlags = false
	overrides := addScenarioFlags(flags)
	addQuorateFlag(flags, &options)
	flags.StringVar(&options.Directory, "dir", "", "new `directory` for the cluster, kept afterwards "+
		"(default: a temporary one, whose logs are kept after a failure)")
	flags.IntVar(&basePort, "base-port", 0, "first of the 2 ports of each node (default: free ports)")
	format := addReportFlags(flags)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		plan, err := overrides.loadScenario(arguments)
		if err == nil {
			err = completeOptions(command, &options)
		}
		if err != nil {
			return err
		}
		err = runScenario(command.Context(), plan, options, basePort, func(result *report.Report) error {
			return format.printReport(command.OutOrStdout(), result)
		})
		if err != nil {
			words := append([]string{os.Args[0]}, buildRunArguments(flags, arguments, plan.Seed)...)
			return fmt.Errorf("%w\nTo repeat it: %s", err, terminal.JoinForShell(words))
		}
		return nil
	}
	return command
}

// runScenario runs plan on this machine. A temporary directory keeps its logs if the run or handleReport fails.
func runScenario(
	ctx context.Context, plan *scenario.Scenario, options harness.Options, basePort int, handleReport func(*report.Report) error,
) (err error) {
	if options.Directory == "" {
		if options.Directory, err = os.MkdirTemp("", "quorate-harness-"); err != nil {
			return err
		}
		defer func() { err = removeTemporaryCluster(options.Directory, plan.Nodes, err) }()
	}
	tuneRuntime()
	debug.FreeOSMemory() // of an earlier run
	run, err := harness.RunLocal(ctx, plan, options, basePort)
	if err != nil {
		return err
	}
	return handleReport(report.Build(plan, run))
}

// removeTemporaryCluster keeps the logs if the run failed with runErr, and returns the command's error.
func removeTemporaryCluster(directory string, nodeCount int, runErr error) error {
	if runErr == nil {
		return os.RemoveAll(directory)
	}
	if err := harness.RemoveData(directory, nodeCount); err != nil {
		return fmt.Errorf("%w; %w", runErr, err)
	}
	return fmt.Errorf("%w (the nodes' logs are in %s)", runErr, directory)
}
