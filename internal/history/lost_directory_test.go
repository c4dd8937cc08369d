package history

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/store"
)

func TestNextEpochDoesNotStartWhereTheDataDirectoryWas(t *testing.T) {
	t.Parallel()
	fs, epochs := vfs.NewMem(), newFixture(t).epochs
	history := requireValue(Open(store.Options{Directory: "data", FS: disktest.Adapt(fs)}, "node-1", epochs[0].File))
	defer history.Close()
	if err := fs.Rename("data", "volume"); err != nil {
		t.Fatal(err)
	}
	if err := history.AddEpochs(epochs[1].File); err != nil {
		t.Fatal(err)
	}
	if _, err := history.GetLastPart().Store.Recover(); err == nil || !history.GetStats().HasLostFiles {
		t.Errorf("Recover returns %v, expected an error, and HasLostFiles in the statistics", err)
	}
}
