package harness

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/byzantine"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/process"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// remoteEventDelay bounds how late another machine applies an event.
const remoteEventDelay = time.Second

// previewEvents visits each target of each event, with its faults afterwards. It takes the initial relay for the current one.
func (r *runner) previewEvents(visit func(event *scenario.Event, target int, faults scenario.Faults)) {
	state, events := scenario.NewState(r.positions), r.plan.ListEvents()
	for index := range events {
		for _, target := range state.Apply(&events[index], r.positions[0]) {
			visit(&events[index], target, state.GetFaults(target))
		}
	}
}

// applyInitialEvents applies the events that precede the start of the nodes, and returns the others.
func (r *runner) applyInitialEvents(events []scenario.Event) []scenario.Event {
	for ; len(events) > 0 && events[0].PrecedesStart; events = events[1:] {
		if r.positions == nil {
			r.setPositions(nil)
		}
		for _, target := range r.state.Apply(&events[0], noRelay) {
			if m := r.members[target]; m != nil {
				m.announceEvent(&events[0])
			}
		}
	}
	return events
}

func (r *runner) applyEvents(ctx context.Context, events []scenario.Event) error {
	for index := range events {
		event := &events[index]
		if err := timeline.SleepUntil(ctx, r.clock, r.setup.LoadStart+event.At.Duration); err != nil {
			return err
		}
		if hasDueReveal(events[index:]) { // The faults beside a reveal remove a voter that the certificate needs.
			r.waitForAttack(ctx, byzantine.HiddenLinkLogMessage, event.At.Duration, events[index:])
		}
		if err := r.applyEvent(ctx, event); errors.Is(err, errNotResumed) {
			return nil
		} else if err != nil {
			return fmt.Errorf("event %q at %s: %w", event.Action, event.At, err)
		}
		if event.Action == scenario.Reveal { // The faults after it would remove the member that gets the certificate.
			r.waitForAttack(ctx, byzantine.RevealedLinkLogMessage, event.At.Duration, events[index+1:])
		}
		if event.Action == scenario.WaitForRecovery {
			now := (r.clock.GetNow().Start - r.setup.LoadStart).Truncate(time.Millisecond)
			if r.isOver(now) {
				return nil
			}
			postponeEvents(events[index+1:], now-event.At.Duration)
		}
	}
	return nil
}

// hasDueReveal reports whether a reveal is due at the time of the first of events.
func hasDueReveal(events []scenario.Event) bool {
	isDueReveal := func(event scenario.Event) bool { return event.Action == scenario.Reveal && event.At == events[0].At }
	return slices.ContainsFunc(events, isDueReveal)
}

// waitForAttack waits until a Byzantine member has logged message, for at most the scenario's timeout.
// It postpones events by the time since dueAt, also beyond the end of the load.
func (r *runner) waitForAttack(ctx context.Context, message string, dueAt time.Duration, events []scenario.Event) {
	faulty := r.state.GetFaulty()
	hasLogged := func() bool {
		return slices.ContainsFunc(faulty, func(member int) bool {
			text, _ := os.ReadFile(localcluster.GetLogPath(r.Directory, member)) // an unreadable log only prolongs the wait
			return bytes.Contains(text, []byte(message))
		})
	}
	// Separate machines share only the planned times.
	if r.remoteClock != nil || len(faulty) == 0 || hasLogged() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, r.plan.Timeout.Duration)
	defer cancel()
	wait.ForCondition(ctx, r.getPollInterval(), hasLogged)
	postponeEvents(events, r.clock.GetNow().Start-r.setup.LoadStart-dueAt)
}

func postponeEvents(events []scenario.Event, delay time.Duration) {
	for index := range events {
		events[index].At.Duration += delay
	}
}

