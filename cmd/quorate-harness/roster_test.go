package main

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/harness/scenario"
)

func TestRosterChangesAndRetentionKeepThePromises(t *testing.T) {
	t.Parallel()
	for _, name := range []string{"roster-expel-and-add", "roster-members-down", "roster-crash-and-wipe", "retention-crash-and-wipe"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			runChangedScenario(t, name, func(plan *scenario.Scenario) {
				const timeDivisor = 3
				plan.Nodes, plan.Rate = 4, 20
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
