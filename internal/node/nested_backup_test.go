package node

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/store"
	"github.com/hillcrest-clearing/quorate/internal/store/superblock"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestStoresOfSkippedLinksAreNoNestedBackup(t *testing.T) {
	t.Parallel()
	epoch, directory := testroster.NewFirstEpoch(4), t.TempDir()
	heads := epoch.GetStartHeads()
	epoch.Deliver(heads, 1, epoch.SignOpening(0, 1, heads[0]))
	opened, err := store.Open(store.Options{Directory: directory, Roster: epoch.Roster})
	if err != nil {
		t.Fatal(err)
	}
	_, err = opened.StartAt(epoch.Deliver(heads, 1, epoch.SignOpening(0, 2, heads[0])), 1)
	markerPath := filepath.Join(directory, superblock.FileName)
	if err = errors.Join(err, opened.Close(), os.WriteFile(markerPath, []byte("restored\n"), 0o600)); err == nil {
		err = checkNestedBackup(directory)
	}
	if err != nil {
		t.Errorf("the error is %v, expected none", err)
	}
}
