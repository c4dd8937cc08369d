package store

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/testkit/s3server"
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
	for _, subdirectory := range []string{"archive", "mnt/archive/quorate", "a/b/c/d/e/f/g/h", "epoch-1-0000000000000000"} {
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

// An import must take the links of a backup or wait for it, since a restored group declares the other links lost.
func TestImportWaitsForANestedArchiveThatTheSearchOmits(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		subdirectory string
		siblingCount int
	}{{"_backup", 0}, {".restore", 0}, {"mnt/backup/2027/archive/quorate", 256}} {
		t.Run(test.subdirectory, func(t *testing.T) {
			t.Parallel()
			f := newAdoptionFixture(t, 1)
			originalPath, nestedPath := f.moveArchive(test.subdirectory)
			for index := range test.siblingCount {
				requireNoError(t, f.fs.MkdirAll(path.Join(path.Dir(originalPath), fmt.Sprint("empty-", index)), 0o700))
			}
			store := openRetainingStore(t, f.fs, testRetention)
			initialHeads := store.GetHeads()
			var violation error
			if err := f.importArchive(store); err != nil && !errors.Is(err, periodfile.ErrMissing) {
				t.Fatalf("the error is %v, expected nil or a periodfile.ErrMissing", err)
			} else if err == nil && slices.Equal(store.GetHeads(), initialHeads) {
				violation = fmt.Errorf("the import has ended without a link of %s", nestedPath)
			}
			knownbug.ExpectFailure(t, "F822", violation)
		})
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

// A copy by root keeps the mode 700 of the archive's directories.
func TestImportWaitsForAnUnreadableSubdirectoryUntilItsTombstone(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		subdirectory, deniedChild string
		expected                  error
	}{
		{"backup", "..", syscall.EACCES}, {"backup", ".", syscall.EACCES}, {"lost+found", "..", nil},
	} {
		f := newAdoptionFixture(t, 1)
		_, nestedPath := f.moveArchive(test.subdirectory)
		deniedPath := path.Join(nestedPath, test.deniedChild)
		store := openRetainingStore(t, errorfs.Wrap(f.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpList && operation.Path == deniedPath {
				return &os.PathError{Op: "open", Path: operation.Path, Err: syscall.EACCES}
			}
			return nil
		})), testRetention)
		if err := f.importArchive(store); !errors.Is(err, test.expected) {
			t.Fatalf("with an unreadable %s the error is %v, expected %v", deniedPath, err, test.expected)
		}
		tombstone, err := f.fs.Create(path.Dir(nestedPath)+disk.SupersededSuffix, vfs.WriteCategoryUnspecified)
		requireNoError(t, err)
		requireNoError(t, errors.Join(tombstone.Close(), f.importArchive(store)))
	}
}

func TestImportWaitsForAnArchiveBelowThePrefixOfABucket(t *testing.T) {
	t.Parallel()
	f := newBucketFixture(t, s3server.Start(t))
	nestedPath, bucket := f.retention.Directory, f.retention.OpenFS()
	f.retention.Directory = path.Dir(nestedPath)
	requireNoError(t, periodfile.MarkRoot(bucket, f.retention.Directory))
	store := openRetainingStore(t, vfs.NewMem(), f.retention)
	if err := f.importArchive(store); !errors.Is(err, periodfile.ErrMissing) || !strings.Contains(err.Error(), nestedPath) {
		t.Fatalf("the error is %v, expected a periodfile.ErrMissing that names %s", err, nestedPath)
	}
	requireNoError(t, bucket.(disk.WriteOnceFS).SupersedeFile(nestedPath))
	requireNoError(t, f.importArchive(store))
}

func TestImportNamesTheTombstoneOfADeniedPrefix(t *testing.T) {
	t.Parallel()
	f := newBucketFixture(t, s3server.Start(t))
	deniedPath, bucket := f.retention.Directory, f.retention.OpenFS()
	f.retention.Directory = path.Dir(deniedPath)
	requireNoError(t, periodfile.MarkRoot(bucket, f.retention.Directory))
	f.server.SetFault(func(writer http.ResponseWriter, request *http.Request, forward http.Handler) {
		if strings.Contains(request.URL.Query().Get("prefix"), path.Base(deniedPath)+"/") {
			writer.WriteHeader(http.StatusForbidden)
			return
		}
		forward.ServeHTTP(writer, request)
	})
	store, tombstonePath := openRetainingStore(t, vfs.NewMem(), f.retention), deniedPath+disk.SupersededSuffix
	err := f.importArchive(store)
	if !errors.Is(err, disk.ErrUnavailable) || errors.Is(err, periodfile.ErrMissing) || !strings.Contains(err.Error(), tombstonePath) {
		t.Fatalf("the error is %v, expected only a disk.ErrUnavailable that names %s", err, tombstonePath)
	}
	requireNoError(t, bucket.(disk.WriteOnceFS).SupersedeFile(deniedPath))
	requireNoError(t, f.importArchive(store))
}
