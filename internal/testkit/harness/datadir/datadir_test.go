package datadir_test

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"testing/fstest"

	"github.com/hillcrest-clearing/quorate/internal/testkit/harness/datadir"
)

func TestRetireRemovesThePathAndKeepsTheFiles(t *testing.T) {
	const retirementCount = 2
	directory, parent := filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "retired")
	for range retirementCount {
		err := errors.Join(os.CopyFS(directory, fstest.MapFS{"log-0": {}}), datadir.Retire(directory, parent))
		if err = errors.Join(err, datadir.Retire(directory, parent)); err != nil {
			t.Fatal(err)
		}
		if _, err := os.Stat(directory); !errors.Is(err, fs.ErrNotExist) {
			t.Fatalf("Stat returns %v, expected %v", err, fs.ErrNotExist)
		}
	}
	if paths, _ := filepath.Glob(filepath.Join(parent, "*", "data", "log-0")); len(paths) != retirementCount {
		t.Errorf("the retired files are %v, expected %d", paths, retirementCount)
	}
}
