package store

import (
	"errors"
	"path"
	"strings"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// moveArchive renames the directory of the lost store into subdirectory of its parent, and returns both of its paths.
func (f *adoptionFixture) moveArchive(subdirectory string) (originalPath, nestedPath string) {
	originalPath = path.Dir(path.Dir(f.paths[0]))
	nestedPath = path.Join(path.Dir(originalPath), subdirectory, path.Base(originalPath))
	requireNoError(f.t, errors.Join(f.fs.MkdirAll(path.Dir(nestedPath), 0o700), f.fs.Rename(originalPath, nestedPath)))
	return originalPath, nestedPath
}

func TestImportWaitsForAnArchiveInASubdirectory(t *testing.T) {
	t.Parallel()
	for _, subdirectory := range []string{"archive", "mnt/archive/quorate"} {
		f := newAdoptionFixture(t, 1)
		originalPath, nestedPath := f.moveArchive(subdirectory)
		store := openRetainingStore(t, f.fs, testRetention)
		if err := f.importArchive(store); !errors.Is(err, periodfile.ErrMissing) || !strings.Contains(err.Error(), path.Dir(nestedPath)) {
			t.Fatalf("the error is %v, expected a periodfile.ErrMissing that names %s", err, path.Dir(nestedPath))
		}
		requireNoError(t, f.fs.Rename(nestedPath, originalPath))
		f.requireImport(f.fs, store, nil)
	}
}

// An operator cannot move the snapshots of a file server.
func TestImportIgnoresSnapshotsOfTheArchive(t *testing.T) {
	t.Parallel()
	for _, subdirectory := range []string{".snapshot/daily", "~snapshot/daily", "#snapshot/daily"} {
		f := newAdoptionFixture(t, 1)
		f.moveArchive(subdirectory)
		requireNoError(t, f.importArchive(openRetainingStore(t, f.fs, testRetention)))
	}
}
