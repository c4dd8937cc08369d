package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"

	"golang.org/x/sys/unix"

	"github.com/hillcrest-clearing/quorate/bench/internal/build"
	"github.com/hillcrest-clearing/quorate/bench/internal/cluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/process"
)

const (
	systemQuorate  = "quorate"
	systemBaseline = "baseline"
	systemCometBFT = "cometbft"
	systemAllToAll = "all-to-all"
)

var allSystemNames = []string{systemQuorate, systemBaseline, systemCometBFT, systemAllToAll}

// system runs workload once, with its files in the empty directory.
type system interface {
	Run(ctx context.Context, workload cluster.Workload, directory string) (cluster.Result, error)
}

// comparison holds the flags.
type comparison struct {
	systemNames                        []string
	workload                           cluster.Workload
	runCount                           int
	baselineCommit, baselineBinary     string
	cometBFTSettings, allToAllSettings []string
}

func (c *comparison) validateFlags() error {
	for _, name := range c.systemNames {
		if !slices.Contains(allSystemNames, name) {
			return fmt.Errorf("--systems has %q, expected names from %v", name, allSystemNames)
		}
	}
	switch workload := c.workload; {
	case slices.Contains(c.systemNames, systemBaseline) && c.baselineCommit+c.baselineBinary == "":
		return errors.New("--systems has baseline: set --baseline or --baseline-binary")
	case workload.NodeCount < 4:
		return fmt.Errorf("--nodes is %d, expected at least 4", workload.NodeCount)
	case workload.AbsentCount < 0 || workload.AbsentCount > (workload.NodeCount-1)/3:
		return fmt.Errorf("--absent is %d, expected 0 to %d", workload.AbsentCount, (workload.NodeCount-1)/3)
	case workload.Rate <= 0 || workload.Duration <= 0 || c.runCount <= 0:
		return fmt.Errorf("--rate is %g, --duration is %s and --runs is %d, expected values above 0",
			workload.Rate, workload.Duration, c.runCount)
	}
	return nil
}

// runComparison prints the table even if some runs fail, and then returns their errors.
func (c *comparison) runComparison(ctx context.Context, output, progress io.Writer) error {
	if err := c.validateFlags(); err != nil {
		return err
	}
	directory, err := os.MkdirTemp("", "quorate-compare-")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	systems, rows := make([]system, len(c.systemNames)), make([]row, len(c.systemNames))
	for index, name := range c.systemNames {
		rows[index].name = name
		if systems[index], err = c.prepareSystem(ctx, name, directory); err != nil {
			return fmt.Errorf("prepare %s: %w", name, err)
		}
	}
	tuneRuntime(maxGeneratorThreadCount)
	if process.RaisePriority() != nil {
		fmt.Fprintln(progress, "without CAP_SYS_NICE the load generator competes with the nodes for CPU")
	}
	var failures []error
	for runIndex := range c.runCount {
		workload := c.workload
		workload.Seed += uint64(runIndex)
		for index, name := range c.systemNames {
			label := fmt.Sprintf("%s, run %d of %d", name, runIndex+1, c.runCount)
			result, err := runSystem(ctx, systems[index], workload, filepath.Join(directory, "run"))
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			if err != nil {
				fmt.Fprintf(progress, "%s: not completed\n", label)
				failures = append(failures, fmt.Errorf("%s: %w", label, err))
				continue
			}
			fmt.Fprintf(progress, "%s: %s\n", label, result.Latency)
			rows[index].results = append(rows[index].results, result)
			if len(result.Violations) > 0 {
				failures = append(failures, fmt.Errorf("%s: %d violations, first: %s", label, len(result.Violations), result.Violations[0]))
			}
		}
	}
	return errors.Join(append(failures, writeTable(output, c.workload, rows))...)
}

// runSystem leaves no files and no pending writes for the next run.
func runSystem(ctx context.Context, selected system, workload cluster.Workload, directory string) (cluster.Result, error) {
	if err := os.Mkdir(directory, 0o700); err != nil {
		return cluster.Result{}, err
	}
	defer unix.Sync()
	defer os.RemoveAll(directory)
	return selected.Run(ctx, workload, directory)
}

// prepareSystem builds the executables of the system with name into directory.
func (c *comparison) prepareSystem(ctx context.Context, name, directory string) (system, error) {
	executable, err := os.Executable()
	nodeCommand := []string{executable, nodeCommandName, name}
	switch name {
	case systemCometBFT:
		return cluster.System{NodeCommand: nodeCommand, Settings: c.cometBFTSettings, HasTotalOrder: true}, err
	case systemAllToAll:
		return cluster.System{NodeCommand: nodeCommand, Settings: c.allToAllSettings}, err
	}
	var product quorateSystem
	if product.harnessBinary, err = build.CompileWorkingTree(ctx, "quorate-harness", directory); err != nil {
		return nil, err
	}
	switch {
	case name == systemQuorate:
		product.nodeBinary, err = build.CompileWorkingTree(ctx, "quorate", directory)
	case c.baselineCommit != "":
		product.nodeBinary, err = build.CompileCommit(ctx, c.baselineCommit, "quorate", directory)
	default:
		product.nodeBinary = c.baselineBinary
		_, err = os.Stat(c.baselineBinary)
	}
	return product, err
}
