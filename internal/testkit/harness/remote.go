package harness

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/load"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
)

const (
	defaultRemoteStartup = 30 * time.Second
	// defaultRecoveryTime is how long a repaired member gets no load, unless the scenario has catch_up_within.
	defaultRecoveryTime = 10 * time.Second
	// lingerTime is how long a finished member keeps its node running for the members that still fetch.
	// It grows by lingerTimePerMember, since the slowest of more machines is further behind.
	lingerTime, lingerTimePerMember = 5 * time.Second, 10 * time.Millisecond
)

// GetScenarioPath returns the scenario file of a directory that Prepare wrote.
func GetScenarioPath(directory string) string { return filepath.Join(directory, "scenario.toml") }

// PrepareCluster writes a cluster for separate machines, together with plan. Member i runs on hosts[i % len(hosts)].
func PrepareCluster(plan *scenario.Scenario, directory string, hosts []string, basePort int) error {
	if plan.UsesProxies() {
		return errors.New("proxies and the actions partition, slow and twin need one machine: " +
			`apply network faults from outside, and declare them with "external"`)
	}
	if slices.ContainsFunc(plan.Events, func(event scenario.Event) bool { return event.Relay && event.At.Duration > 0 }) {
		return errors.New("relay = true after 0s needs one machine: remove it, since count selects the initial relay first")
	}
	if plan.HasAction(scenario.ChangeRoster, scenario.RestoreGroup, scenario.WaitForRecovery, scenario.Upgrade, scenario.StartStandby) {
		return errors.New("draw, change_roster, restore_group, upgrade, start_standby and wait_for_recovery need one machine")
	}
	if len(hosts) == 0 {
		return errors.New("--hosts is empty, expected the machines' names or addresses")
	}
	hosts = slices.Repeat(hosts, plan.Nodes/len(hosts)+1)[:plan.Nodes]
	plan.Startup.Duration = cmp.Or(plan.Startup.Duration, defaultRemoteStartup)
	if err := localcluster.Write(localcluster.Options{
		Directory: directory, NodeCount: plan.Nodes, BasePort: basePort, Hosts: hosts, Settings: plan.Settings,
	}); err != nil {
		return err
	}
	return plan.WriteFile(GetScenarioPath(directory))
}

// MemberOptions select the part of a run across machines that one process performs.
type MemberOptions struct {
	Options
	// Indexes are the members on this machine.
	Indexes []int
	// ReferenceAddress is where RunReference listens.
	ReferenceAddress string
	// HistoryPath is the output. If it holds a history, the process continues that run.
	HistoryPath string
}

// RunMembers runs some members of a cluster that Prepare wrote, with their share of the load and the events.
func RunMembers(ctx context.Context, plan *scenario.Scenario, options MemberOptions) error {
	isLocal := make([]bool, plan.Nodes)
	for _, index := range options.Indexes {
		if index < 0 || index >= plan.Nodes {
			return fmt.Errorf("--index is %d, expected 0 to %d", index, plan.Nodes-1)
		}
		isLocal[index] = true
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	options.Logger.Info("waiting for the reference clock", "address", options.ReferenceAddress)
	clock, err := timeline.DialRemoteClock(ctx, options.ReferenceAddress)
	if err != nil {
		return err
	}
	r, err := newRunner(plan, options.Options, clock)
	if err != nil {
		return err
	}
	writer, previous, err := history.OpenWriter(options.HistoryPath)
	if err != nil {
		return err
	}
	defer writer.Close()
	if previous.Cutoff != 0 {
		return fmt.Errorf("%s holds a finished run: set --output to a new file", options.HistoryPath)
	}
	r.remoteClock, r.referenceAddress = clock, options.ReferenceAddress
	r.saveFragment = func(fragment *history.History) error {
		uncertainty, err := clock.TakeMaxUncertainty()
		if clock.GetNow().Start > 0 {
			fragment.Usages = append(fragment.Usages, history.Usage{Member: history.HarnessMember, ClockUncertainty: uncertainty})
		}
		return errors.Join(err, writer.Append(fragment))
	}
	return r.runScenario(ctx, isLocal, previous)
}

// planSenders derives the available senders from the scenario alone, so that all
// machines assign every request alike without exchanging a message.
func (r *runner) planSenders() {
	recoveryTime := cmp.Or(r.plan.Expect.CatchUpWithin.Duration, defaultRecoveryTime)
	absences, boundaries := make([]history.Spans, r.plan.Nodes), map[time.Duration]bool{0: true}
	r.previewEvents(func(event *scenario.Event, target int, faults scenario.Faults) {
		at, spans := event.At.Duration, absences[target]
		isAbsent := len(spans) > 0 && spans[len(spans)-1].End == timeline.Forever
		if event.IsDisruptive() && !isAbsent {
			spans, isAbsent = append(spans, timeline.Span{Start: at, End: timeline.Forever}), true
		}
		if isAbsent && !faults.IsImpairing() {
			spans[len(spans)-1].End = at + recoveryTime - 1
		}
		absences[target], boundaries[at], boundaries[at+recoveryTime] = spans, true, true
	})
	for _, from := range slices.Sorted(maps.Keys(boundaries)) {
		r.senders.SetAvailable(from, func(member int) bool {
			return !absences[member].Overlaps(timeline.Span{Start: from, End: from})
		})
	}
}

// assignDecoding leaves a sender's records to its own machine, or to that of the next member
// that stays honest and up if the sender does not.
func (r *runner) assignDecoding() {
	canDecode := slices.Repeat([]bool{true}, r.plan.Nodes)
	r.previewEvents(func(event *scenario.Event, target int, _ scenario.Faults) {
		canDecode[target] = canDecode[target] && event.Action != scenario.Byzantine && !event.Permanent
	})
	for sender := range canDecode {
		offset := slices.Index(slices.Concat(canDecode[sender:], canDecode[:sender]), true)
		if offset >= 0 && r.members[(sender+offset)%r.plan.Nodes] == nil {
			r.session.SkipDecoding(sender)
		}
	}
}

// resumeRun continues the run of a process that was killed, and returns the requests and events that are still due.
func (r *runner) resumeRun(previous *history.History, schedule []load.Request, events []scenario.Event) ([]load.Request, []scenario.Event) {
	now := r.clock.GetNow().End
	for len(events) > 0 && events[0].At.Duration <= now {
		r.state.Apply(&events[0], r.positions[0])
		events = events[1:]
	}
	lastDeliveries := make([]time.Duration, r.plan.Nodes)
	for _, stream := range previous.Streams {
		if count := len(stream.Deliveries); count > 0 {
			lastDeliveries[stream.Member] = stream.Deliveries[count-1].At
		}
	}
	r.forEachMember(func(m *member) {
		m.isByzantine.Store(r.state.IsByzantine(m.index))
		m.observer.AdoptHistory(previous)
		r.recordChange(m.index, history.ClientLost, true, 0)
		r.recordChange(m.index, history.Isolated, false, lastDeliveries[m.index])
		r.recordChange(m.index, history.Impaired, true, lastDeliveries[m.index])
		r.setImpaired(m.index, true)
	})
	return slices.DeleteFunc(schedule, func(request load.Request) bool { return request.Scheduled < now }), events
}
