package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// openMovedHistory returns a store of which only the period files have the links.
func openMovedHistory(t *testing.T) (*workload, vfs.FS, *Store) {
	t.Helper()
	load, fs := newWorkload(1), vfs.NewMem()
	store := openRetainingStore(t, fs, testRetention)
	load.commitAndArchive(t, store, 10)
	load.archiveEverything(t, store)
	return load, fs, store
}

// newLossyFetch returns the FetchFunc of peers that have lost the ordinals of spans, and the ordinals that they supply.
func (w *workload) newLossyFetch(spans ...periodfile.Span) (fetch FetchFunc, supplied []uint64) {
	isSupplied, hasCertificate := make([]bool, len(w.model.deliveries)), map[int]bool{}
	for ordinal, link := range slices.Backward(w.model.deliveries) {
		isLost := slices.ContainsFunc(spans, func(span periodfile.Span) bool { return span.Contains(uint64(ordinal)) })
		isSupplied[ordinal] = !isLost && (link.Certificate != nil || hasCertificate[link.Ready.Sender])
		if hasCertificate[link.Ready.Sender] = isSupplied[ordinal]; isSupplied[ordinal] {
			supplied = append(supplied, uint64(ordinal))
		}
	}
	return func(_ context.Context, heights []uint64) (reply []evidence.Delivery, _ error) {
		heights = slices.Clone(heights)
		for ordinal, link := range w.model.deliveries {
			if isSupplied[ordinal] && link.Ready.Height-1 == heights[link.Ready.Sender] {
				reply, heights[link.Ready.Sender] = append(reply, link), link.Ready.Height
			}
		}
		if len(reply) == 0 {
			return nil, ErrNotFound
		}
		return reply, nil
	}, supplied
}

func readMovedLink(store *Store, ordinal uint64) error {
	expected, err := store.archive.readRow(ordinal)
	if err == nil {
		_, _, err = store.archive.readRemovedLink(ordinal, expected)
	}
	return err
}

func findPeriodFile(t *testing.T, store *Store, ordinal uint64) periodfile.File {
	t.Helper()
	file, err := store.archive.periodFiles.FindFile(ordinal)
	requireNoError(t, err)
	return file
}

func TestLinksThatNoPeerHasDoNotBlockTheRestOfAGap(t *testing.T) {
	t.Parallel()
	for name, lost := range map[string]periodfile.Span{"at the start": {End: 3}, "within files": {First: 5, End: 31}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			load, fs, store := openMovedHistory(t)
			for _, path := range listPeriodFiles(fs) {
				requireNoError(t, fs.Remove(path))
			}
			fetch, supplied := load.newLossyFetch(lost)
			for range 3 { // A later pass fills what the bisection has skipped among the links of several senders.
				if err := store.ArchivePeriods(t.Context(), load.now, fetch); !errors.Is(err, errNotSupplied) {
					t.Fatalf("error is %v, expected %v", err, errNotSupplied)
				}
			}
			for _, ordinal := range supplied {
				requireNoError(t, readMovedLink(store, ordinal))
			}
			if store.HasAllLinks() || !store.CanRepairLinks() {
				t.Error("expected a store that lacks links only for want of a peer's copy")
			}
			requireNoError(t, store.ArchivePeriods(t.Context(), load.now, load.fetchLinks))
			requirePeriodFiles(t, fs, load.model)
		})
	}
}

func TestLongGapIsProbedToItsEndBeforeItCountsAsLost(t *testing.T) {
	t.Parallel()
	load, fs := newWorkload(1), vfs.NewMem()
	store := openRetainingStore(t, fs, testRetention)
	for range 3 * maxAttemptCount {
		load.commitRandom(t, store, 1)
		load.archiveEverything(t, store)
	}
	lastOrdinal := uint64(len(load.model.deliveries) - 1)
	fetch, _ := load.newLossyFetch(periodfile.Span{End: findPeriodFile(t, store, lastOrdinal).First})
	requireNoError(t, store.Close())
	for _, path := range listPeriodFiles(fs) {
		requireNoError(t, fs.Remove(path))
	}
	store = openRetainingStore(t, fs, testRetention)
	callCount := 0
	waitUntil(t, "only the peers are missing", func() bool {
		callCount++
		return errors.Is(store.ArchivePeriods(t.Context(), load.now, fetch), errNotSupplied) && store.CanRepairLinks()
	})
	requireNoError(t, readMovedLink(store, lastOrdinal))
	if callCount == 1 {
		t.Error("one call has probed all periods, expected several")
	}
}

func TestFileThatNoPeerHasDoesNotBlockOtherRepairs(t *testing.T) {
	t.Parallel()
	load, fs, store := openMovedHistory(t)
	paths, lastOrdinal := listPeriodFiles(fs), uint64(len(load.model.deliveries)-1)
	lost := findPeriodFile(t, store, 0).Span
	fetch, _ := load.newLossyFetch(lost)
	requireNoError(t, store.Close())
	writeSystemFile(t, fs, paths[0], "damaged")
	writeSystemFile(t, fs, paths[len(paths)-1], "damaged")
	store = openRetainingStore(t, fs, testRetention)
	if readMovedLink(store, 0) == nil || readMovedLink(store, lastOrdinal) == nil {
		t.Fatal("a damaged file is readable")
	}
	if err := store.ArchivePeriods(t.Context(), load.now, fetch); !errors.Is(err, errNotSupplied) {
		t.Fatalf("error is %v, expected %v", err, errNotSupplied)
	}
	requireNoError(t, readMovedLink(store, lastOrdinal))
}

