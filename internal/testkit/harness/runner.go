package harness

import (
	"context"
	"debug/buildinfo"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/config"
	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/byzantine"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/load"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/netfault"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/observer"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/process"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/timeline"
	"github.com/hillcrest-clearing/quorate/internal/version"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

const (
	pollInterval     = 100 * time.Millisecond
	fragmentInterval = 500 * time.Millisecond
	// loadStartDelay lets the clients start before the first request is due.
	loadStartDelay = 200 * time.Millisecond
)

// Options locate the cluster and the programs.
type Options struct {
	// Directory holds the cluster, as `quorate init` writes it.
	Directory string
	// QuorateBinary runs the nodes. If it is empty, HarnessBinary does.
	QuorateBinary string
	// HarnessBinary runs all members of a scenario with Byzantine members or other faults inside a process.
	HarnessBinary string
	// UpgradeBinary is empty, or what the action upgrade stages.
	UpgradeBinary string
	Logger        *slog.Logger
}

// runner runs a scenario for the members on this machine.
type runner struct {
	Options
	plan       *scenario.Scenario
	clock      timeline.Clock
	rosterFile *evidence.RosterFile
	setup      history.Setup
	recorder   history.Recorder
	// saveFragment is called on one goroutine at a time.
	saveFragment func(*history.History) error
	// network is nil if the peers connect directly.
	network *netfault.Network
	// remoteClock is nil if all members are on this machine.
	remoteClock      *timeline.RemoteClock
	referenceAddress string

	// positions lists all members, starting with the relay just before the load.
	positions []int
	// state belongs to the goroutine that applies events. It has no faults, and other positions, until assignPositions.
	state   *scenario.State
	session *observer.Session
	// members is indexed by member, and is nil for the members on other machines.
	members []*member
	// follower is nil unless the scenario has one.
	follower *follower

	rosters  rosterChanges
	restores groupRestores

	senders *load.Senders
	// mutex guards isImpaired, which is indexed by member, and the order of calls to senders.SetAvailable.
	mutex      sync.Mutex
	isImpaired []bool
}

func newRunner(plan *scenario.Scenario, options Options, clock timeline.Clock) (*runner, error) {
	rosterFile, err := config.ReadRoster(localcluster.GetRosterPath(options.Directory))
	if err != nil {
		return nil, err
	}
	_, maxRoundAge := config.ComputeDefaultTiming(plan.Nodes)
	var localRetention time.Duration
	if text, isSet := plan.Settings["local_retention"].(string); isSet {
		if localRetention, err = time.ParseDuration(text); err != nil {
			return nil, fmt.Errorf("parse the setting local_retention: %w", err)
		}
	}
	r := &runner{
		Options: options, plan: plan, clock: clock, rosterFile: rosterFile,
		setup: history.Setup{
			MemberCount: plan.Nodes, MaxStampWidth: rosterFile.Roster.Limits.MaxStampWidth, MaxRoundAge: maxRoundAge,
			TrueTime:          timeline.TrueTime{Origin: evidence.Time(plan.StartTime.UnixNano()), HasLeapSecond: plan.LeapSecond},
			HasExtendedProbes: plan.ExtendedProbes, LocalRetention: localRetention,
		},
		members: make([]*member, plan.Nodes), isImpaired: make([]bool, plan.Nodes),
		state:   scenario.NewState(make([]int, plan.Nodes)),
		senders: load.NewSenders(plan.Seed, plan.Nodes, plan.Skew),
		rosters: rosterChanges{minQuorumSize: computeQuorumSize(rosterFile.Roster)},
	}
	for _, event := range plan.ListEvents() {
		if names := byzantine.ListBehaviors(); event.Behavior != "" && !slices.Contains(names, event.Behavior) {
			return nil, fmt.Errorf("behavior is %q, expected one of %v", event.Behavior, names)
		}
	}
	if options.QuorateBinary != "" && r.hasControlChannel() {
		return r, requireSameRelease(options.QuorateBinary)
	}
	return r, nil
}

// requireSameRelease fails unless binary has the daemon that is linked into this program.
func requireSameRelease(binary string) error {
	release := "(unknown)"
	if info, err := buildinfo.ReadFile(binary); err == nil {
		release = info.Main.Version
	}
	if release != version.GetRelease() || !strings.HasPrefix(release, "v") || strings.HasSuffix(release, "+dirty") {
		return fmt.Errorf("--quorate is release %s and the harness %s, expected one unmodified commit: the scenario has faults "+
			"inside the nodes, so they run the harness's daemon. Build the harness at the commit to test, and omit --quorate",
			release, version.GetRelease())
	}
	return nil
}

// hasHostFaults reports whether the scenario injects faults into the nodes' counters or file systems.
func (r *runner) hasHostFaults() bool {
	return r.plan.HasAction(scenario.PowerLoss, scenario.Freeze, scenario.Counter, scenario.FillDisk, scenario.FailSync,
		scenario.StallSync, scenario.SlowSync, scenario.FailArchive, scenario.UnmountArchive)
}

// hasControlChannel reports whether the scenario injects faults inside the node processes. Any member may turn Byzantine.
func (r *runner) hasControlChannel() bool {
	return r.hasHostFaults() || r.plan.HasAction(scenario.Byzantine)
}

// getPollInterval bounds the rate of the polls of all members together to 1,000 a second.
func (r *runner) getPollInterval() time.Duration {
	return max(pollInterval, time.Duration(r.plan.Nodes)*time.Millisecond)
}

// runScenario runs the members with isLocal. previous is what an earlier process recorded for them.
func (r *runner) runScenario(ctx context.Context, isLocal []bool, previous *history.History) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	if process.RaisePriority() != nil {
		r.Logger.Info("without CAP_SYS_NICE the harness competes with the nodes for CPU: see the report's scheduling lag")
	}
	r.session = observer.NewSession(observer.Config{
		Roster: r.rosterFile.Roster, Clock: r.clock, Recorder: &r.recorder, Seed: r.plan.Seed,
		TrueTime: r.setup.TrueTime, HasExtendedProbes: r.plan.ExtendedProbes,
	})
	var saveErr error
	stopSaving := startTask(ctx, func(ctx context.Context) {
		for saveErr == nil && wait.ForDuration(ctx, fragmentInterval) {
			saveErr = r.saveFragment(r.recorder.TakeFragment())
		}
		cancel()
	})
	runErr := r.runMembers(ctx, isLocal, previous)
	r.forEachMember(func(m *member) { m.shutDown(runErr == nil) })
	r.session.Close()
	stopSaving()
	if saveErr != nil {
		return saveErr
	}
	return errors.Join(runErr, r.saveFragment(r.recorder.TakeFragment()))
}

