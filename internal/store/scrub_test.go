package store

import (
	"errors"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func requireAllLinks(t *testing.T, store *Store, expected bool, situation string) {
	t.Helper()
	if actual := store.HasAllLinks(); actual != expected {
		t.Fatalf("HasAllLinks is %t %s, expected %t", actual, situation, expected)
	}
}

// createMovedHistory returns the file system of a closed store whose links are all in period files.
func createMovedHistory(t *testing.T, load *workload) vfs.FS {
	t.Helper()
	fs := vfs.NewMem()
	store := openRetainingStore(t, fs, testRetention)
	load.commitAndArchive(t, store, 10)
	load.archiveEverything(t, store)
	requireAllLinks(t, store, true, "after the removal")
	requireNoError(t, store.Close())
	return fs
}

func TestScrubFindsDamageWithoutARead(t *testing.T) {
	t.Parallel()
	load := newWorkload(21)
	fs := createHistory(t, load, 30)
	store := openTestStore(t, fs)
	store.ScrubLinks(time.Hour)
	requireAllLinks(t, store, true, "without damage")
	for _, number := range []uint64{0, 3} {
		flipBit(t, fs, formatFileName(archivePrefix, number), 5000)
	}
	// Each call reads one link.
	for range load.model.deliveries {
		store.ScrubLinks(0)
	}
	requireAllLinks(t, store, false, "after a pass over the damage")
	repairUntilIntact(t, store, load.model)
	waitUntil(t, "the store has all links", func() bool {
		store.ScrubLinks(time.Hour)
		_ = store.Repair(load.model.deliveries) // It fails during a rebuild.
		return store.HasAllLinks()
	})
}

// A read with a cached index needs neither the start nor the signature of its file.
func TestScrubRestoresAFileWhoseDamageNoReadMeets(t *testing.T) {
	t.Parallel()
	links, _ := buildConfirmedChain(10)
	for _, offset := range []int{0, 100, -1} {
		fs, now := vfs.NewMem(), startTime.Add(time.Hour)
		store := openRetainingStore(t, fs, testRetention)
		requireNoError(t, store.Commit([]Write{{Deliveries: links}}))
		requireNoError(t, store.ArchivePeriods(t.Context(), now, failFetch))
		editFile(t, fs, listPeriodFiles(fs)[0], func(data []byte) []byte {
			data[(len(data)+offset)%len(data)] ^= 1
			return data
		})
		requireDeliveries(t, store, model{deliveries: links})
		for range 60 {
			requireNoError(t, store.ArchivePeriods(t.Context(), now, failFetch))
		}
		requirePeriodFiles(t, fs, model{deliveries: links})
	}
}

func TestStoreLacksLinksUntilItsFilesAreRestored(t *testing.T) {
	t.Parallel()
	load := newWorkload(22)
	fs := createMovedHistory(t, load)
	paths := listPeriodFiles(fs)
	requireNoError(t, fs.Remove(paths[len(paths)-1]))
	store := openRetainingStore(t, fs, testRetention)
	requireAllLinks(t, store, false, "before the first listing")
	if store.ArchivePeriods(t.Context(), load.now, failFetch) == nil {
		t.Error("ArchivePeriods succeeds, expected an error about the file of the last group")
	}
	requireAllLinks(t, store, false, "without a peer")
	requireNoError(t, store.ArchivePeriods(t.Context(), load.now, load.fetchLinks))
	requireAllLinks(t, store, true, "after the fetch")

	requireNoError(t, fs.Rename("/mount", "/unmounted"))
	requireErrorText(t, store.ArchivePeriods(t.Context(), load.now, load.fetchLinks), "mount or restore it")
	requireAllLinks(t, store, false, "without the mount")
	requireNoError(t, errors.Join(fs.Rename("/unmounted", "/mount"), store.ArchivePeriods(t.Context(), load.now, failFetch)))
	requireAllLinks(t, store, true, "after the mount")

	requireNoError(t, store.Close())
	store = openTestStore(t, fs)
	requireErrorText(t, store.ArchivePeriods(t.Context(), load.now, failFetch), "archive_dir is not set")
	requireAllLinks(t, store, false, "without a Retention")
}

func TestStalledArchiveDirectoryBlocksNeitherReadsNorClose(t *testing.T) {
	t.Parallel()
	load := newWorkload(23)
	var isStalled atomic.Bool
	resumed := make(chan struct{})
	resume := sync.OnceFunc(func() { close(resumed) })
	defer resume()
	fs := errorfs.Wrap(createMovedHistory(t, load), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isStalled.Load() && strings.HasPrefix(operation.Path, testRetention.Directory) {
			<-resumed
		}
		return nil
	}))
	store := openRetainingStore(t, fs, testRetention)
	requireNoError(t, store.ArchivePeriods(t.Context(), load.now, failFetch))
	isStalled.Store(true)
	var isDone atomic.Bool
	var readError, archiveError, recoveryError error
	go func() {
		defer isDone.Store(true)
		_, readError = store.GetRecord(0, 1)
		archiveError = store.ArchivePeriods(t.Context(), load.now, failFetch)
		store.openedState = nil
		_, recoveryError = store.Recover() // It waits for all reads, as Close does.
	}()
	waitUntil(t, "all calls have returned", isDone.Load)
	requireErrorText(t, readError, "has not answered")
	requireErrorText(t, archiveError, "has not answered")
	requireNoError(t, recoveryError)
	requireAllLinks(t, store, false, "during the stall")

	resume()
	waitUntil(t, "the store has all links", func() bool {
		return store.ArchivePeriods(t.Context(), load.now, failFetch) == nil && store.HasAllLinks()
	})
	requireNoError(t, checkReads(t, store, load.model))
}
