package store

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
)

// adoptionFixture is an archive directory with the whole history of load, whose data directory is lost.
type adoptionFixture struct {
	*workload
	t     *testing.T
	fs    *vfs.MemFS
	paths []string
	// fetchedCount is the number of links that the peers have supplied.
	fetchedCount int
}

func newAdoptionFixture(t *testing.T, seed uint64) *adoptionFixture {
	t.Helper()
	f := &adoptionFixture{workload: newWorkload(seed), t: t, fs: vfs.NewCrashableMem()}
	requireNoError(t, disk.CreateDirectory(disktest.Adapt(f.fs), "/mount"))
	lost := openRetainingStore(t, f.fs, testRetention)
	f.commitAndArchive(t, lost, 15)
	f.archiveEverything(t, lost)
	requireNoError(t, lost.Close())
	requireNoError(t, f.fs.RemoveAll(testDirectory))
	if f.paths = listPeriodFiles(f.fs); len(f.paths) < 6 {
		t.Fatalf("the history has %d files, expected at least 6", len(f.paths))
	}
	return f
}

func (f *adoptionFixture) newAdoption() Adoption {
	return Adoption{
		Now: f.now, IsOnBranch: func(context.Context, []evidence.Delivery) bool { return true },
		Fetch: func(ctx context.Context, heights []uint64) ([]evidence.Delivery, error) {
			links, err := f.fetchLinks(ctx, heights)
			f.fetchedCount += len(links)
			return links, err
		},
	}
}

// openSkippingStore returns a store that has skipped the whole history.
func (f *adoptionFixture) openSkippingStore(fs vfs.FS, retention Retention) *Store {
	f.t.Helper()
	store, heads := openRetainingStore(f.t, fs, retention), map[int]evidence.Delivery{}
	for _, link := range f.model.deliveries {
		heads[link.Ready.Sender] = link
	}
	if store.IsEmpty() {
		var skipped []evidence.Delivery
		for _, link := range heads {
			skipped = append(skipped, link)
		}
		_, err := store.StartAbove(skipped, f.now)
		requireNoError(f.t, err)
	}
	return store
}

// completeHistory does what a node does with its skipped links.
func (f *adoptionFixture) completeHistory(store *Store) (err error) {
	adoption := f.newAdoption()
	for isComplete := false; !isComplete && err == nil; {
		var hasAdvanced bool
		if hasAdvanced, err = store.AdoptOlderFiles(f.t.Context(), adoption); !hasAdvanced && err == nil {
			isComplete, err = store.FetchOlderLinks(f.t.Context(), adoption.Fetch)
		}
	}
	return err
}

// requireHistory requires each sender's records, and returns the files that the store has written beside f.paths.
func (f *adoptionFixture) requireHistory(fs vfs.FS, store *Store) (newPaths []string) {
	f.t.Helper()
	requireNoError(f.t, store.ArchivePeriods(f.t.Context(), f.now, failFetch))
	for sender := range store.GetHeads() {
		filter := Filter{Sender: &sender}
		records, err := readStream(store, StreamOptions{Filter: filter})
		requireNoError(f.t, err)
		requireNoError(f.t, compareRecords(records, f.model.listRecords(filter)))
	}
	if !store.HasAllLinks() {
		f.t.Errorf("the store lacks links: %+v", store.GetStats())
	}
	return slices.DeleteFunc(listPeriodFiles(fs), func(path string) bool { return slices.Contains(f.paths, path) })
}

