package main

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
)

func TestRosterChangesAndRetentionKeepThePromises(t *testing.T) {
	t.Parallel()
	for name, nodeCount := range map[string]int{
		"roster-expel-and-add": 4, "roster-members-down": 4, "roster-crash-and-wipe": 4, "retention-crash-and-wipe": 4,
		"checkpoint-false-peers": 7,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runChangedScenario(t, name, func(plan *scenario.Scenario) {
				const timeDivisor = 3
				plan.Nodes, plan.Rate = nodeCount, 20
				plan.Expect = scenario.Expectations{Outages: []scenario.Window{{}}, AllowIdleBehavior: true}
				plan.Duration.Duration /= timeDivisor
				for index := range plan.Events {
					event := &plan.Events[index]
					event.At.Duration, event.For.Duration = event.At.Duration/timeDivisor, event.For.Duration/timeDivisor
					event.Every.Duration /= timeDivisor
				}
			})
		})
	}
}
