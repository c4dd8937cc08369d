package superblock

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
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

// As cp -a does, the restore keeps the inode and sets the modification time. Only the change time differs, as after chown.
func TestBackupOfTheLastSecondThatKeepsItsTimesIsNotIntact(t *testing.T) {
	d := newRejoinedDirectory(t, 1)
	restoreInPlace := d.backUpFile()
	info, err := os.Stat(d.getFilePath())
	requireNoError(t, err)
	d.commitVote()
	passTimestampTolerance()
	restoreInPlace()
	requireNoError(t, os.Chtimes(d.getFilePath(), time.Time{}, info.ModTime()))
	var violation error
	if d.openSuperblock(false).GetState() == wire.VoterIntact {
		violation = errors.New("a directory that lacks votes of its member counts as intact")
	}
	knownbug.ExpectFailure(t, "F109", violation)
}

// This is the bound of the previous test.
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