func TestEmptyStoreAdoptsItsArchiveWithoutAFetchOrACopy(t *testing.T) {
	t.Parallel()
	for _, localDuration := range []time.Duration{0, time.Second, 70 * time.Second} {
		t.Run(fmt.Sprint("local duration ", localDuration), func(t *testing.T) {
			t.Parallel()
			f, retention := newAdoptionFixture(t, 1), testRetention
			retention.LocalDuration = localDuration
			store := openRetainingStore(t, f.fs, retention)
			for hasAdvanced := true; hasAdvanced; {
				var err error
				hasAdvanced, err = store.AdoptFiles(t.Context(), f.newAdoption())
				requireNoError(t, err)
			}
			if removedCount := store.archive.getProgress().removed.linkCount; (removedCount == 0) != (localDuration == 0) {
				t.Errorf("%d links have no local record", removedCount)
			}
			// The workload has late links, which reads return early. The model has the stored order.
			requireNoError(t, store.updateProgress(func(p *progress) (isChanged bool) {
				p.unsortedEnd = 0
				return true
			}))
			for range 2 {
				requireIntact(t, store, f.model)
				if newPaths := f.requireHistory(f.fs, store); len(newPaths) > 0 {
					t.Errorf("the store has written %q, expected no file", newPaths)
				}
				requireNoError(t, store.Close())
				store = openRetainingStore(t, f.fs, retention)
				store.requestRebuild()
				waitUntil(t, "the rebuild", func() bool { return !store.GetStats().IsIndexDamaged })
			}
			f.commitAndArchive(t, store, 3)
			f.archiveEverything(t, store)
			requireIntact(t, store, f.model)
		})
	}
}

func TestAdoptionFetchesOnlyTheLinksOfBadFiles(t *testing.T) {
	t.Parallel()
	for name, spoilFile := range map[string]func(f *adoptionFixture, path string){
		"missing": func(f *adoptionFixture, path string) { requireNoError(f.t, f.fs.Remove(path)) },
		"damaged": func(f *adoptionFixture, path string) {
			editFile(f.t, f.fs, path, func(data []byte) []byte { return data[:len(data)/2] })
		},
		"of another history": func(f *adoptionFixture, path string) {
			other := newAdoptionFixture(f.t, 99)
			editFile(f.t, other.fs, other.paths[2], func(data []byte) []byte {
				writeSystemFile(f.t, f.fs, path, string(data))
				return data
			})
		},
	} {
		for seed := range uint64(4) {
			t.Run(fmt.Sprint(name, " ", seed), func(t *testing.T) {
				t.Parallel()
				f := newAdoptionFixture(t, seed)
				spoilFile(f, f.paths[seed])
				store := f.openSkippingStore(f.fs, testRetention)
				requireNoError(t, f.completeHistory(store))
				if newPaths := f.requireHistory(f.fs, store); len(newPaths) == 0 || len(newPaths) > len(f.paths)/2 {
					t.Errorf("the store has fetched %d links and written %q, expected few of %d files",
						f.fetchedCount, newPaths, len(f.paths))
				}
			})
		}
	}
}

func TestStoreImportsTheFilesAboveAMissingOne(t *testing.T) {
	t.Parallel()
	for seed := range uint64(8) {
		f := newAdoptionFixture(t, seed)
		f.giveUpFile(f.paths[seed%3])
		store, adoption := openRetainingStore(t, f.fs, testRetention), f.newAdoption()
		adoption.WaitsForAccess = true
		for hasAdvanced := true; hasAdvanced; {
			var err error
			hasAdvanced, err = store.AdoptFiles(t.Context(), adoption)
			requireNoError(t, err)
		}
		if count := store.archive.getLinkCount(); count != uint64(len(f.model.deliveries)) {
			t.Fatalf("seed %d: the store has %d rows, expected %d", seed, count, len(f.model.deliveries))
		}
		waitUntil(t, "the repair of the holes", func() bool {
			return errors.Join(store.Repair(f.model.deliveries), store.ArchivePeriods(t.Context(), f.now, failFetch)) == nil &&
				store.HasAllLinks()
		})
		f.requireHistory(f.fs, store)
	}
}

func TestStoreRefusesFilesOfADiscardedBranch(t *testing.T) {
	t.Parallel()
	f := newAdoptionFixture(t, 1)
	store, adoption := openRetainingStore(t, f.fs, testRetention), f.newAdoption()
	adoption.IsOnBranch, adoption.WaitsForAccess = func(context.Context, []evidence.Delivery) bool { return false }, true
	for hasAdvanced := true; hasAdvanced; {
		hasAdvanced, _ = store.AdoptFiles(t.Context(), adoption)
	}
	if !store.IsEmpty() {
		t.Errorf("heads are %+v, expected an empty store", store.GetHeads())
	}
}

