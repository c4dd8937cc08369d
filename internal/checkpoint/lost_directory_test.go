package checkpoint

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/textfile"
)

// A running node has its store open. Its other files are written by a Log, by textfile, or by the store of a later epoch.
func TestLogDoesNotCreateAMovedDataDirectoryAgain(t *testing.T) {
	for _, movedName := range []string{"parent/data", "parent"} {
		group, root := testroster.NewGroup(4), t.TempDir()
		dataDirectory, movedPath := filepath.Join(root, "parent/data"), filepath.Join(root, movedName)
		opened, err := store.Open(store.Options{Directory: dataDirectory, Roster: group.Roster})
		if err != nil {
			t.Fatal(err)
		}
		log := NewLog(group.Roster, filepath.Join(dataDirectory, "checkpoints"))
		signed := group.SignCheckpoint(evidence.Interval{Earliest: startTime, Latest: startTime.Add(time.Second)}, make([]evidence.Head, 4))
		writeFiles := func() error {
			later, err := store.Open(store.Options{Directory: filepath.Join(dataDirectory, "epoch-2"), Roster: group.Roster})
			if err == nil {
				err = later.Close()
			}
			return errors.Join(err, log.Append(signed), textfile.Store(filepath.Join(dataDirectory, "seal"), nil),
				textfile.Store(filepath.Join(dataDirectory, "equivocations", "proof"), nil))
		}
		if err := os.Rename(movedPath, movedPath+".moved"); err != nil {
			t.Fatal(err)
		}
		writeError := writeFiles()
		if _, err := os.Stat(movedPath); err == nil || writeError == nil {
			t.Fatalf("the error of the writes is %v and that of %s is %v, expected that it stays absent", writeError, movedName, err)
		}
		if err := errors.Join(os.Rename(movedPath+".moved", movedPath), writeFiles(), opened.Close()); err != nil {
			t.Fatalf("after the return of %s: %v", movedName, err)
		}
		if err := errors.Join(os.RemoveAll(movedPath), writeFiles()); err != nil {
			t.Errorf("after the store is closed: %v", err)
		}
	}
}
