package main

import (
	"errors"
	"fmt"
	"path/filepath"
	"reflect"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/report"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
)

// tableCase is a scenario and its row.
type tableCase struct {
	plan *scenario.Scenario
	row  *report.Row
}

func newTableCommand() *cobra.Command {
	var (
		options  harness.Options
		runCount int
	)
	command := &cobra.Command{
		Use:   "table SCENARIO.toml...",
		Short: "Run scenarios in turn with their fault-free set-ups, and print one table",
		Long: `Run each scenario, and each distinct set-up without its faults, once in each of several rounds.
Each round has the next seed. The table gives every run, and its ratio to the median fault-free p99.`,
		Example: `  quorate-harness table scenarios/byzantine-mixed.toml scenarios/relay-killed.toml`,
		Args:    cobra.MinimumNArgs(1),
	}
	flags := command.Flags()
	flags.SortFlags = false
	flags.IntVar(&runCount, "runs", 3, "runs of each scenario")
	overrides := addScenarioFlags(flags)
	addQuorateFlag(flags, &options)
	command.RunE = func(command *cobra.Command, paths []string) error {
		if runCount < 1 {
			return fmt.Errorf("--runs is %d, expected at least 1", runCount)
		}
		cases, err := loadCases(overrides, paths)
		if err = errors.Join(err, completeOptions(command, &options)); err != nil {
			return err
		}
		var rows []*report.Row
		for _, item := range cases {
			rows = append(rows, item.row)
		}
		// A failed run ends nothing, and an interrupt still prints the runs so far.
		for index := 0; index < runCount*len(cases) && command.Context().Err() == nil; index++ {
			item, result := cases[index%len(cases)], (*report.Report)(nil)
			options.Logger.Info("starting a run", "scenario", item.row.Name, "run", index+1, "run_count", runCount*len(cases))
			runErr := runScenario(command.Context(), item.plan, options, 0, func(built *report.Report) error {
				if result = built; len(built.Violations) > 0 {
					return errors.Join(built.WriteText(command.ErrOrStderr()), errViolation)
				}
				return nil
			})
			if item.plan.Seed++; runErr != nil {
				err = errors.Join(err, fmt.Errorf("%s: %w", item.row.Name, runErr))
			}
			item.row.Runs = append(item.row.Runs, result)
		}
		return errors.Join(err, report.WriteTable(command.OutOrStdout(), rows))
	}
	return command
}

// loadCases returns the scenarios at paths, each after its fault-free set-up unless an earlier one has the same.
func loadCases(overrides *scenarioFlags, paths []string) (cases []tableCase, err error) {
	for _, path := range paths {
		plan, err := overrides.loadScenario([]string{path})
		if err != nil {
			return nil, err
		}
		name, faultFree := strings.TrimSuffix(filepath.Base(path), ".toml"), plan.RemoveFaults()
		index := slices.IndexFunc(cases, func(other tableCase) bool {
			return other.row.FaultFree == nil && reflect.DeepEqual(other.plan, faultFree)
		})
		if index < 0 {
			index, cases = len(cases), append(cases, tableCase{faultFree, &report.Row{Name: name + " --fault-free"}})
		}
		cases = append(cases, tableCase{plan, &report.Row{Name: name, FaultFree: cases[index].row}})
	}
	return cases, nil
}
