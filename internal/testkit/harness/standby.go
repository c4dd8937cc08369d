package harness

import (
	"cmp"
	"context"
	"errors"
	"os"

	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/localcluster"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/datadir"
)

// The subdirectories of a node's directory that belong to its standby.
const (
	standbyDirectoryName        = "standby-data"
	standbyArchiveDirectoryName = "standby-archive"
)

// startStandby starts a follower with the member's settings, whose answers are checked like those of the scenario's follower.
func (m *member) startStandby() error {
	err := m.discardStandby()
	arguments := []string{
		"--config", localcluster.GetConfigPath(m.runner.Directory, m.index), "--standby-for", localcluster.FormatMemberName(m.index),
		"--data-dir", m.getPath(standbyDirectoryName),
	}
	if archive := m.getPath(standbyArchiveDirectoryName); err == nil && m.getArchivePath() != "" {
		arguments, err = append(arguments, "--archive-dir", archive), periodfile.MarkRoot(disk.OS, archive)
	}
	if err != nil {
		return err
	}
	standby, err := m.runner.startFollower(m, m.getPath("standby.log"), arguments)
	if err == nil {
		m.startTask(standbyTask, func(ctx context.Context) {
			defer standby.shutDown()
			standby.observer.RunFollowerProbes(ctx)
		})
	}
	return err
}

func (m *member) discardStandby() error {
	m.stopTask(standbyTask)
	return errors.Join(os.RemoveAll(m.getPath(standbyDirectoryName)), os.RemoveAll(m.getPath(standbyArchiveDirectoryName)))
}

// promoteStandby gives the member's next process the directories of its standby. Without one, it gets an empty data directory.
func (m *member) promoteStandby() error {
	m.killProcess()
	m.stopTask(standbyTask)
	replaceDirectory := func(directory, standbyName string) error {
		err := errors.Join(os.MkdirAll(m.getPath(standbyName), 0o700), datadir.Retire(directory, m.getPath(retiredDirectoryName)))
		return cmp.Or(err, os.Rename(m.getPath(standbyName), directory))
	}
	err := replaceDirectory(m.getPath(dataDirectoryName), standbyDirectoryName)
	if _, statErr := os.Stat(m.getPath(standbyArchiveDirectoryName)); err == nil && statErr == nil {
		err = replaceDirectory(m.getArchivePath(), standbyArchiveDirectoryName)
	}
	return err
}