func (r *runner) runMembers(ctx context.Context, isLocal []bool, previous *history.History) (err error) {
	schedule := load.BuildSchedule(r.plan.Seed, r.plan.BuildShapes())
	r.Logger.Info("starting nodes", "directory", r.Directory)
	for index := range r.members {
		if isLocal[index] {
			if r.members[index], err = newMember(ctx, r, index); err != nil {
				return err
			}
		}
	}
	events, isResumed := r.applyInitialEvents(r.plan.ListEvents()), previous.Setup.MemberCount > 0
	if isResumed {
		r.forEachMember(func(m *member) { r.isImpaired[m.index] = true }) // so no status is requested
		if err := r.assignPositions(ctx); err != nil {
			return err
		}
		schedule, events = r.resumeRun(previous, schedule, events)
	}
	if err := r.tryEachMember(func(m *member) error { return m.startNode(ctx, r.state.GetFaults(m.index)) }); err != nil {
		return err
	}
	if !isResumed {
		if err := r.waitForStartup(ctx); err != nil {
			return err
		}
	}
	r.recorder.Record(func(h *history.History) { h.Setup = r.setup })
	if r.plan.Follower && r.plan.ExtendedProbes && r.remoteClock == nil {
		if r.follower, err = r.startScenarioFollower(); err != nil {
			return err
		}
		defer r.follower.shutDown()
	}
	if err := errors.Join(r.runLoad(ctx, schedule, events), r.tryEachMember((*member).checkBehavior)); err != nil {
		return err
	}
	return r.finishRun(ctx)
}

// waitForStartup waits until every honest member is ready, sets the start of the load, and assigns the positions just before it.
func (r *runner) waitForStartup(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, r.plan.Timeout.Duration+max(0, -r.clock.GetNow().Start))
	defer cancel()
	if err := r.tryEachMember(func(m *member) error { return m.waitForStartup(ctx) }); err != nil {
		return err
	}
	earliestStart := max(0, r.clock.GetNow().End+loadStartDelay)
	if earliestStart > 0 && r.plan.Startup.Duration > 0 {
		r.Logger.Warn("the nodes were not ready within startup: raise it", "startup", r.plan.Startup, "excess", earliestStart)
	}
	if r.remoteClock == nil { // otherwise the other machines start at 0, and the overdue requests count as slow
		r.setup.LoadStart = earliestStart
	}
	if err := timeline.SleepUntil(ctx, r.clock, r.setup.LoadStart-loadStartDelay); err != nil {
		return err
	}
	return r.assignPositions(ctx)
}

