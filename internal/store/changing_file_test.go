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

// createArchiveOnDisk returns the paths of an archive's files in fileSystem, which wraps disk.OS, and an empty store for it.
func createArchiveOnDisk(t *testing.T, fileSystem disk.FS) (_ *adoptionFixture, paths []string, _ *Store) {
	t.Helper()
	f, retention := &adoptionFixture{workload: newWorkload(1), t: t}, testRetention
	retention.Directory = t.TempDir()
	requireNoError(t, periodfile.MarkRoot(disk.OS, retention.Directory))
	openEmptyStore := func() *Store {
		options := newTestOptions(nil)
		options.FS, options.Directory, options.Retention = fileSystem, t.TempDir(), retention
		store, err := openStore(options, smallTuning)
		requireNoError(t, err)
		t.Cleanup(func() { store.Close() })
		return store
	}
	original := openEmptyStore()
	f.commitAndArchive(t, original, 10)
	f.archiveEverything(t, original)
	requireNoError(t, original.Close())
	return f, listPaths(vfs.Default, retention.Directory, ".export"), openEmptyStore()
}

func (f *adoptionFixture) requireCompleteImport(store *Store) {
	f.t.Helper()
	requireNoError(f.t, f.importArchive(store))
	holes, expectedCount := listAllDamage(f.t, store, f.model.deliveries), uint64(len(f.model.deliveries))
	if count := store.archive.getLinkCount(); len(holes) > 0 || count != expectedCount {
		f.t.Fatalf("the store has %d links and the holes %v, expected all %d", count, holes, expectedCount)
	}
}

// An operator copies a missing file back under its final name. Only the operating system's files have a change time.
func TestImportWaitsForAFileThatIsBeingCopied(t *testing.T) {
	t.Parallel()
	f, paths, store := createArchiveOnDisk(t, disk.OS)
	path := paths[1]
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	for _, size := range []int{0, len(content) / 2, len(content) - 1} {
		requireNoError(t, errors.Join(os.WriteFile(path, content[:size], 0o600), os.Chtimes(path, time.Time{}, time.Unix(1, 0))))
		if err := f.importArchive(store); !errors.Is(err, periodfile.ErrChanging) {
			t.Fatalf("with %d of %d bytes, the import has ended with %v, expected ErrChanging", size, len(content), err)
		}
	}
	requireNoError(t, os.WriteFile(path, content, 0o600))
	f.requireCompleteImport(store)
}
