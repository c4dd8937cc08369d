package report

import (
	"maps"
	"slices"

	"github.com/hillcrest-clearing/quorate/internal/harness/checker"
)

// ActionCounts counts the messages that the members with one Byzantine behavior withheld or injected.
type ActionCounts struct {
	BeforeLoad uint64 `json:"before_load"`
	DuringLoad uint64 `json:"during_load"`
}

// checkBehaviors fails a run in which a behavior never acted, since that run has tested honest members.
func (b *builder) checkBehaviors() {
	b.Behaviors = map[string]ActionCounts{}
	for _, actions := range b.run.Actions {
		total := b.Behaviors[actions.Behavior]
		total.BeforeLoad += actions.CountBeforeLoad
		total.DuringLoad += actions.CountDuringLoad
		b.Behaviors[actions.Behavior] = total
	}
	for _, name := range slices.Sorted(maps.Keys(b.Behaviors)) {
		if b.Behaviors[name] == (ActionCounts{}) && !b.plan.Expect.AllowIdleBehavior {
			b.Violations.Addf(checker.Coverage,
				"the behavior %q never acted among %d nodes: use more nodes, or set allow_idle_behavior", name, b.Nodes)
		}
	}
}