// applyEvent records each condition so that it covers the fault, and Isolated so that the fault covers it.
func (r *runner) applyEvent(ctx context.Context, event *scenario.Event) (err error) {
	relay := noRelay
	if event.Relay {
		if relay, err = r.selectRelay(ctx); err != nil {
			return err
		}
	}
	targets := r.state.Apply(event, relay)
	if event.Name != "" { // the final repair has no name
		r.Logger.Info("applying an event", "at", event.At, "action", event.Describe(), "members", slices.Sorted(slices.Values(targets)))
	}
	if event.Action == scenario.ChangeRoster {
		return r.changeRoster(ctx, event, targets)
	}
	if event.Action == scenario.Upgrade {
		return r.upgradeProtocol(ctx, targets)
	}
	if event.Action == scenario.WaitForRecovery {
		return r.waitForRecovery(ctx)
	}
	if event.LosesData() {
		r.restores.discountBackups(targets)
	}
	// A paused process runs for a moment when it starts, or reads an injected fault.
	mayResume := slices.ContainsFunc(targets, func(target int) bool {
		return r.state.GetFaults(target).Has(scenario.Pause, scenario.Freeze) && r.state.GetFaults(target)[scenario.Pause] != event
	})
	isIsolated := make([]bool, r.plan.Nodes)
	r.forEachMember(func(m *member) {
		if isIsolated[m.index] = r.state.CountConnected(m.index) < r.rosters.minQuorumSize; !isIsolated[m.index] || mayResume {
			r.recordChange(m.index, history.Isolated, false, r.setup.LoadStart+event.At.Duration)
		}
		if slices.Contains(targets, m.index) {
			m.announceEvent(event)
		}
	})
	if event.Action == scenario.RestoreGroup {
		if err := r.startGeneration(targets, event.ResolvesUnproven); err != nil {
			return err
		}
	}
	if err := r.updateAffinity(); err != nil {
		return err
	}
	r.updateNetwork()
	err = r.tryEachMember(func(m *member) error {
		faults := r.state.GetFaults(m.index)
		if slices.Contains(targets, m.index) {
			return m.applyEvent(event, faults)
		} else if event.Action == scenario.Byzantine && faults.Has(scenario.Byzantine) {
			return m.enforceFaults(faults) // its role lists the other Byzantine members
		}
		return nil
	})
	isolationStart := r.clock.GetNow().End
	if r.remoteClock != nil {
		isolationStart += remoteEventDelay
	}
	r.forEachMember(func(m *member) {
		if isIsolated[m.index] {
			r.recordChange(m.index, history.Isolated, true, isolationStart)
		}
	})
	return err
}

// updateAffinity pins the harness while any member is pinned.
func (r *runner) updateAffinity() error {
	if !r.plan.HasAction(scenario.Pin) {
		return nil
	}
	coreCount := 0
	for member := range r.members {
		coreCount = max(coreCount, r.state.GetFaults(member).GetCoreCount())
	}
	return process.PinThreads(os.Getpid(), coreCount)
}

func (r *runner) updateNetwork() {
	if r.network == nil {
		return
	}
	for sender := range r.members {
		bytesPerSecond := 0
		if event := r.state.GetFaults(sender)[scenario.Slow]; event != nil {
			bytesPerSecond = event.BytesPerSecond
		}
		r.network.SetBandwidth(sender, bytesPerSecond)
		for receiver := range r.members {
			r.network.SetLink(sender, receiver, r.state.IsBlocked(sender, receiver), r.state.GetDelay(sender, receiver))
		}
	}
}

func (r *runner) recordChange(member int, condition history.Condition, isActive bool, at time.Duration) {
	change := history.Change{Member: member, At: at, Condition: condition, IsActive: isActive}
	r.recorder.Record(func(h *history.History) { h.Changes = append(h.Changes, change) })
}

func (r *runner) checkImpaired(member int) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.isImpaired[member]
}

// setImpaired moves the unsent requests away from member, or back. Across machines the moves are planned in advance instead.
func (r *runner) setImpaired(member int, isImpaired bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.isImpaired[member] = isImpaired
	r.recordChange(member, history.Impaired, isImpaired, r.clock.GetNow().Start)
	if r.remoteClock == nil {
		r.senders.SetAvailable(0, func(member int) bool { return !r.isImpaired[member] })
	}
}
