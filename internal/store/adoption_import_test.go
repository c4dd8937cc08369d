package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
)

// getGivenUpPath returns the path of the empty file with which an operator gives up the file at path.
func getGivenUpPath(path string) string {
	return filepath.Join(filepath.Dir(path), "lost"+path[strings.LastIndex(path, "_"):])
}

// giveUpFile durably replaces path by an empty file, and makes the loss of the data directory durable.
func (f *adoptionFixture) giveUpFile(path string) {
	f.t.Helper()
	requireNoError(f.t, f.fs.RemoveAll(path))
	empty, err := f.fs.Create(getGivenUpPath(path), vfs.WriteCategoryUnspecified)
	requireNoError(f.t, err)
	requireNoError(f.t, errors.Join(empty.Sync(), empty.Close()))
	for _, removed := range []string{path, testDirectory} {
		requireNoError(f.t, disk.SyncDirectory(disktest.Adapt(f.fs), f.fs.PathDir(removed)))
	}
}

// importArchive adopts and imports all files as a restored node does, and stops at the first error.
func (f *adoptionFixture) importArchive(store *Store) (err error) {
	adoption := f.newAdoption()
	adoption.WaitsForAccess = true
	for hasAdvanced := true; hasAdvanced && err == nil; {
		hasAdvanced, err = store.AdoptFiles(f.t.Context(), adoption)
	}
	return err
}

// requireImport completes the import, and then supplies only the links of holes, since the files have the only copy of the others.
func (f *adoptionFixture) requireImport(fs vfs.FS, store *Store, holes []Hole) {
	f.t.Helper()
	requireNoError(f.t, f.importArchive(store))
	waitUntil(f.t, "the rebuild, which lists the holes", func() bool { return !store.GetStats().IsIndexDamaged })
	if actual := store.ListDamage(); !slices.Equal(actual, holes) {
		f.t.Errorf("holes are %v, expected %v as after an uninterrupted import", actual, holes)
		return
	}
	lostLinks := slices.DeleteFunc(slices.Clone(f.model.deliveries), func(link evidence.Delivery) bool {
		return holeSet(holes).skipHole(link.Ready.Sender, link.Ready.Height-1) < link.Ready.Height
	})
	waitUntil(f.t, "the repair of the holes", func() bool {
		return errors.Join(store.Repair(lostLinks), store.ArchivePeriods(f.t.Context(), f.now, failFetch)) == nil && store.HasAllLinks()
	})
	f.requireHistory(fs, store)
	requireNoError(f.t, store.Close())
}

func TestImportContinuesAfterAPowerLossAtAnyWrite(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f, random := newAdoptionFixture(t, seed), rand.New(rand.NewPCG(seed, seed))
			f.giveUpFile(f.paths[seed%3])
			var mutex sync.Mutex
			var clones []*vfs.MemFS
			store := openRetainingStore(t, errorfs.Wrap(f.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				mutex.Lock()
				defer mutex.Unlock()
				if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && random.IntN(20) == 0 {
					clones = append(clones, f.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
				}
				return nil
			})), testRetention)
			requireNoError(t, f.importArchive(store))
			holes := store.ListDamage()
			requireNoError(t, store.Close())
			for _, clone := range clones {
				f.requireImport(clone, openRetainingStore(t, clone, testRetention), holes)
			}
		})
	}
}

// A run can span two files. Its links in the first wait for the certificate in the second.
func TestImportWaitsForAnInaccessibleFileOrDirectory(t *testing.T) {
	t.Parallel()
	for seed := range uint64(2) {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			f := newAdoptionFixture(t, seed)
			f.giveUpFile(f.paths[0])
			store := openRetainingStore(t, f.fs.CrashClone(vfs.CrashCloneCfg{}), testRetention)
			requireNoError(t, f.importArchive(store))
			holes, group := store.ListDamage(), f.fs.PathDir(f.paths[len(f.paths)/2])
			for _, path := range append(f.paths[2:], group, f.fs.PathDir(group), testRetention.Directory) {
				var isDenied atomic.Bool
				clone := f.fs.CrashClone(vfs.CrashCloneCfg{})
				store := openRetainingStore(t, errorfs.Wrap(clone, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Path == path && isDenied.Load() {
						return &os.PathError{Op: "open", Path: path, Err: syscall.EACCES}
					}
					return nil
				})), testRetention)
				isDenied.Store(true)
				if err := f.importArchive(store); !errors.Is(err, syscall.EACCES) {
					t.Errorf("the import has the error %v while %s is inaccessible, expected EACCES", err, path)
				}
				isDenied.Store(false)
				f.requireImport(clone, store, holes)
			}
		})
	}
}

func TestStoreWithLinksWaitsForAnUnmountedArchive(t *testing.T) {
	t.Parallel()
	f := newAdoptionFixture(t, 1)
	store := openRetainingStore(t, f.fs, testRetention)
	links, err := f.fetchLinks(t.Context(), make([]uint64, testGroup.GetMemberCount()))
	requireNoError(t, errors.Join(err, store.CommitAcrossHoles(links, false), f.fs.Rename(testRetention.Directory, "/mount/unmounted")))
	if err := f.importArchive(store); err == nil {
		t.Error("the import has ended without archive_dir, expected an error")
	}
	requireNoError(t, f.fs.Rename("/mount/unmounted", testRetention.Directory))
	f.requireImport(f.fs, store, nil)
}
