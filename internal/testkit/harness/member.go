package harness

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/faultnode"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/observer"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/process"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/refclock"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// terminateTimeout is how long a node has to exit after SIGTERM.
const terminateTimeout = 30 * time.Second

// actionLogName is the file in which a Byzantine node counts its actions.
const actionLogName = "actions.txt"

// leaderFileName is the file in which a node with a control channel keeps the leader of the time rounds.
const leaderFileName = "leader.txt"

// The subdirectories of a node's directory.
const (
	dataDirectoryName          = "data"
	backupDirectoryName        = "backup-data"
	archiveBackupDirectoryName = "backup-archive"
	twinDirectoryName          = "twin-data"
	retiredDirectoryName       = "retired-data"
)

// member is one node on this machine, with its time source and its clients. Only
// the goroutine that applies events changes it, except for the atomic fields.
type member struct {
	runner   *runner
	index    int
	token    string
	random   *rand.Rand
	source   *refclock.Clock
	observer *observer.Observer
	// arguments start the node.
	arguments []string
	// keyArguments select the key and the roster of the next process, once the member has a new key.
	keyArguments []string
	// deskToken is the named token that the node has, or empty.
	deskToken string
	// lifetime is the context of the member's background tasks.
	lifetime context.Context

	// behavior is that of the running process, or "".
	behavior string
	// process is nil while the member is down.
	process  atomic.Pointer[process.Process]
	isPaused atomic.Bool
	// isByzantine is true while the member has a behavior, and from the start of a twin on.
	isByzantine atomic.Bool
	// wasStopped is true once a process of the member has ended.
	wasStopped bool
	// lacksHistory is true from a wipe or a restore until the node has every record again. recoveryTask owns it while it runs.
	lacksHistory bool
	// hasLostPower is true from a power loss until a start on a writable disk.
	hasLostPower bool
	// isStartingAfterPowerLoss is true from such a start until the node has answered. The disk can fill up meanwhile.
	isStartingAfterPowerLoss atomic.Bool
	// backup describes the last backup, and has At 0 until there is one.
	backup history.Backup
	// isLeftOut is true if the last restore of the group did not include the member.
	isLeftOut bool
	// clockRepairedAt is the last instant at which the member could sign a wrong time. hasClockFault is true while it can.
	clockRepairedAt time.Duration
	hasClockFault   bool
	// hasCounterFault is true once the counter has been outside its bound.
	hasCounterFault bool
	// hasPendingSyncFailure is true from the injection of a failed sync until its recovery starts.
	hasPendingSyncFailure bool
	// diskFaultTimes holds the scenario time of the last event with each action in injectedErrors.
	diskFaultTimes map[scenario.Action]time.Duration
	// hasFailedToPublish is true if the member has no final bulletin.
	hasFailedToPublish bool

	// tasks holds the function that stops each running background task.
	tasks map[task]func()
	usage usageSampler
}

type task int

const (
	subscriptionTask task = iota
	stalledSubscriberTask
	recoveryTask
	durabilityTask
	twinTask
	throttleTask
	standbyTask
	deskTask
)

func newMember(ctx context.Context, r *runner, index int) (*member, error) {
	m := &member{
		runner: r, index: index, lifetime: ctx,
		random: rand.New(rand.NewPCG(r.plan.Seed, uint64(index)<<32)), tasks: map[task]func(){},
		diskFaultTimes: map[scenario.Action]time.Duration{},
	}
	tokens, err := keyfile.ReadTokens(m.getPath(keyfile.TokenName))
	if err != nil {
		return nil, err
	}
	_, peerPort, err := net.SplitHostPort(r.rosterFile.Addresses[index])
	if err != nil {
		return nil, err
	}
	port, _ := strconv.Atoi(peerPort) // the roster parser has checked it
	m.token, m.observer = tokens[0], r.session.NewObserver(index, formatLoopbackAddress(port+1), tokens[0])
	sourceRandom := rand.New(rand.NewPCG(m.random.Uint64(), 0))
	if m.source, err = refclock.Start(ctx, r.clock, r.setup.TrueTime, r.plan.SourceError.Duration, sourceRandom); err != nil {
		return nil, err
	}
	return m, m.buildArguments(ctx)
}

func formatLoopbackAddress(port int) string { return net.JoinHostPort("127.0.0.1", strconv.Itoa(port)) }

func (m *member) getPath(name string) string {
	return filepath.Join(localcluster.GetNodeDirectory(m.runner.Directory, m.index), name)
}

