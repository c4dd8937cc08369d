package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"sync"
	"syscall"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/sync/errgroup"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness"
)

// failurePattern matches each violated rule with its first example, and the error of a run.
var failurePattern = regexp.MustCompile(`(?m)^(FAIL: .*\n.*|quorate-harness: .*|To repeat it: .*)\n`)

// buildRunArguments returns the arguments of a run of the same scenario, with seed.
func buildRunArguments(flags *pflag.FlagSet, paths []string, seed uint64) []string {
	arguments := slices.Concat([]string{"run"}, paths, []string{fmt.Sprint("--seed=", seed)})
	flags.Visit(func(flag *pflag.Flag) {
		value := flag.Value.String()
		if list, isList := flag.Value.(pflag.SliceValue); isList {
			value = strings.Join(list.GetSlice(), ",")
		}
		if !slices.Contains([]string{"seed", "runs", "jobs", "dir", "json"}, flag.Name) {
			arguments = append(arguments, "--"+flag.Name+"="+value)
		}
	})
	return arguments
}

func newSweepCommand() *cobra.Command {
	var (
		options            harness.Options
		runCount, jobCount int
	)
	command := &cobra.Command{
		Use:   "sweep SCENARIO.toml",
		Short: "Run a scenario with consecutive seeds",
		Long: `Run a scenario once for each seed from --seed on, and print one result for each.
A failed run keeps its cluster and its output, and prints the command that repeats it.`,
		Example: `  quorate-harness sweep scenarios/combined.toml --runs 200 --jobs 4`,
		Args:    cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.IntVar(&runCount, "runs", 100, "number of seeds")
	flags.IntVar(&jobCount, "jobs", 1, "number of concurrent runs")
	flags.StringVar(&options.Directory, "dir", os.TempDir(), "existing `directory` in which each run gets a subdirectory")
	overrides := addScenarioFlags(flags)
	addQuorateFlag(flags, &options)
	command.RunE = func(command *cobra.Command, paths []string) error {
		if runCount < 1 || jobCount < 1 {
			return fmt.Errorf("--runs is %d and --jobs is %d, expected at least 1", runCount, jobCount)
		}
		plan, err := overrides.loadScenario(paths)
		if err = errors.Join(err, completeOptions(command, &options)); err != nil {
			return err
		}
		var (
			runs  errgroup.Group
			mutex sync.Mutex
		)
		runs.SetLimit(jobCount)
		for index := 0; index < runCount && command.Context().Err() == nil; index++ {
			runs.Go(func() error {
				seed := plan.Seed + uint64(index)
				summary, err := runSeed(command.Context(), options, seed, buildRunArguments(flags, paths, seed))
				mutex.Lock()
				defer mutex.Unlock()
				fmt.Fprintf(command.OutOrStdout(), "seed %d: %s", seed, summary)
				return err
			})
		}
		return errors.Join(runs.Wait(), command.Context().Err())
	}
	return command
}

// runSeed runs this program with arguments, so that concurrent runs share no runtime. It keeps the directory of a failed run.
func runSeed(ctx context.Context, options harness.Options, seed uint64, arguments []string) (summary string, err error) {
	directory, err := os.MkdirTemp(options.Directory, fmt.Sprintf("quorate-seed-%d-", seed))
	if err != nil {
		return "not started\n", err
	}
	run := exec.CommandContext(ctx, options.HarnessBinary, append(arguments, "--dir", filepath.Join(directory, "cluster"))...)
	run.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	output, err := run.CombinedOutput()
	switch {
	case err == nil:
		return "PASS\n", os.RemoveAll(directory)
	case ctx.Err() != nil:
		return "interrupted\n", os.RemoveAll(directory)
	case run.ProcessState.ExitCode() == exitCodeViolation:
		err = errViolation
	}
	summary = fmt.Sprintf("FAIL, see %s\n%s", directory, strings.Join(failurePattern.FindAllString(string(output), -1), ""))
	return summary, errors.Join(fmt.Errorf("seed %d: %w", seed, err), os.WriteFile(filepath.Join(directory, "output.txt"), output, 0o600))
}
