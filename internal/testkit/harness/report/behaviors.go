package report

import (
	"maps"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/checker"
)

// checkBehaviors fails a run in which a behavior never acted, since that run has tested honest members.
func (b *builder) checkBehaviors() {
	b.Behaviors = map[string]uint64{}
	for _, actions := range b.run.Actions {
		b.Behaviors[actions.Behavior] += actions.Count
	}
	for _, name := range slices.Sorted(maps.Keys(b.Behaviors)) {
		if b.Behaviors[name] == 0 && !b.plan.Expect.AllowIdleBehavior {
			b.Violations.Addf(checker.Coverage,
				"the behavior %q never acted among %d nodes: use more nodes, or set allow_idle_behavior", name, b.Nodes)
		}
	}
}
