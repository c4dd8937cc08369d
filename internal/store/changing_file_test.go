package store

import (
	"errors"
	"os"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// An operator copies a missing file back under its final name. Only the operating system's files have a change time.
func TestImportWaitsForAFileThatIsBeingCopied(t *testing.T) {
	t.Parallel()
	f, retention := &adoptionFixture{workload: newWorkload(1), t: t}, testRetention
	retention.Directory = t.TempDir()
	requireNoError(t, periodfile.MarkRoot(disk.OS, retention.Directory))
	openEmptyStore := func() *Store {
		options := newTestOptions(nil)
		options.Directory, options.Retention = t.TempDir(), retention
		store, err := openStore(options, smallTuning)
		requireNoError(t, err)
		t.Cleanup(func() { store.Close() })
		return store
	}
	original := openEmptyStore()
	f.commitAndArchive(t, original, 10)
	f.archiveEverything(t, original)
	requireNoError(t, original.Close())
	path := listPaths(vfs.Default, retention.Directory, ".export")[1]
	content, err := os.ReadFile(path)
	requireNoError(t, err)

	store := openEmptyStore()
	for _, size := range []int{0, len(content) / 2, len(content) - 1} {
		requireNoError(t, errors.Join(os.WriteFile(path, content[:size], 0o600), os.Chtimes(path, time.Time{}, time.Unix(1, 0))))
		if err := f.importArchive(store); !errors.Is(err, periodfile.ErrChanging) {
			t.Fatalf("with %d of %d bytes, the import has ended with %v, expected ErrChanging", size, len(content), err)
		}
	}
	requireNoError(t, os.WriteFile(path, content, 0o600))
	requireNoError(t, f.importArchive(store))
	holes, expectedCount := listAllDamage(t, store, f.model.deliveries), uint64(len(f.model.deliveries))
	if count := store.archive.getLinkCount(); len(holes) > 0 || count != expectedCount {
		t.Fatalf("the store has %d links and the holes %v, expected all %d", count, holes, expectedCount)
	}
}
