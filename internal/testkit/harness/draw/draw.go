// Package draw derives the events of a scenario from its seed.
//
// The events form episodes. An episode has a set of at most f faulty members, and several operations and faults that overlap.
// Only the faulty members get the faults that count against the fault bound, and any members get the others.
// The episode repairs all of them, and ends with a wait_for_recovery, so that the next one may have other faulty members.
package draw

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
)

const (
	minDrawCount, maxDrawCount = 3, 7
	// Most faults of an episode start within startWindow, and last for up to maxFaultDuration.
	startWindow      = 4 * time.Second
	maxFaultDuration = 4 * time.Second
	// randomStream separates the draws from the other uses of the seed.
	randomStream = ^uint64(2)
)

// episode collects events, whose times are relative to its start. Those that prepare its operation can precede that.
type episode struct {
	*rand.Rand
	// members has every member, starting with faulty.
	members, faulty []int
	// operationAt is the time of the operation. Only the faulty members have faults before it.
	operationAt time.Duration
	// hasBackup is indexed by member, and is shared by all episodes.
	hasBackup []bool
	// absent are the members that stay down from operationAt on, and so get no later event.
	absent []int
	// hasLiars is true if the faulty members keep one behavior for the whole episode.
	hasLiars bool
	// finishOperation adds the events that follow all faults.
	finishOperation func()
	events          []scenario.Event
}

// ListNames returns the names that Scenario.Draw may have, sorted.
func ListNames() []string {
	names := slices.Concat(slices.Collect(maps.Keys(settings)), slices.Collect(maps.Keys(operations)), slices.Collect(maps.Keys(faults)))
	return slices.Sorted(slices.Values(names))
}

// ExpandScenario replaces plan.Draw with the settings and events that it draws. plan is valid.
func ExpandScenario(plan *scenario.Scenario) error {
	if len(plan.Draw) == 0 {
		return nil
	}
	if len(plan.Events)+len(plan.Behaviors) > 0 {
		return fmt.Errorf("draw is %v, expected no event and no behavior beside it", plan.Draw)
	}
	random := rand.New(rand.NewPCG(plan.Seed, randomStream))
	var operationPool, faultPool []func(*episode)
	for _, name := range plan.Draw {
		switch {
		case operations[name] != nil:
			operationPool = append(operationPool, operations[name])
		case faults[name] != nil:
			faultPool = append(faultPool, faults[name])
		case settings[name] == nil:
			return fmt.Errorf("draw has %q, expected names among %v", name, ListNames())
		case random.IntN(3) > 0:
			merged := maps.Clone(settings[name])
			maps.Copy(merged, plan.Settings)
			plan.Settings = merged
		}
	}
	plan.Draw = nil
	hasBackup := make([]bool, plan.Nodes)
	for start := time.Second; ; {
		e := &episode{Rand: random, members: random.Perm(plan.Nodes), hasBackup: hasBackup, finishOperation: func() {}}
		if e.faulty = e.members[:scenario.FaultBound.Evaluate(plan.Nodes)]; len(e.faulty) == 0 {
			return fmt.Errorf("nodes is %d, expected at least 4 with draw", plan.Nodes)
		}
		e.operationAt = e.drawDuration(startWindow / 2)
		if len(operationPool) > 0 && e.IntN(3) > 0 {
			drawItem(e, operationPool...)(e)
		}
		for count := minDrawCount + e.IntN(maxDrawCount-minDrawCount+1); count > 0 && len(faultPool) > 0; count-- {
			drawItem(e, faultPool...)(e)
		}
		e.finishOperation()
		length, leadTime := e.getEnd(), time.Duration(0)
		for _, event := range e.events {
			leadTime = max(leadTime, -event.At.Duration)
		}
		start += leadTime
		if start+length > plan.Duration.Duration {
			break
		}
		e.addEvent(length, nil, scenario.Event{Action: scenario.WaitForRecovery})
		for _, event := range e.events {
			event.At.Duration += start
			// Only a change of the roster retires keys.
			event.ResolvesUnproven = event.Action == scenario.RestoreGroup && plan.HasAction(scenario.ChangeRoster)
			plan.Events = append(plan.Events, event)
		}
		start += length + time.Millisecond
	}
	if len(plan.Events) == 0 {
		return fmt.Errorf("duration is %s, which is too short for the first episode of seed %d", plan.Duration, plan.Seed)
	}
	return plan.Validate()
}

// getEnd returns a time after the operation and after every repair so far.
func (e *episode) getEnd() time.Duration {
	end := e.operationAt
	for _, event := range e.events {
		end = max(end, event.At.Duration+event.For.Duration)
	}
	return end + time.Millisecond
}

func (e *episode) addEvent(at time.Duration, targets []int, event scenario.Event) {
	event.At.Duration, event.Members = at, slices.Sorted(slices.Values(targets))
	if at+event.For.Duration >= e.operationAt {
		event.Members = slices.DeleteFunc(event.Members, func(member int) bool { return slices.Contains(e.absent, member) })
	}
	if len(event.Members) > 0 || len(targets) == 0 {
		e.events = append(e.events, event)
	}
}

// addFault adds event, and its repair if it leaves a fault.
func (e *episode) addFault(at time.Duration, targets []int, event scenario.Event) {
	if event.Action.GetFault() != "" {
		event.For.Duration += e.drawDuration(maxFaultDuration)
	}
	e.addEvent(at, targets, event)
}

// addBoundedFault gives event to some of the faulty members, unless that would interrupt their lies.
func (e *episode) addBoundedFault(event scenario.Event) {
	if !e.hasLiars {
		e.addFault(e.drawDuration(startWindow), e.drawSubset(e.faulty), event)
	}
}

// addUnboundedFault adds an event that may cost time but no correctness: at the faulty members, or at any, up to all.
func (e *episode) addUnboundedFault(event scenario.Event) {
	switch choice := e.IntN(4); {
	case choice == 0:
		e.addBoundedFault(event)
	case choice == 1 || len(e.events) == 0:
		e.addFault(e.operationAt+e.drawDuration(startWindow-e.operationAt), e.drawSubset(e.members), event)
	default: // It interrupts what an earlier event or its repair has started.
		earlier := drawItem(e, e.events...)
		at := max(e.operationAt, min(earlier.At.Duration+earlier.For.Duration, startWindow+maxFaultDuration))
		at += e.drawDuration(drawItem(e, maxFaultDuration/10, maxFaultDuration))
		if len(earlier.Members) == 0 {
			earlier.Members = e.members
		}
		e.addFault(at, e.drawSubset(drawItem(e, earlier.Members, e.members)), event)
	}
}

// drawDuration returns whole milliseconds, from 1 ms to limit.
func (e *episode) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(1+e.Int64N(limit.Milliseconds())) * time.Millisecond
}

// drawSubset returns at least one of members.
func (e *episode) drawSubset(members []int) (subset []int) {
	for _, index := range e.Perm(len(members))[:1+e.IntN(len(members))] {
		subset = append(subset, members[index])
	}
	return subset
}

func (e *episode) drawBool() bool { return e.IntN(2) == 0 }

func drawItem[T any](e *episode, items ...T) T { return items[e.IntN(len(items))] }