func (m *member) buildArguments(ctx context.Context) error {
	r := m.runner
	binary := r.QuorateBinary
	if binary == "" || r.hasControlChannel() {
		binary = r.HarnessBinary
	}
	m.arguments = []string{binary, "node", "--config", localcluster.GetConfigPath(r.Directory, m.index), "--time-source", m.source.GetURL()}
	if r.network == nil {
		return nil
	}
	for peer := range r.members {
		if peer != m.index {
			address, err := r.network.StartProxy(ctx, m.index, peer)
			if err != nil {
				return fmt.Errorf("start a proxy for each of the %d links: %w", r.plan.Nodes*(r.plan.Nodes-1), err)
			}
			m.arguments = append(m.arguments, "--peer-address", localcluster.FormatMemberName(peer)+"="+address)
		}
	}
	return nil
}

// startNode starts the node, with faults in force, and subscribes to it.
func (m *member) startNode(ctx context.Context, faults scenario.Faults) error {
	if !m.isByzantine.Load() {
		m.tasks[subscriptionTask] = m.observer.StartSubscription(ctx)
	}
	return m.enforceFaults(faults)
}

func (m *member) markByzantine() {
	m.isByzantine.Store(true)
	m.setCondition(history.Byzantine, true)
	m.runner.setImpaired(m.index, true)
	m.stopTask(subscriptionTask)
}

func (m *member) setCondition(condition history.Condition, isActive bool) {
	m.runner.recordChange(m.index, condition, isActive, m.runner.clock.GetNow().Start)
}

func (m *member) startProcess(faults faultnode.Faults) error {
	logPath := localcluster.GetLogPath(m.runner.Directory, m.index)
	command := process.Command{Arguments: m.arguments, LogPath: logPath, HandleCrash: func(state *os.ProcessState) {
		m.runner.Logger.Error("a node ended by itself", "member", m.index, "state", state, "log", logPath)
		m.runner.session.RecordAnomaly(m.index, "the process ended by itself with %q: see %s", state, logPath)
	}}
	for _, local := range m.runner.members {
		if local != nil {
			command.NodeCount++
		}
	}
	if m.runner.hasControlChannel() {
		command.Arguments, command.Faults = slices.Concat(m.arguments, []string{
			"--read-faults", "--action-log", m.getPath(actionLogName), "--leader-file", m.getPath(leaderFileName),
			"--host-faults=" + strconv.FormatBool(m.runner.hasHostFaults()),
		}), &faults
	}
	command.Arguments = slices.Concat(command.Arguments, m.keyArguments, m.listTimeFileArguments())
	if !m.isLeftOut {
		command.Arguments = append(command.Arguments, m.runner.restores.arguments...)
	}
	m.setCondition(history.KeyRetired, false)
	m.stopTask(durabilityTask)
	m.isStartingAfterPowerLoss.Store(m.hasLostPower)
	if m.hasLostPower = m.hasLostPower && faults.IsDiskFull; m.hasLostPower {
		m.setCondition(history.StartedReadOnly, true)
	}
	started, err := process.Start(command)
	if err != nil {
		return err
	}
	m.process.Store(started)
	m.startTask(durabilityTask, func(ctx context.Context) {
		m.observer.ReadConfirmedHeads(ctx)
		m.isStartingAfterPowerLoss.Store(false)
	})
	return nil
}

func (m *member) killProcess() {
	if running := m.process.Swap(nil); running != nil {
		m.usage.recordProcess(m, running)
		running.Kill()
		m.isPaused.Store(false)
		m.wasStopped = true
	}
}

func (m *member) waitForStartup(ctx context.Context) error {
	running, isReady := m.process.Load(), false
	wait.ForCondition(ctx, m.runner.getPollInterval(), func() bool {
		isReady = m.isByzantine.Load() || m.observer.IsReady(ctx) && m.observer.HasStreamed(nil)
		return isReady || running.HasExited()
	})
	if !isReady || running.HasExited() {
		return fmt.Errorf("%s exited, or was not ready within timeout %s: see %s",
			localcluster.FormatMemberName(m.index), m.runner.plan.Timeout, localcluster.GetLogPath(m.runner.Directory, m.index))
	}
	return nil
}

// checkBehavior fails if a Byzantine node has exited by itself, since the run would then test an absent member.
func (m *member) checkBehavior() error {
	if running := m.process.Load(); m.behavior != "" && running != nil && running.HasExited() {
		return fmt.Errorf("the node with behavior %q exited: see %s", m.behavior, localcluster.GetLogPath(m.runner.Directory, m.index))
	}
	return nil
}

