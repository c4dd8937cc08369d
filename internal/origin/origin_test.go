package origin

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// requireState reads directory, whose stores have links, and returns its record.
func requireState(t *testing.T, directory string, expected wire.VoterState) *Record {
	t.Helper()
	record := ReadRecord(nil, directory, false)
	if record.GetState() != expected {
		t.Fatalf("state of %s is %d, expected %d", directory, record.GetState(), expected)
	}
	return record
}

func TestNewDirectoryIsEmptyUntilARejoinCompletes(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, ReadRecord(nil, directory, true).StoreState(false))
	requireNoError(t, requireState(t, directory, wire.VoterEmpty).StoreState(true))
	requireState(t, directory, wire.VoterIntact)
}

func TestCopyIsRestoredUntilARejoinCompletes(t *testing.T) {
	original, copied, renamed := t.TempDir(), t.TempDir(), filepath.Join(t.TempDir(), "renamed")
	requireNoError(t, requireState(t, original, wire.VoterIntact).StoreState(false))
	requireNoError(t, os.CopyFS(copied, os.DirFS(original)))
	requireNoError(t, requireState(t, copied, wire.VoterRestored).StoreState(false))
	requireNoError(t, requireState(t, copied, wire.VoterRestored).StoreState(true))
	requireState(t, copied, wire.VoterIntact)

	requireNoError(t, os.Rename(original, renamed))
	requireNoError(t, os.Chmod(filepath.Join(renamed, FileName), 0o400))
	requireState(t, renamed, wire.VoterIntact)
}

func TestOperatorCanMarkADirectoryAsRestored(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, ReadRecord(nil, directory, true).StoreState(true))
	requireNoError(t, os.WriteFile(filepath.Join(directory, FileName), []byte("restored\n"), 0o600))
	requireState(t, directory, wire.VoterRestored)
}

// backUpFile returns a function that overwrites the record of directory with its present line, as `cp` does.
func backUpFile(t *testing.T, directory string) (restoreInPlace func()) {
	t.Helper()
	path := filepath.Join(directory, FileName)
	line, err := os.ReadFile(path)
	requireNoError(t, err)
	return func() { requireNoError(t, os.WriteFile(path, line, 0o600)) }
}

func TestBackupOfAStoppedNodeThatIsRestoredInPlaceIsACopy(t *testing.T) {
	directory := t.TempDir()
	requireNoError(t, ReadRecord(nil, directory, true).StoreState(true))
	restoreInPlace := backUpFile(t, directory)
	requireNoError(t, requireState(t, directory, wire.VoterIntact).StoreState(false))
	requireState(t, directory, wire.VoterIntact)
	restoreInPlace()
	requireState(t, directory, wire.VoterRestored)
}

func TestBackupOfARunningNodeThatIsRestoredInPlaceIsACopy(t *testing.T) {
	directory := t.TempDir()
	record := ReadRecord(nil, directory, true)
	requireNoError(t, record.StoreState(true))
	restoreInPlace := backUpFile(t, directory)
	renewFile := func(expected wire.VoterState) {
		record.RecordChange()
		requireNoError(t, record.RenewFile())
		requireState(t, directory, expected)
	}
	renewFile(wire.VoterIntact)
	restoreInPlace()
	renewFile(wire.VoterRestored)
}

func TestCommitsStopWhileTheFileCannotBeRenewed(t *testing.T) {
	directory := t.TempDir()
	record, temporaryPath := ReadRecord(nil, directory, true), filepath.Join(directory, FileName+".new")
	requireNoError(t, record.StoreState(true))
	record.RecordChange()
	requireNoError(t, os.MkdirAll(filepath.Join(temporaryPath, "entry"), 0o700))
	if record.RenewFile() == nil || record.StoreState(true) == nil {
		t.Errorf("RenewFile or StoreState succeeds although %s cannot be written", temporaryPath)
	}
	requireNoError(t, os.RemoveAll(temporaryPath))
	requireNoError(t, record.RenewFile())
	requireNoError(t, record.StoreState(true))
}
