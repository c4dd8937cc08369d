package harness

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/datadir"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/history"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/observer"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/scenario"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// groupRestores is the state of the action restore_group.
type groupRestores struct {
	list []history.GroupRestore
	// isPending is true from a restore until the next wait_for_recovery has ended.
	isPending bool
	// resolvesUnproven is that of the last restore's event.
	resolvesUnproven bool
	// arguments name the members that the pending restore leaves out or trusts.
	arguments []string
	// readers fill records, which maps each restoredDisk to its history.Deliveries.
	readers errgroup.Group
	records sync.Map
}

// restoredDisk identifies the disks of a member after the restore at an index of groupRestores.list.
type restoredDisk struct{ restore, member int }

// listRestores returns the restores with the Records of their backups.
func (g *groupRestores) listRestores() ([]history.GroupRestore, error) {
	err := g.readers.Wait()
	for restoreIndex, restore := range g.list {
		for index, backup := range restore.Backups {
			records, _ := g.records.Load(restoredDisk{restoreIndex, backup.Member})
			restore.Backups[index].Records, _ = records.(history.Deliveries)
		}
	}
	return g.list, err
}

// discountBackups stops requiring the records in the backups of members, if their fault can precede the transfer to the others.
func (g *groupRestores) discountBackups(members []int) {
	if g.isPending {
		last := &g.list[len(g.list)-1]
		last.Backups = slices.DeleteFunc(last.Backups, func(backup history.Backup) bool { return slices.Contains(members, backup.Member) })
	}
}

// startGeneration kills all nodes for a restore of targets, which leaves the other members out, and starts every subscription anew.
func (r *runner) startGeneration(targets []int, resolvesUnproven bool) error {
	var (
		restore   history.GroupRestore
		observers []*observer.Observer
	)
	r.restores.arguments, r.restores.resolvesUnproven = nil, resolvesUnproven
	for _, m := range r.members {
		if m.isLeftOut = !slices.Contains(targets, m.index); m.isLeftOut {
			name := localcluster.FormatMemberName(m.index)
			if !r.state.GetFaults(m.index).Has(scenario.Kill) {
				return fmt.Errorf("%s runs and is no target, expected that a member that is left out is down", name)
			}
			r.restores.arguments = append(r.restores.arguments, "--restore-without", name)
		} else if !m.isByzantine.Load() {
			restore.Backups = append(restore.Backups, m.backup)
		}
		observers = append(observers, m.observer)
	}
	// A standby would bring back what the restore gives up, as a member that is left out does.
	if err := r.tryEachMember((*member).discardStandby); err != nil {
		return err
	}
	r.forEachMember(func(m *member) {
		m.stopTask(recoveryTask)
		m.announceDiskLoss()
		m.killProcess()
		m.stopTask(subscriptionTask)
		m.stopTask(durabilityTask)
	})
	restore.At = r.session.StartGeneration(observers)
	r.restores.list, r.restores.isPending = append(r.restores.list, restore), true
	r.forEachMember(func(m *member) {
		if !m.isByzantine.Load() {
			m.tasks[subscriptionTask] = m.observer.StartSubscription(m.lifetime)
		}
	})
	return nil
}

// resolveUnprovenBackups acts as the operators of a pending restore, until the fault-free members are ready or ctx ends. If a status
// names the holder of an unproven backup, they restart with an honest one in restore_trusted, and a Byzantine one in restore_without.
func (r *runner) resolveUnprovenBackups(ctx context.Context) error {
	if !r.restores.resolvesUnproven {
		return nil
	}
	members := slices.DeleteFunc(slices.Clone(r.members), func(m *member) bool { return m == nil || !m.isFaultFree() })
	isImpaired := func(m *member) bool { return r.checkImpaired(m.index) }
	for r.restores.isPending && slices.ContainsFunc(members, isImpaired) && wait.ForDuration(ctx, r.getPollInterval()) {
		var holders, arguments []string
		for _, m := range members {
			holders = append(holders, m.observer.ListUnprovenHolders(ctx)...)
		}
		for index, m := range r.members {
			name := localcluster.FormatMemberName(index)
			switch argument := "--restore-trusted=" + name; {
			case m == nil || m.isLeftOut || !slices.Contains(holders, name) || slices.Contains(r.restores.arguments, argument):
			case r.state.IsByzantine(index):
				m.isLeftOut, arguments = true, append(arguments, "--restore-without="+name)
			default:
				arguments = append(arguments, argument)
			}
		}
		if arguments == nil {
			continue
		}
		r.Logger.Info("restarting the members as their status advises", "arguments", arguments)
		r.restores.arguments = append(r.restores.arguments, arguments...)
		restart := &scenario.Event{Action: scenario.Restart}
		for _, m := range members {
			m.announceEvent(restart)
			if err := m.applyEvent(restart, r.state.GetFaults(m.index)); err != nil {
				return err
			}
		}
	}
	return nil
}