// The checksums of the file are valid, since anybody can compute them.
func TestStoreRefusesAFileWithAForgedVote(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	links, _ := buildConfirmedChain(2)
	forged := *links[1].Certificate
	forged.Votes = slices.Clone(forged.Votes)
	forged.Votes[0].Signature[0] ^= 1
	links[1].Certificate = &forged
	var file bytes.Buffer
	ranges := make([]evidence.SequenceRange, testGroup.GetMemberCount())
	ranges[0].Include(1)
	writer, err := (&evidence.RosterFile{Roster: testGroup.Roster}).NewArchiveWriter(&file, ranges)
	requireNoError(t, err)
	for _, link := range links {
		requireNoError(t, writer.Write(link))
	}
	requireNoError(t, writer.Close())
	directory := fmt.Sprintf("%s/epoch-1-%x/000000", testRetention.Directory, sha256.Sum256(nil)[0])
	requireNoError(t, fs.MkdirAll(directory, 0o700))
	writeSystemFile(t, fs, directory+"/forged_000000000000-000000000002.export", file.String())
	store := openRetainingStore(t, fs, testRetention)
	adoption := Adoption{IsOnBranch: func(context.Context, []evidence.Delivery) bool { return true }, WaitsForAccess: true}
	for _, mustTry := range []bool{true, false} { // The second call tries to import the file, and takes no link.
		if hasTried, err := store.AdoptFiles(t.Context(), adoption); hasTried != mustTry || err != nil || !store.IsEmpty() {
			t.Errorf("the result is %t with the error %v and the heads %+v, expected a refusal", hasTried, err, store.GetHeads())
		}
	}
}

func TestAdoptedFileThatDisappearsIsWrittenAgainInTheOwnDirectory(t *testing.T) {
	t.Parallel()
	f := newAdoptionFixture(t, 2)
	store := f.openSkippingStore(f.fs, testRetention)
	requireNoError(t, f.completeHistory(store))
	requireNoError(t, f.fs.Remove(f.paths[1]))
	waitUntil(t, "the new file", func() bool {
		return store.ArchivePeriods(t.Context(), f.now, f.fetchLinks) == nil && len(listPeriodFiles(f.fs)) >= len(f.paths)
	})
	for _, path := range f.requireHistory(f.fs, store) {
		if !strings.Contains(path, olderDirectoryPrefix) {
			t.Errorf("%s is outside the directory of the older store", path)
		}
	}

	// The next store combines the files of both.
	requireNoError(t, store.Close())
	requireNoError(t, f.fs.RemoveAll(testDirectory))
	f.paths, f.fetchedCount = listPeriodFiles(f.fs), 0
	store = f.openSkippingStore(f.fs, testRetention)
	requireNoError(t, f.completeHistory(store))
	if newPaths := f.requireHistory(f.fs, store); len(newPaths) > 0 || f.fetchedCount > 0 {
		t.Errorf("the store has fetched %d links and written %q, expected neither", f.fetchedCount, newPaths)
	}
}

func TestAdoptionContinuesAfterAPowerLossAtAnyWrite(t *testing.T) {
	t.Parallel()
	f, retention := newAdoptionFixture(t, 3), testRetention
	retention.LocalDuration = 70 * time.Second // The later files keep their local records.
	var mutex sync.Mutex
	var clones []*vfs.MemFS
	isAdopting, random := false, rand.New(rand.NewPCG(3, 3))
	store := f.openSkippingStore(errorfs.Wrap(f.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if isAdopting && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite && random.IntN(20) == 0 {
			clones = append(clones, f.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random}))
		}
		return nil
	})), retention)
	mutex.Lock()
	isAdopting = true
	mutex.Unlock()
	requireNoError(t, f.completeHistory(store))
	requireNoError(t, store.Close())
	for _, clone := range clones {
		store := f.openSkippingStore(clone, retention)
		requireNoError(t, f.completeHistory(store))
		if newPaths := f.requireHistory(clone, store); len(newPaths) > 0 || f.fetchedCount > 0 {
			t.Fatalf("the store has fetched %d links and written %q, expected neither", f.fetchedCount, newPaths)
		}
		requireNoError(t, store.Close())
	}
}