// recordActions records what the member's behaviors have done. It omits what it cannot read, which can only fail the run.
func (m *member) recordActions() {
	lines, _ := os.ReadFile(m.getPath(actionLogName))
	counts := map[string]uint64{}
	for line := range strings.Lines(string(lines)) {
		behavior, number, _ := strings.Cut(strings.TrimSpace(line), " ")
		count, _ := strconv.ParseUint(number, 10, 64)
		counts[behavior] += count
	}
	m.runner.recorder.Record(func(h *history.History) {
		for behavior, count := range counts {
			h.Actions = append(h.Actions, history.Actions{Behavior: behavior, Count: count})
		}
	})
}

// Intervals between the publishes at a member that gets no load. Above probedGroupSize members
// they grow with the group, so that f such members add the same load at any size.
const (
	probedGroupSize        = 64
	impairedProbeInterval  = 250 * time.Millisecond
	byzantineProbeInterval = 50 * time.Millisecond
)

// runClients runs every client but the load and the subscription, until ctx ends.
func (m *member) runClients(ctx context.Context) {
	var clients sync.WaitGroup
	defer clients.Wait()
	clients.Go(func() { m.usage.sampleUsage(ctx, m) })
	clients.Go(func() { m.observer.RunProbes(ctx, func() bool { return !m.isByzantine.Load() }) })
	defer m.recordActions()
	defer m.recordTimeFileReads()
	groupSize := time.Duration(max(m.runner.plan.Nodes, probedGroupSize))
	for interval := impairedProbeInterval; wait.ForDuration(ctx, interval*groupSize/probedGroupSize); {
		if interval = impairedProbeInterval; m.isByzantine.Load() {
			interval = byzantineProbeInterval
		}
		if m.runner.checkImpaired(m.index) && !m.isPaused.Load() {
			clients.Go(func() { m.observer.PublishProbe(ctx) })
		}
	}
}

// finishPublishing reports whether the member recovers, serves time and publishes before ctx ends.
func (m *member) finishPublishing(ctx context.Context) bool {
	return wait.ForCondition(ctx, m.runner.getPollInterval(), func() bool {
		return !m.runner.checkImpaired(m.index) && m.observer.ProbeTime(ctx, false).IsSuccess()
	}) && m.observer.FinishPublishing(ctx)
}

// finishStreaming reports whether the member streams every confirmed record before ctx
// ends. A member that was stopped streams them from the start, which proves that it kept them.
func (m *member) finishStreaming(ctx context.Context) bool {
	heads := m.runner.session.GetHeads()
	for sender, peer := range m.runner.members {
		if m.runner.isJudged(sender) && (peer == nil || !peer.hasFailedToPublish) {
			sequence, found := m.observer.WaitForFinalBulletin(ctx, sender)
			if heads[sender] = max(heads[sender], sequence); !found {
				return false
			}
		}
	}
	hasStreamed := func() bool { return m.observer.HasStreamed(heads) }
	if !wait.ForCondition(ctx, m.runner.getPollInterval(), hasStreamed) {
		return false
	}
	if m.wasStopped {
		m.stopTask(subscriptionTask)
		m.tasks[subscriptionTask] = m.observer.StartSubscription(m.lifetime)
	}
	return wait.ForCondition(ctx, m.runner.getPollInterval(), hasStreamed)
}

// shutDown ends the clients and the node. If isGraceful, the node must exit cleanly on SIGTERM.
func (m *member) shutDown(isGraceful bool) {
	for name := range m.tasks {
		m.stopTask(name)
	}
	m.observer.Close()
	// An error during the node's exit does not count, since nothing checks its consequences.
	for action := range m.diskFaultTimes {
		m.recordDiskFault(action)
	}
	if running := m.process.Load(); running != nil && isGraceful {
		m.usage.recordProcess(m, running)
		if err := running.Terminate(terminateTimeout); err != nil {
			m.runner.session.RecordAnomaly(m.index, "%v", err)
		}
	} else if running != nil {
		running.Kill()
	}
	m.observer.RecordLog(m.readLog())
}

// readLog returns the log of all the member's processes, or "" if none has started.
func (m *member) readLog() string {
	log, _ := os.ReadFile(localcluster.GetLogPath(m.runner.Directory, m.index))
	return string(log)
}

// startTask replaces the background task called name.
func (m *member) startTask(name task, run func(context.Context)) {
	m.stopTask(name)
	m.tasks[name] = startTask(m.lifetime, run)
}

func (m *member) stopTask(name task) {
	if stop := m.tasks[name]; stop != nil {
		stop()
		delete(m.tasks, name)
	}
}
