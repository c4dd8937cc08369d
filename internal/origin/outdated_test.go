package origin

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// checkOutdatedDirectory returns an error if directory, which lacks votes of its member, counts as intact.
func checkOutdatedDirectory(directory string) error {
	if !HasRestoreTimestamps(directory) && ReadRecord(nil, directory, false).GetState() == wire.VoterIntact {
		return errors.New("a directory that lacks votes of its member counts as intact")
	}
	return nil
}

// passTimestampTolerance stands for the time that an operator takes between two steps.
func passTimestampTolerance() { time.Sleep(3 * timestampTolerance) }

func TestDirectoryThatIsMovedBackIsNotIntact(t *testing.T) {
	directory, moved := t.TempDir(), filepath.Join(t.TempDir(), "moved")
	requireNoError(t, ReadRecord(nil, directory, true).StoreState(true))
	requireNoError(t, os.Rename(directory, moved))

	requireNoError(t, os.Mkdir(directory, 0o700))
	replacement := ReadRecord(nil, directory, true)
	requireNoError(t, replacement.StoreState(true))
	replacement.RecordChange()
	requireNoError(t, replacement.RenewFile())

	requireNoError(t, os.RemoveAll(directory))
	passTimestampTolerance()
	requireNoError(t, os.Rename(moved, directory))
	requireNoError(t, checkOutdatedDirectory(directory))
}

// The node crashes after a commit, and before its next RenewFile.
func TestBackupOfTheLastSecondBeforeACrashIsNotIntact(t *testing.T) {
	directory := t.TempDir()
	record := ReadRecord(nil, directory, true)
	requireNoError(t, record.StoreState(true))
	restoreInPlace := backUpFile(t, directory)
	record.RecordChange()
	passTimestampTolerance()
	restoreInPlace()
	requireNoError(t, checkOutdatedDirectory(directory))
}

// As cp -a does, the restore keeps the inode and sets the modification time. Only the change time differs, as after chown.
func TestBackupOfTheLastSecondThatKeepsItsTimesIsNotIntact(t *testing.T) {
	directory := t.TempDir()
	record, path := ReadRecord(nil, directory, true), filepath.Join(directory, FileName)
	requireNoError(t, record.StoreState(true))
	restoreInPlace := backUpFile(t, directory)
	info, err := os.Stat(path)
	requireNoError(t, err)
	record.RecordChange()
	passTimestampTolerance()
	restoreInPlace()
	requireNoError(t, os.Chtimes(path, time.Time{}, info.ModTime()))
	knownbug.ExpectFailure(t, "F109", checkOutdatedDirectory(directory))
}

func TestCopyOfAnEarlierReleaseIsNotIntactUntilANodeHasWrittenIt(t *testing.T) {
	directory := t.TempDir()
	path := filepath.Join(directory, "log")
	requireNoError(t, os.WriteFile(path, nil, 0o600))
	if readBirthTime(path) == 0 {
		t.Skip("the file system has no birth times")
	}
	requireNoError(t, os.Chtimes(path, time.Time{}, time.Now().Add(-time.Hour)))
	requireNoError(t, checkOutdatedDirectory(directory))

	requireNoError(t, os.Mkdir(filepath.Join(directory, "epoch-2"), 0o700))
	requireNoError(t, os.WriteFile(filepath.Join(directory, "epoch-2", "log"), nil, 0o600))
	if HasRestoreTimestamps(directory) {
		t.Error("a directory that a node has written since its copy counts as restored")
	}
}

func TestChangeOfModeOrHardLinkIsNoRestore(t *testing.T) {
	directory, backup := t.TempDir(), t.TempDir()
	requireNoError(t, ReadRecord(nil, directory, true).StoreState(true))
	passTimestampTolerance()
	requireNoError(t, os.Link(filepath.Join(directory, FileName), filepath.Join(backup, FileName)))
	requireNoError(t, errors.Join(os.Chmod(directory, 0o700), os.Chmod(filepath.Join(directory, FileName), 0o600)))
	if HasRestoreTimestamps(directory) {
		t.Error("an intact directory counts as restored")
	}
}

func TestMarkOfARestoreOutlastsARestart(t *testing.T) {
	directory := t.TempDir()
	record := ReadRecord(nil, directory, false)
	record.MarkRestored()
	requireNoError(t, record.StoreState(false))
	requireState(t, directory, wire.VoterRestored)
}
