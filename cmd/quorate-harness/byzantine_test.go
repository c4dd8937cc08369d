package main

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/byzantine"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
)

// shrinkScenario makes plan small and short, and removes the expectations that depend on the machine's speed.
func shrinkScenario(plan *scenario.Scenario) {
	const timeDivisor = 6
	plan.Nodes, plan.Rate = 4, 20
	if plan.Behaviors[0].Count.Evaluate(plan.Nodes) == 0 {
		plan.Nodes = 7
	}
	durations := []*scenario.Duration{&plan.Duration}
	for index := range plan.Events {
		durations = append(durations, &plan.Events[index].At, &plan.Events[index].For, &plan.Events[index].Every)
	}
	for index := range plan.Expect.Statuses {
		durations = append(durations, &plan.Expect.Statuses[index].From)
	}
	for _, duration := range durations {
		duration.Duration /= timeDivisor
	}
	plan.Expect = scenario.Expectations{Statuses: plan.Expect.Statuses, Outages: []scenario.Window{{}}}
	plan.Expect.AllowIdleBehavior = !slices.Contains(alwaysActingBehaviors, plan.Behaviors[0].Behavior)
}

// alwaysActingBehaviors need no role. A single faulty member may never be a voter, a forwarder or the relay.
var alwaysActingBehaviors = []string{"silent", "silent-relay", "churn-relays", "replay", "malformed", "false-catch-up"}

// hidingBehaviors need their scenarios' full times.
var hidingBehaviors = []string{"hide-by-opening", "hide-by-stamps", "hide-confirmation", "late-release"}

// recoveryBehaviors act only during the catch-ups, closings and restores of their scenarios.
var recoveryBehaviors = []string{
	"false-offers", "late-offers", "false-comparisons", "busy-locks", "large-locks", "false-losses", "oversized-losses", "replay-losses",
}

func TestBehaviorThatNeverActsFailsTheRun(t *testing.T) {
	arguments := []string{"run", "--nodes=4", "--rate=20", "--duration=1s", "--behavior=drop-forwards", "--json"}
	violations := startHarness(t, arguments...).waitForExit(t, 1).parseResult(t).Violations
	if text := fmt.Sprint(violations); !strings.Contains(text, `"drop-forwards" never acted`) {
		t.Errorf("violations are %s, expected that the behavior never acted", text)
	}
}

// A run mostly waits, so more of them overlap than t.Parallel allows on two cores.
const concurrentRunCount = 6

// runChangedScenario requires that the shipped scenario called name passes after change.
func runChangedScenario(t *testing.T, name string, change func(*scenario.Scenario)) {
	t.Helper()
	plan, err := scenario.ReadFile("../../scenarios/" + name + ".toml")
	if err != nil {
		t.Fatal(err)
	}
	change(plan)
	path := filepath.Join(t.TempDir(), "scenario.toml")
	if err := plan.WriteFile(path); err != nil {
		t.Fatal(err)
	}
	startHarness(t, "run", path, "--json").waitForExit(t, 0).checkCoverage(t)
}

func TestByzantineScenariosPass(t *testing.T) {
	var runs errgroup.Group
	runs.SetLimit(concurrentRunCount)
	for _, name := range append(byzantine.ListBehaviors(), "restore", "kill-all", "first-start", "first-start-silent") {
		if slices.Contains(hidingBehaviors, name) || slices.Contains(recoveryBehaviors, name) {
			continue
		}
		runs.Go(func() error {
			t.Run(name, func(t *testing.T) { runChangedScenario(t, "byzantine-"+name, shrinkScenario) })
			return nil
		})
	}
	_ = runs.Wait() // The subtests report their own failures.
}

// A behavior that never acts fails its run.
func TestLiarsInRecoveriesActAndKeepThePromises(t *testing.T) {
	var runs errgroup.Group
	runs.SetLimit(concurrentRunCount)
	for _, name := range recoveryBehaviors {
		runs.Go(func() error {
			t.Run(name, func(t *testing.T) {
				runChangedScenario(t, "byzantine-"+name, func(plan *scenario.Scenario) {
					plan.Nodes, plan.Rate, plan.Expect = 4, 20, scenario.Expectations{Outages: []scenario.Window{{}}}
				})
			})
			return nil
		})
	}
	_ = runs.Wait() // The subtests report their own failures.
}

func TestSilentMemberIsTheRelayAndIsReplaced(t *testing.T) {
	result := startHarness(t, "run", "testdata/silent-relay.toml", "--json").waitForExit(t, 0).parseResult(t)
	if changeCount := result.Resources.RelayChanges.Median; changeCount < 1 {
		t.Errorf("the relay changed %g times, expected at least once", changeCount)
	}
}

func TestHiddenCertificatesAndMovingFaultsKeepThePromises(t *testing.T) {
	var runs errgroup.Group
	runs.SetLimit(concurrentRunCount)
	for _, name := range []string{
		"byzantine-hide-by-opening", "byzantine-hide-by-stamps-down", "byzantine-hide-confirmation",
		"byzantine-hide-confirmation-down", "moving-sources",
	} {
		runs.Go(func() error {
			t.Run(name, func(t *testing.T) {
				runChangedScenario(t, name, func(plan *scenario.Scenario) {
					plan.Nodes, plan.Rate, plan.Expect = 7, 20, scenario.Expectations{Outages: []scenario.Window{{}}}
				})
			})
			return nil
		})
	}
	_ = runs.Wait() // The subtests report their own failures.
}

// The certificate needs the vote of the victim, whose partition is due before the sender can have signed the link.
func TestRevealWaitsForTheHiddenCertificate(t *testing.T) {
	t.Parallel()
	runChangedScenario(t, "byzantine-hide-confirmation-down", func(plan *scenario.Scenario) {
		plan.Nodes, plan.Rate, plan.Expect = 7, 20, scenario.Expectations{Outages: []scenario.Window{{}}}
		firstEventTime := plan.Events[0].At.Duration
		for index := range plan.Events {
			plan.Events[index].At.Duration -= firstEventTime
		}
	})
}

// An outage would excuse a false release time, so it ends 17 s before the revelation. From then on no request
// may fail, so this run does not share two cores with five other groups.
func TestLateReleaseGivesNoFalseReleaseTime(t *testing.T) {
	runChangedScenario(t, "byzantine-late-release", func(plan *scenario.Scenario) {
		plan.Nodes, plan.Rate, plan.Expect = 7, 20, scenario.Expectations{Outages: []scenario.Window{{}}}
		plan.Expect.Outages[0].To.Duration = 10 * time.Second
	})
}

func TestRepairedMemberThatForkedRecovers(t *testing.T) {
	t.Parallel()
	startHarness(t, "run", "testdata/repaired-fork.toml", "--json").waitForExit(t, 0).checkCoverage(t)
}
