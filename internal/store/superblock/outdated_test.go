package superblock

import (
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// passTimestampTolerance stands for the time that an operator takes between two steps.
func passTimestampTolerance() { time.Sleep(3 * timestampTolerance) }

func TestDirectoryThatIsMovedBackIsNotIntact(t *testing.T) {
	d, moved := newRejoinedDirectory(t, 1), filepath.Join(t.TempDir(), "moved")
	requireNoError(t, errors.Join(os.Rename(d.path, moved), os.Mkdir(d.path, 0o700)))
	newDirectory(t, d.path, 1).commitVote()
	requireNoError(t, os.RemoveAll(d.path))
	passTimestampTolerance()
	requireNoError(t, os.Rename(moved, d.path))
	d.restartNode(wire.VoterRestored)
}

// The node crashes after a commit, and before its next Renew.
func TestBackupOfTheLastSecondBeforeACrashIsNotIntact(t *testing.T) {
	d := newRejoinedDirectory(t, 1)
	restoreInPlace := d.backUpFile()
	d.commitVote()
	passTimestampTolerance()
	restoreInPlace()
	d.restartNode(wire.VoterRestored)
}

// newLoggingDirectory returns a directory with a log, in a subdirectory as in a later epoch, and a function that commits to it.
func newLoggingDirectory(t *testing.T) (d *testDirectory, logPath string, commitVote func()) {
	t.Helper()
	d = newRejoinedDirectory(t, 1)
	logPath = filepath.Join(d.path, "epoch-2", LogPrefix+"000000")
	requireNoError(t, errors.Join(os.Mkdir(filepath.Dir(logPath), 0o700), os.WriteFile(logPath, []byte("backup"), 0o600)))
	return d, logPath, func() {
		passTimestampTolerance()
		d.commitVote()
		requireNoError(t, os.WriteFile(logPath, []byte("a vote"), 0o600))
		passTimestampTolerance()
	}
}

// backUpWithTime returns a function that writes the present content and modification time of path into the same inode.
func backUpWithTime(t *testing.T, path string) (restoreInPlace func() error) {
	t.Helper()
	content, readError := os.ReadFile(path)
	info, err := os.Stat(path)
	requireNoError(t, errors.Join(readError, err))
	return func() error {
		return errors.Join(os.WriteFile(path, content, 0o600), os.Chtimes(path, time.Time{}, info.ModTime()))
	}
}

func runCommand(t *testing.T, name string, arguments ...string) {
	t.Helper()
	if _, err := exec.LookPath(name); err != nil {
		t.Skip(err)
	}
	if output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput(); err != nil {
		t.Fatalf("%s: %v: %s", name, err, output)
	}
}

// The node crashes after a commit, and before its next Renew. No sign depends on an unsynced write, so a power loss keeps it.
func TestBackupOfTheLastSecondThatKeepsItsTimesIsNotIntact(t *testing.T) {
	for _, command := range []string{"cp -a", "cp -Rp", "rsync -ac --delete", "rsync -ac --inplace --delete"} {
		t.Run(command, func(t *testing.T) {
			d, logPath, commitVote := newLoggingDirectory(t)
			if readBirthTime(logPath) == 0 {
				t.Skip("the file system has no birth times")
			}
			backup, words := t.TempDir(), strings.Fields(command)
			runCommand(t, "cp", "-a", d.path+"/.", backup)
			commitVote()
			runCommand(t, words[0], append(words[1:], backup+"/.", d.path)...)
			d.restartNode(wire.VoterRestored)
		})
	}
}

func TestLogThatIsOverwrittenWithItsTimeIsNotIntact(t *testing.T) {
	d, logPath, commitVote := newLoggingDirectory(t)
	restoreLog := backUpWithTime(t, logPath)
	commitVote()
	requireNoError(t, restoreLog())
	d.restartNode(wire.VoterRestored)
}

// This is the bound: a restore that creates no file, keeps all times and writes the superblock too leaves what chmod -R does.
func TestOverwriteOfAllFilesWithTheirTimesEqualsAChangeOfMode(t *testing.T) {
	for _, isRestored := range []bool{false, true} {
		d, logPath, commitVote := newLoggingDirectory(t)
		restoreLog, restoreSuperblock := backUpWithTime(t, logPath), backUpWithTime(t, d.getFilePath())
		if isRestored {
			commitVote()
			requireNoError(t, errors.Join(restoreLog(), restoreSuperblock()))
		} else {
			passTimestampTolerance()
			runCommand(t, "chmod", "-R", "go=", d.path)
		}
		d.restartNode(wire.VoterIntact)
	}
}

func TestBackupFromBeforeTheLastRenewalThatKeepsItsTimesIsNotIntact(t *testing.T) {
	d := newRejoinedDirectory(t, 1)
	restoreInPlace := d.backUpFile()
	info, err := os.Stat(d.getFilePath())
	requireNoError(t, errors.Join(err, d.Renew()))
	restoreInPlace()
	requireNoError(t, os.Chtimes(d.getFilePath(), time.Time{}, info.ModTime()))
	d.restartNode(wire.VoterRestored)
}

func TestCopyOfAnEarlierReleaseIsNotIntactUntilANodeHasWrittenIt(t *testing.T) {
	d := &testDirectory{t: t, path: t.TempDir(), stores: []StoreVersion{{}}}
	path := filepath.Join(d.path, "log")
	requireNoError(t, os.WriteFile(path, nil, 0o600))
	if readBirthTime(path) == 0 {
		t.Skip("the file system has no birth times")
	}
	requireNoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
	d.restartNode(wire.VoterRestored)

	requireNoError(t, errors.Join(os.Remove(d.getFilePath()), os.Mkdir(filepath.Join(d.path, "epoch-2"), 0o700)))
	requireNoError(t, os.WriteFile(filepath.Join(d.path, "epoch-2", "log"), nil, 0o600))
	if HasRestoreTimestamps(d.path) {
		t.Error("a directory that a node has written since its copy counts as restored")
	}
}

func TestChangeOfModeOrHardLinkIsNoRestore(t *testing.T) {
	d, backup := newRejoinedDirectory(t, 1), t.TempDir()
	passTimestampTolerance()
	requireNoError(t, os.Link(d.getFilePath(), filepath.Join(backup, FileName)))
	requireNoError(t, errors.Join(os.Chmod(d.path, 0o700), os.Chmod(d.getFilePath(), 0o600)))
	d.restartNode(wire.VoterIntact)
}

func TestRestoreCountsWhileItsMarkCannotBeWritten(t *testing.T) {
	d := newRejoinedDirectory(t, 1)
	thirdReleaseMark, temporaryPath := d.getFilePath()+".restored", d.getFilePath()+".new"
	requireNoError(t, errors.Join(os.WriteFile(thirdReleaseMark, nil, 0o600), os.MkdirAll(filepath.Join(temporaryPath, "entry"), 0o700)))
	if d.Superblock = d.openSuperblock(false); !d.IsCopy() || d.PrepareCommit(1, false) == nil {
		t.Errorf("state is %d, expected a copy that refuses commits", d.GetState())
	}
	requireNoError(t, errors.Join(os.Remove(thirdReleaseMark), os.RemoveAll(temporaryPath), d.PrepareCommit(1, false)))
	d.restartNode(wire.VoterRestored)
}