func TestLinkThatNoPeerHasDoesNotBlockTheRestOfADamagedFile(t *testing.T) {
	t.Parallel()
	load, fs, store := openMovedHistory(t)
	damaged := findPeriodFile(t, store, 0)
	middle := damaged.End / 2
	fetch, supplied := load.newLossyFetch(periodfile.Span{First: middle, End: middle + 1})
	requireNoError(t, store.Close())
	writeSystemFile(t, fs, listPeriodFiles(fs)[0], "damaged")
	store = openRetainingStore(t, fs, testRetention)
	if readMovedLink(store, 0) == nil {
		t.Fatal("the damaged file is readable")
	}
	for range 3 {
		if err := store.ArchivePeriods(t.Context(), load.now, fetch); !errors.Is(err, errNotSupplied) || store.HasAllLinks() {
			t.Fatalf("error is %v and HasAllLinks is %t, expected %v and false", err, store.HasAllLinks(), errNotSupplied)
		}
	}
	for _, ordinal := range supplied {
		requireNoError(t, readMovedLink(store, ordinal))
	}
	requireNoError(t, store.ArchivePeriods(t.Context(), load.now, load.fetchLinks))
	requirePeriodFiles(t, fs, load.model)
}

func TestFailedFilesLeaveSpaceForNewOnesAndTakeTurns(t *testing.T) {
	t.Parallel()
	const fileSize, fileCount = 1000, 2 * maxUnreadableCount
	var state retentionState
	postponeFile := func(ordinal uint64) {
		state.postponeUnreadable(ordinal, periodfile.Span{First: ordinal, End: ordinal + fileSize})
	}
	for ordinal := range uint64(fileCount * fileSize) {
		if state.addUnreadable(ordinal, ErrDamaged); ordinal%fileSize == 0 {
			postponeFile(ordinal)
		}
	}
	state.addUnreadable(fileCount*fileSize, ErrDamaged)
	if listed := state.listUnreadable(); listed[0] != fileCount*fileSize {
		t.Errorf("the ordinals are %v, expected the new one first", listed)
	}
	attempted := map[uint64]bool{}
	for range fileCount / maxAttemptCount {
		for _, ordinal := range state.listUnreadable() {
			attempted[ordinal] = true
			postponeFile(ordinal)
		}
	}
	if len(attempted) != fileCount+1 {
		t.Errorf("%d files were attempted, expected %d", len(attempted), fileCount+1)
	}
}

func TestStaleFilesOfABackupDoNotHideTheCorrectOnes(t *testing.T) {
	t.Parallel()
	load, fs := newWorkload(7), vfs.NewMem()
	cloneDirectory := func(source, target string) {
		_, err := vfs.Clone(fs, fs, source, target)
		requireNoError(t, err)
	}
	store := openRetainingStore(t, fs, testRetention)
	load.commitAndArchive(t, store, 3)
	requireNoError(t, store.Close())
	cloneDirectory(testDirectory, "/data-backup")
	restored := &workload{random: rand.New(rand.NewPCG(8, 0)), now: load.now.Add(time.Hour), model: load.model}
	store = openRetainingStore(t, fs, testRetention)
	load.commitAndArchive(t, store, 8)
	requireNoError(t, errors.Join(store.Close(), fs.RemoveAll(testDirectory)))
	cloneDirectory(testRetention.Directory, "/archive-backup")
	cloneDirectory("/data-backup", testDirectory)

	store = openRetainingStore(t, fs, testRetention)
	restored.commitAndArchive(t, store, 12)
	restored.archiveEverything(t, store)
	requireNoError(t, store.Close())
	cloneDirectory(testRetention.Directory, "/archive-backup")
	requireNoError(t, fs.RemoveAll(testRetention.Directory))
	cloneDirectory("/archive-backup", testRetention.Directory)

	store = openRetainingStore(t, fs, testRetention)
	restored.archiveEverything(t, store)
	requireIntact(t, store, restored.model)
	requirePeriodFiles(t, fs, restored.model)
}

func TestRepairKeepsAnIntactFileThatOverlapsTheDamagedOne(t *testing.T) {
	t.Parallel()
	load, fs, store := openMovedHistory(t)
	first := findPeriodFile(t, store, 0)
	second, paths := findPeriodFile(t, store, first.End), listPeriodFiles(fs)
	requireNoError(t, errors.Join(store.Close(), fs.Remove(paths[0])))
	writeSystemFile(t, fs, fs.PathJoin(fs.PathDir(paths[0]), fmt.Sprintf("time_%012d-%012d.export", 0, first.End+1)), "damaged")
	store = openRetainingStore(t, fs, testRetention)
	if readMovedLink(store, 0) == nil {
		t.Fatal("the damaged file is readable")
	}
	requireNoError(t, store.ArchivePeriods(t.Context(), load.now, load.fetchLinks))
	if found := findPeriodFile(t, store, second.End-1); found != second {
		t.Errorf("ordinal %d is in %+v, expected %+v", second.End-1, found, second)
	}
}

func TestRetentionContinuesAfterStampsInTheFuture(t *testing.T) {
	t.Parallel()
	for name, wrongTimeCallCount := range map[string]int{"not copied": 0, "cut": 1, "removed": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			load, fs := newWorkload(1), vfs.NewMem()
			store := openRetainingStore(t, fs, testRetention)
			load.now = startTime.Add(24 * time.Hour)
			load.commitRandom(t, store, 4)
			for index := range wrongTimeCallCount {
				requireNoError(t, store.ArchivePeriods(t.Context(), load.now.Add(time.Duration(index)*time.Minute), failFetch))
			}
			load.now = startTime
			load.commitAndArchive(t, store, 4)
			load.archiveEverything(t, store)
			load.archiveEverything(t, store)
			if names := listTestFiles(t, fs, archivePrefix); len(names) > 0 {
				t.Errorf("local files are %q, expected none", names)
			}
			requirePeriodFiles(t, fs, load.model)
		})
	}
}
