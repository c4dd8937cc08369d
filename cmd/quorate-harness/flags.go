package main

import (
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"
	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/draw"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/report"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
)

// scenarioFlags override the settings of a scenario file.
type scenarioFlags struct {
	flags       *pflag.FlagSet
	values      *scenario.Scenario
	behavior    string
	isFaultFree bool
}

func addScenarioFlags(flags *pflag.FlagSet) *scenarioFlags {
	f := &scenarioFlags{flags: flags, values: scenario.NewDefault()}
	flags.IntVar(&f.values.Nodes, "nodes", f.values.Nodes, "number of members")
	flags.Float64Var(&f.values.Rate, "rate", f.values.Rate, "bulletins a second of the reference load")
	flags.Float64Var(&f.values.Skew, "skew", f.values.Skew, "exponent of the senders' Zipf distribution; 0 is even")
	flags.DurationVar(&f.values.Duration.Duration, "duration", f.values.Duration.Duration, "length of the load")
	flags.Uint64Var(&f.values.Seed, "seed", f.values.Seed, "seed of the load, the drawn events, the clock errors and the corrupted bits")
	flags.DurationVar(&f.values.Startup.Duration, "startup", 0,
		"time that the nodes have to become ready (default: as needed; 30s across machines)")
	flags.StringSliceVar(&f.values.Draw, "draw", nil, "`names` of the settings, operations and faults to draw from the seed")
	flags.StringVar(&f.behavior, "behavior", "", "give f members, the relay among them, the Byzantine behavior `NAME`")
	flags.BoolVar(&f.isFaultFree, "fault-free", false, "keep the scenario's set-up and proxies, and remove its faults and expectations")
	return f
}

// loadScenario returns the scenario in the optional argument, with the flags applied.
func (f *scenarioFlags) loadScenario(arguments []string) (plan *scenario.Scenario, err error) {
	plan = scenario.NewDefault()
	if len(arguments) > 0 {
		if plan, err = scenario.ReadFile(arguments[0]); err != nil {
			return nil, err
		}
	}
	overrides := map[string]func(){
		"nodes":    func() { plan.Nodes = f.values.Nodes },
		"rate":     func() { plan.Rate = f.values.Rate },
		"skew":     func() { plan.Skew = f.values.Skew },
		"duration": func() { plan.Duration = f.values.Duration },
		"seed":     func() { plan.Seed = f.values.Seed },
		"startup":  func() { plan.Startup = f.values.Startup },
		"draw":     func() { plan.Draw = f.values.Draw },
		"behavior": func() { plan.Behaviors = []scenario.Behavior{{Behavior: f.behavior, Count: scenario.FaultBound}} },
	}
	for name, override := range overrides {
		if f.flags.Changed(name) {
			override()
		}
	}
	if err := plan.Validate(); err != nil && len(plan.Draw) > 0 {
		return nil, err
	}
	if err := draw.ExpandScenario(plan); err != nil {
		return nil, err
	}
	if f.isFaultFree {
		plan = plan.RemoveFaults()
	}
	return plan, plan.Validate()
}

// readPreparedScenario returns the scenario of a directory that the prepare command wrote.
func readPreparedScenario(directory string) (*scenario.Scenario, error) {
	plan, err := scenario.ReadFile(harness.GetScenarioPath(directory))
	if err != nil {
		return nil, fmt.Errorf("%w: set --dir to the output of quorate-harness prepare", err)
	}
	return plan, plan.Validate()
}

func addQuorateFlag(flags *pflag.FlagSet, options *harness.Options) {
	flags.StringVar(&options.QuorateBinary, "quorate", "",
		"quorate `binary` that runs the nodes (default: the same daemon, linked into this program)")
	flags.StringVar(&options.UpgradeBinary, "upgrade-binary", "",
		"quorate `binary` of the next protocol that the action upgrade stages (default: this program, with that protocol)")
}

// completeOptions fills the options that no flag sets.
func completeOptions(command *cobra.Command, options *harness.Options) (err error) {
	options.Logger = slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))
	if options.QuorateBinary != "" {
		if options.QuorateBinary, err = exec.LookPath(options.QuorateBinary); err != nil {
			return fmt.Errorf("--quorate: %w", err)
		}
	}
	options.HarnessBinary, err = os.Executable()
	return err
}

// reportFlags select the form of the report.
type reportFlags struct{ isJSON, hasTimeline bool }

func addReportFlags(flags *pflag.FlagSet) *reportFlags {
	f := &reportFlags{}
	flags.BoolVar(&f.isJSON, "json", false, "print the report as JSON")
	flags.BoolVar(&f.hasTimeline, "timeline", false, "add the latency and backlog of each second")
	return f
}

// printReport returns errViolation if result has a violation.
func (f *reportFlags) printReport(output io.Writer, result *report.Report) (err error) {
	if !f.hasTimeline {
		result.Load.Timeline = nil
	}
	if f.isJSON {
		err = json.MarshalEncode(jsontext.NewEncoder(output, jsontext.WithIndent("  ")), result, json.Deterministic(true))
	} else {
		err = result.WriteText(output)
	}
	if len(result.Violations) > 0 {
		return errors.Join(err, errViolation)
	}
	return err
}
