package origin

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// checkOutdatedDirectory returns an error if directory, which lacks votes of its member, counts as intact.
func checkOutdatedDirectory(directory string) error {
	if ReadRecord(nil, directory, false).GetState() == wire.VoterIntact {
		return errors.New("a directory that lacks votes of its member counts as intact")
	}
	return nil
}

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
	requireNoError(t, os.Rename(moved, directory))
	knownbug.ExpectFailure(t, "F109", checkOutdatedDirectory(directory))
}

// The node crashes after a commit, and before its next RenewFile.
func TestBackupOfTheLastSecondBeforeACrashIsNotIntact(t *testing.T) {
	directory := t.TempDir()
	record := ReadRecord(nil, directory, true)
	requireNoError(t, record.StoreState(true))
	restoreInPlace := backUpFile(t, directory)
	record.RecordChange()
	restoreInPlace()
	knownbug.ExpectFailure(t, "F109", checkOutdatedDirectory(directory))
}