// getArchivePath returns the member's archive_dir, or "".
func (m *member) getArchivePath() string {
	if name, isSet := m.runner.plan.Settings["archive_dir"].(string); isSet {
		return m.getPath(name)
	}
	return ""
}

// takeBackup copies the member's directories with the process paused, as a file system snapshot would.
func (m *member) takeBackup() error {
	m.backup = history.Backup{Member: m.index, At: m.runner.clock.GetNow().Start}
	if !m.lacksHistory && !m.isByzantine.Load() {
		m.backup.Heads = m.observer.GetConfirmedHeads()
	}
	defer m.setPaused(m.isPaused.Load())
	m.setPaused(true)
	if archive := m.getArchivePath(); archive != "" {
		if err := datadir.Copy(m.getPath(archiveBackupDirectoryName), archive); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return err
		}
	}
	return m.copyData(backupDirectoryName)
}

// restoreBackup follows docs/operations.md. A member without a backup gets an empty data directory.
func (m *member) restoreBackup(event *scenario.Event) error {
	m.killProcess()
	replaceDirectory := func(directory, backupName string) error {
		err := errors.Join(os.MkdirAll(m.getPath(backupName), 0o700), datadir.Retire(directory, m.getPath(retiredDirectoryName)))
		if err != nil {
			return err
		}
		return datadir.Copy(directory, m.getPath(backupName))
	}
	hasBackup, dataDirectory := m.backup.At != 0, m.getPath(dataDirectoryName)
	if !hasBackup && event.Action == scenario.Restore {
		return fmt.Errorf("%s has no backup, expected an earlier event %q", localcluster.FormatMemberName(m.index), scenario.Backup)
	}
	err := replaceDirectory(dataDirectory, backupDirectoryName)
	if archive := m.getArchivePath(); err == nil && archive != "" && event.RestoresArchive && hasBackup {
		err = replaceDirectory(archive, archiveBackupDirectoryName)
	}
	if err == nil && (event.MarksOrigin || event.Action == scenario.RestoreGroup) {
		err = os.WriteFile(filepath.Join(dataDirectory, "ORIGIN"), []byte("restored\n"), 0o600)
	}
	if err == nil && event.Action == scenario.RestoreGroup && !m.isByzantine.Load() {
		err = m.startReadingDisks()
	}
	return err
}

// startReadingDisks copies the restored directories, and lists their records in the background, so that no event waits for that.
func (m *member) startReadingDisks() error {
	r, name := m.runner, localcluster.FormatMemberName(m.index)
	key := restoredDisk{restore: len(r.restores.list) - 1, member: m.index}
	directory := m.getPath(fmt.Sprint("restored-", key.restore))
	dataCopy, archiveCopy := filepath.Join(directory, dataDirectoryName), filepath.Join(directory, "archive")
	err := errors.Join(os.MkdirAll(archiveCopy, 0o700), datadir.Copy(dataCopy, m.getPath(dataDirectoryName)))
	if archive := m.getArchivePath(); archive != "" && err == nil {
		err = datadir.Copy(archiveCopy, archive)
	}
	r.restores.readers.Go(func() error {
		stored, storeErr := r.session.ListStoredRecords(dataCopy, name)
		archived, archiveErr := r.session.ListArchivedRecords(archiveCopy)
		r.restores.records.Store(key, slices.Concat(stored, archived))
		if err := errors.Join(storeErr, archiveErr); err != nil {
			return fmt.Errorf("list the records in %s: %w", directory, err)
		}
		return os.RemoveAll(directory)
	})
	return err
}
