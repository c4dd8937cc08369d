package harness

import (
	"context"
	"crypto/rand"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/keyfile"
	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/datadir"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/faultnode"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/observer"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/process"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// maxRecoveredLag is how far the stream of a recovered member may be behind the fastest one.
const maxRecoveredLag = 200 * time.Millisecond

// announceEvent records the conditions that event starts, before it takes effect.
func (m *member) announceEvent(event *scenario.Event) {
	if event.IsDisruptive() {
		m.stopTask(recoveryTask)
		m.setCondition(history.Recovering, false)
		m.runner.setImpaired(m.index, true)
	}
	switch {
	case event.Action == scenario.Twin || event.Action == scenario.Byzantine:
		m.markByzantine()
	case event.Action == scenario.Kill && event.Permanent:
		m.setCondition(history.Removed, true)
	case event.Action == scenario.Wipe || event.Action == scenario.Restore || event.Action == scenario.PromoteStandby:
		m.announceDiskLoss()
	case event.Action == scenario.DamageFile:
		m.announceDiskLoss()
		fallthrough
	case event.Action == scenario.Corrupt:
		m.setCondition(history.DiskDamaged, true)
	case event.Action == scenario.Source && event.IsSourceFaulty():
		m.setCondition(history.SourceFaulty, true)
	case event.Action == scenario.FailArchive || event.Action == scenario.UnmountArchive:
		m.setCondition(history.ArchiveUnavailable, true)
	case event.Action == scenario.Freeze:
		m.hasCounterFault = true
		m.setCondition(history.Frozen, true)
	case event.Action == scenario.Counter && event.IsImpairing():
		m.hasCounterFault = true
		m.setCondition(history.CounterFaulty, true)
	}
}

func (m *member) announceDiskLoss() {
	m.lacksHistory = true
	m.setCondition(history.Wiped, false)
	m.setCondition(history.DiskReplaced, true)
	m.setCondition(history.Backfilling, false)
}

// applyEvent performs the one-time part of event, and then enforces the faults that remain.
func (m *member) applyEvent(event *scenario.Event, faults scenario.Faults) (err error) {
	m.stopTask(throttleTask)
	m.trackDiskFault(event)
	dataDirectory := m.getPath(dataDirectoryName)
	switch event.Action {
	case scenario.Restart:
		m.killProcess()
	case scenario.PowerLoss:
		m.injectFaults(faultnode.Faults{ShouldCutPower: true})
		m.hasLostPower = true
	case scenario.FailSync:
		injected := m.convertFaults(faults)
		injected.ShouldFailSync = true
		m.injectFaults(injected)
		m.hasPendingSyncFailure = true
	case scenario.Reveal:
		injected := m.convertFaults(faults)
		injected.ShouldReveal = true
		m.injectFaults(injected)
	case scenario.Wipe:
		m.killProcess()
		m.setCondition(history.Wiped, true)
		if m.runner.network != nil {
			m.runner.network.DiscardTraffic(m.index)
		}
		err = datadir.Retire(dataDirectory, m.getPath(retiredDirectoryName))
	case scenario.Backup:
		err = m.takeBackup()
	case scenario.Restore, scenario.RestoreGroup:
		err = m.restoreBackup(event)
	case scenario.StartStandby:
		err = m.startStandby()
	case scenario.PromoteStandby:
		err = m.promoteStandby()
	case scenario.Desk:
		m.replaceDeskToken()
	case scenario.Corrupt:
		err = datadir.FlipBits(dataDirectory, event.File, m.random)
	case scenario.DamageFile:
		err = m.damageFile()
	case scenario.Twin:
		err = m.startTwin()
	case scenario.StallSubscriber:
		m.startTask(stalledSubscriberTask, m.observer.RunStalledSubscriber)
	}
	if err != nil {
		return err
	}
	return m.enforceFaults(faults)
}

// enforceFaults makes the member's state match faults, and starts its recovery if none of them impairs it.
func (m *member) enforceFaults(faults scenario.Faults) error {
	m.source.SetFault(faults[scenario.Source])
	if m.hasClockFault {
		m.clockRepairedAt = m.runner.clock.GetNow().End
	}
	m.hasClockFault = faults.Has(scenario.Source, scenario.Counter, scenario.Freeze, scenario.Byzantine)
	if event := faults[scenario.Source]; event == nil || !event.IsSourceFaulty() {
		m.setCondition(history.SourceFaulty, false)
	}
	if !faults.Has(scenario.StallSubscriber) {
		m.stopTask(stalledSubscriberTask)
	}
	if !faults.Has(scenario.Twin) {
		m.stopTask(twinTask)
	}
	if err := m.updateBehavior(); err != nil {
		return err
	}
	if faults.Has(scenario.Kill) {
		m.killProcess()
		if faults[scenario.Kill].Permanent && m.runner.network != nil {
			m.runner.network.DiscardTraffic(m.index)
		}
		return nil
	}
	if m.process.Load() == nil {
		if err := m.startProcess(m.convertFaults(faults)); err != nil {
			return err
		}
	}
	if m.runner.plan.HasAction(scenario.Pin) {
		if err := process.PinThreads(m.process.Load().GetID(), faults.GetCoreCount()); err != nil {
			return err
		}
	}
	shouldPause := faults.Has(scenario.Pause, scenario.Freeze)
	if !shouldPause || !m.isPaused.Load() {
		m.injectFaults(m.convertFaults(faults))
	}
	m.stopTask(throttleTask)
	m.setPaused(shouldPause)
	if event, running := faults[scenario.Throttle], m.process.Load(); event != nil && !shouldPause {
		m.startTask(throttleTask, func(ctx context.Context) { running.Throttle(ctx, event.Percent) })
	}
	if m.runner.checkImpaired(m.index) && !faults.IsImpairing() && !m.isByzantine.Load() {
		m.startRecovery()
	}
	return nil
}

// updateBehavior ends the process of a member that is no longer Byzantine, since it does not know
// what its behavior signed. Its next start is a rejoin, as that of a repaired host is.
func (m *member) updateBehavior() error {
	if m.behavior != "" && !m.runner.state.IsByzantine(m.index) {
		if err := m.checkBehavior(); err != nil {
			return err
		}
		m.killProcess()
		m.isByzantine.Store(false)
		m.setCondition(history.Byzantine, false)
		m.tasks[subscriptionTask] = m.observer.StartSubscription(m.lifetime)
	}
	m.behavior = m.getRole().Behavior
	return nil
}

func (m *member) getRole() scenario.Role {
	role := m.runner.state.GetRole(m.index)
	role.Seed = m.runner.plan.Seed
	return role
}

func (m *member) convertFaults(faults scenario.Faults) faultnode.Faults {
	injected := faultnode.Faults{
		IsCounterFrozen: faults.Has(scenario.Freeze), IsDiskFull: faults.Has(scenario.FillDisk),
		IsSyncStalled: faults.Has(scenario.StallSync), Role: m.getRole(),
	}
	for _, action := range []scenario.Action{scenario.FailArchive, scenario.UnmountArchive} {
		if faults.Has(action) {
			injected.Archive = faultnode.DirectoryFault{Path: m.getArchivePath(), Errno: injectedErrors[action]}
		}
	}
	if event := faults[scenario.Counter]; event != nil {
		injected.CounterDriftPPM = event.DriftPPM
	}
	if event := faults[scenario.SlowSync]; event != nil {
		injected.MaxSyncDelayMicroseconds = event.Delay.Microseconds()
	}
	return injected
}

// injectFaults resumes the process, since a paused one reads no command.
func (m *member) injectFaults(faults faultnode.Faults) {
	if running := m.process.Load(); running != nil {
		if faults.IsDiskFull && m.isStartingAfterPowerLoss.Load() {
			m.hasLostPower = true
			m.setCondition(history.StartedReadOnly, true)
		}
		m.setPaused(false)
		running.SetFaults(faults)
	}
}

func (m *member) setPaused(isPaused bool) {
	running := m.process.Load()
	if running == nil || m.isPaused.Swap(isPaused) == isPaused {
		return
	}
	if isPaused {
		running.Pause()
	} else {
		running.Resume()
	}
}

func (m *member) replaceDeskToken() {
	desk := observer.Desk{
		Owner: m.observer, TokenPath: m.getPath(keyfile.TokenName), DataDirectory: m.getPath(dataDirectoryName),
		IsEnabled: func() bool { return !m.isByzantine.Load() },
	}
	previous, token := m.deskToken, rand.Text()
	m.deskToken = token
	m.startTask(deskTask, func(ctx context.Context) { desk.Run(ctx, token, previous) })
}

func (m *member) damageFile() error {
	m.killProcess()
	description, err := datadir.DamageFile(m.getPath(dataDirectoryName), m.random)
	m.runner.Logger.Info("damaged a file", "member", m.index, "damage", description)
	return err
}

// copyData copies the data directory with the process paused, as a file system snapshot would.
func (m *member) copyData(directoryName string) error {
	defer m.setPaused(m.isPaused.Load())
	m.setPaused(true)
	return datadir.Copy(m.getPath(directoryName), m.getPath(dataDirectoryName))
}

// startRecovery ends the impairment once the node is ready and its stream has caught up.
func (m *member) startRecovery() {
	delay := time.Duration(0)
	if m.hasPendingSyncFailure {
		// The node is ready until its next sync fails. It then needs a block lifetime to rejoin, which is longer than this.
		delay, m.hasPendingSyncFailure = time.Second, false
	}
	if m.hasCounterFault {
		delay = m.runner.setup.MaxRoundAge // until then the node may not know of the fault
	}
	m.setCondition(history.Recovering, true)
	m.startTask(recoveryTask, func(ctx context.Context) {
		for wait.ForDuration(ctx, delay) {
			heads := m.runner.session.GetHeads()
			if delay = 0; wait.ForDuration(ctx, maxRecoveredLag) && m.observer.HasStreamed(heads) && m.observer.IsReady(ctx) {
				m.setCondition(history.Backfilling, m.lacksHistory)
				for _, condition := range []history.Condition{
					history.Recovering, history.DiskReplaced, history.CounterFaulty, history.Frozen, history.StartedReadOnly,
					history.ArchiveUnavailable,
				} {
					m.setCondition(condition, false)
				}
				m.runner.setImpaired(m.index, false)
				if m.lacksHistory && wait.ForCondition(ctx, maxRecoveredLag, func() bool { return m.observer.HasHistory(ctx) }) {
					m.lacksHistory = false
					m.setCondition(history.Backfilling, false)
				}
				return
			}
		}
	})
}

// startTwin runs a second process with the member's key, on a copy of its data. Every
// second peer dials the twin from now on, and both processes get bulletins to publish.
func (m *member) startTwin() error {
	m.stopTask(twinTask)
	r := m.runner
	port, err := localcluster.FindBasePort(1)
	if err == nil {
		err = m.copyData(twinDirectoryName)
	}
	if err != nil {
		return err
	}
	peerAddress, apiAddress := formatLoopbackAddress(port), formatLoopbackAddress(port+1)
	twin, err := process.Start(process.Command{
		Arguments: slices.Concat(m.arguments, []string{
			"--data-dir", m.getPath(twinDirectoryName), "--peer-listen", peerAddress, "--api-listen", apiAddress,
		}),
		LogPath: m.getPath("twin.log"), HandleCrash: func(*os.ProcessState) {},
	})
	if err != nil {
		return err
	}
	setAddress := func(address string) {
		for peer := 1; peer < r.plan.Nodes; peer += 2 {
			r.network.SetAddress(peer, m.index, address)
		}
	}
	setAddress(peerAddress)
	m.startTask(twinTask, func(ctx context.Context) {
		twinObserver := r.session.NewObserver(m.index, apiAddress, m.token)
		var publishes sync.WaitGroup
		for wait.ForDuration(ctx, byzantineProbeInterval) {
			publishes.Go(func() { twinObserver.PublishProbe(ctx) })
		}
		publishes.Wait()
		twinObserver.Close()
		twin.Kill()
		setAddress(r.rosterFile.Addresses[m.index])
	})
	return nil
}
