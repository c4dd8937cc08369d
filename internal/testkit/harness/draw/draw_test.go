package draw_test

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/draw"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
)

func expandAllNames(t *testing.T, nodeCount int, seed uint64) *scenario.Scenario {
	t.Helper()
	plan := scenario.NewDefault()
	plan.Nodes, plan.Seed, plan.Draw = nodeCount, seed, draw.ListNames()
	plan.ExtendedProbes = true
	if err := draw.ExpandScenario(plan); err != nil {
		t.Fatalf("%d nodes, seed %d: %v", nodeCount, seed, err)
	}
	return plan
}

func TestSeedDeterminesTheEvents(t *testing.T) {
	first := expandAllNames(t, 7, 1)
	if !reflect.DeepEqual(first, expandAllNames(t, 7, 1)) || reflect.DeepEqual(first.Events, expandAllNames(t, 7, 2).Events) {
		t.Error("expected equal scenarios for seed 1, and other events for seed 2")
	}
}

func TestEpisodesStayWithinTheFaultBoundAndRepairTheirFaults(t *testing.T) {
	boundedActions := []scenario.Action{scenario.Source, scenario.Counter, scenario.Freeze}
	for seed := range uint64(200) {
		nodeCount := 4 + int(seed%10)
		var members []int
		for member := range nodeCount {
			members = append(members, member)
		}
		state, isFaulty := scenario.NewState(members), map[int]bool{}
		hasFault := func(member int) bool { return len(state.GetFaults(member)) > 0 }
		for _, event := range expandAllNames(t, nodeCount, seed).ListEvents() {
			for _, target := range state.Apply(&event, 0) {
				if event.LosesData() || slices.Contains(boundedActions, event.Action) && !event.Silent {
					isFaulty[target] = true
				} else if event.Action == scenario.WaitForRecovery && !hasFault(target) {
					delete(isFaulty, target)
				}
			}
			if faultBound := scenario.FaultBound.Evaluate(nodeCount); len(isFaulty) > faultBound {
				t.Fatalf("seed %d has the faulty members %v at %s, expected at most %d", seed, isFaulty, event.At, faultBound)
			}
		}
		if len(isFaulty) > 0 || slices.ContainsFunc(members, hasFault) {
			t.Fatalf("seed %d ends with a fault, expected a repair of all and a wait_for_recovery", seed)
		}
	}
}

func TestErrorsNameTheSetting(t *testing.T) {
	for expected, change := range map[string]func(*scenario.Scenario){
		`draw has "absent"`: func(plan *scenario.Scenario) { plan.Draw = []string{"absent"} },
		"nodes is 3":        func(plan *scenario.Scenario) { plan.Nodes = 3 },
		"duration is 1ns":   func(plan *scenario.Scenario) { plan.Duration.Duration = 1 },
		"expected no event": func(plan *scenario.Scenario) { plan.Events = []scenario.Event{{Action: scenario.Repair}} },
	} {
		plan := scenario.NewDefault()
		plan.Draw = []string{"kill"}
		change(plan)
		if err := draw.ExpandScenario(plan); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected it to contain %q", err, expected)
		}
	}
}