// runLoad returns once the scenario's duration is over and every request has an outcome.
func (r *runner) runLoad(ctx context.Context, schedule []load.Request, events []scenario.Event) error {
	r.Logger.Info("applying the load", "duration", r.plan.Duration)
	group, ctx := errgroup.WithContext(ctx)
	stopClients := startTask(ctx, func(ctx context.Context) { r.forEachMember(func(m *member) { m.runClients(ctx) }) })
	defer stopClients()
	if r.follower != nil {
		defer startTask(ctx, func(ctx context.Context) { r.follower.runFaults(ctx, r.plan.Seed) })()
		defer startTask(ctx, r.newVerifier().RunProbes)()
	}
	startCPUTime, _, _ := process.ReadUsage(os.Getpid()) // without /proc, the report shows no usage
	group.Go(func() error {
		generator := load.Generator{Clock: r.clock, Schedule: schedule, Senders: r.senders, Target: r}
		return generator.Run(ctx, r.setup.LoadStart)
	})
	group.Go(func() error {
		if err := errors.Join(r.applyEvents(ctx, events), r.rosters.tasks.Wait()); err != nil {
			return err
		}
		return timeline.SleepUntil(ctx, r.clock, r.setup.LoadStart+r.plan.Duration.Duration)
	})
	err := group.Wait()
	usage := history.Usage{Member: history.HarnessMember}
	usage.CPUTime, usage.PeakRSSBytes, _ = process.ReadUsage(os.Getpid())
	usage.CPUTime -= startCPUTime
	r.recorder.Record(func(h *history.History) { h.Usages = append(h.Usages, usage) })
	return err
}

// Publish implements load.Target. The other machines send the requests of their own members.
func (r *runner) Publish(ctx context.Context, sender int, request load.Request) {
	if m := r.members[sender]; m != nil {
		m.observer.Publish(ctx, request)
	}
}

// finishRun repairs all faults and lets every honest member catch up, so that totality can be judged.
func (r *runner) finishRun(ctx context.Context) error {
	r.Logger.Info("waiting for every member to catch up")
	r.forEachMember(func(m *member) {
		m.stopTask(deskTask)
		m.stopTask(standbyTask)
	})
	if err := r.applyEvent(ctx, &scenario.Event{At: r.plan.Duration, Action: scenario.Repair}); err != nil {
		return err
	}
	r.runFinalStep(ctx, "recover and publish", func(ctx context.Context, m *member) bool {
		m.hasFailedToPublish = !m.finishPublishing(ctx)
		return !m.hasFailedToPublish
	})
	cutoff := r.clock.GetNow().Start
	restores, err := r.restores.listRestores()
	if err != nil {
		return err
	}
	r.recorder.Record(func(h *history.History) { h.Cutoff, h.GroupRestores = cutoff, restores })
	r.runFinalStep(ctx, "stream every confirmed record", func(ctx context.Context, m *member) bool {
		return m.hasFailedToPublish || m.finishStreaming(ctx)
	})
	if r.follower != nil {
		r.follower.requireCompleteAnswers(ctx, r.plan.Timeout.Duration)
		r.requireLiveFeed(ctx)
	}
	r.readHiddenProofs(ctx)
	r.checkAdoptedRosters(ctx)
	if r.remoteClock != nil {
		wait.ForDuration(ctx, lingerTime+time.Duration(r.plan.Nodes)*lingerTimePerMember)
	}
	return ctx.Err()
}

// readHiddenProofs reads the proof of each Byzantine sender's last record, which is the one that a behavior hides.
func (r *runner) readHiddenProofs(ctx context.Context) {
	if faulty := r.state.GetFaulty(); len(faulty) > 0 {
		r.runFinalStep(ctx, "serve a proof", func(ctx context.Context, m *member) bool {
			m.observer.ReadLastProof(ctx, faulty[m.index%len(faulty)])
			return true
		})
	}
}

// isJudged reports whether member must recover once the faults are repaired.
func (r *runner) isJudged(member int) bool {
	return !r.state.IsByzantine(member) && !r.state.GetFaults(member).Has(scenario.Kill)
}

// runFinalStep runs step for each honest member, and records an anomaly where it does not succeed in time.
func (r *runner) runFinalStep(ctx context.Context, description string, step func(context.Context, *member) bool) {
	ctx, cancel := context.WithTimeout(ctx, r.plan.Timeout.Duration)
	defer cancel()
	r.forEachMember(func(m *member) {
		if r.isJudged(m.index) && !step(ctx, m) {
			r.session.RecordAnomaly(m.index, "did not %s within timeout %s after the load", description, r.plan.Timeout)
		}
	})
}

// tryEachMember calls function concurrently for the members on this machine, and returns the first error.
func (r *runner) tryEachMember(function func(*member) error) error {
	var group errgroup.Group
	for _, m := range r.members {
		if m != nil {
			group.Go(func() error { return function(m) })
		}
	}
	return group.Wait()
}

func (r *runner) forEachMember(function func(*member)) {
	_ = r.tryEachMember(func(m *member) error { function(m); return nil })
}

// startTask runs task on a goroutine. stop cancels its context and waits for it.
func startTask(ctx context.Context, task func(context.Context)) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var group sync.WaitGroup
	group.Go(func() { task(ctx) })
	return func() {
		cancel()
		group.Wait()
	}
}
