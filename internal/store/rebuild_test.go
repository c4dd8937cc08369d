package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func truncateFiles(t *testing.T, fs vfs.FS, names ...string) {
	t.Helper()
	for _, name := range names {
		writeTestFile(t, fs, name, nil)
	}
}

func waitForRebuild(t *testing.T, store *Store) {
	t.Helper()
	waitUntil(t, "the index is rebuilt", func() bool { return !store.GetStats().IsIndexDamaged })
}

// checkUnorderedReads is checkReads for the reads whose results do not depend on the order among senders.
func checkUnorderedReads(t *testing.T, store *Store, m model) {
	t.Helper()
	check := func(description string, readErr, difference error) {
		t.Helper()
		if !errors.Is(readErr, ErrDamaged) && (readErr != nil || difference != nil) {
			t.Fatalf("%s: error %v, difference %v", description, readErr, difference)
		}
	}
	for sender := range testGroup.Members {
		checkSenderReads(store, m, sender, check)
		for index, filter := range listTestFilters() {
			filter.Sender = &sender
			records, err := queryAllPages(store, filter, 1000)
			check(fmt.Sprintf("query of sender %d with filter %d", sender, index), err, compareRecords(records, m.listRecords(filter)))
		}
	}
}

// requireCursors requires that the cursor of each of records, which are the store's last ones, resumes right after it.
func requireCursors(t *testing.T, store *Store, records []StoredRecord) {
	t.Helper()
	for index, record := range records {
		page, err := store.Query(t.Context(), Query{Limit: 1, PageToken: record.Cursor.String()})
		requireNoError(t, err)
		expected := records[index+1 : min(index+2, len(records))]
		if !slices.EqualFunc(page.Records, expected, func(first, second StoredRecord) bool { return first.Digest == second.Digest }) {
			t.Fatalf("cursor %d does not resume with the next record", index)
		}
	}
}

func readAllRecords(t *testing.T, store *Store) []StoredRecord {
	t.Helper()
	records, err := readStream(store, StreamOptions{})
	requireNoError(t, err)
	return records
}

func TestIndexRestoresTheOrderOfLostLinks(t *testing.T) {
	t.Parallel()
	load := newWorkload(1)
	fs := createHistory(t, load, 25)
	store := openTestStore(t, fs)
	original := readAllRecords(t, store)
	requireNoError(t, store.Close())
	truncateFiles(t, fs, append(listTestFiles(t, fs, rowsPrefix), listTestFiles(t, fs, archivePrefix)[1:4]...)...)
	store = openTestStore(t, fs)
	repairUntilIntact(t, store, load.model)
	requireCursors(t, store, original)
}

// TestInterruptedRebuildServesNoGuess loses the rows and some records. With an odd seed, the runs do not list all of those links.
func TestInterruptedRebuildServesNoGuess(t *testing.T) {
	for seed := range uint64(2 * *crashSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			load := newWorkload(seed)
			fs := createHistory(t, load, 25)
			truncateFiles(t, fs, append(listTestFiles(t, fs, rowsPrefix), listTestFiles(t, fs, archivePrefix)[1:4]...)...)
			if seed%2 == 1 {
				flipBit(t, fs, listTestFiles(t, fs, runPrefix)[0], 20)
			}
			var isFailing atomic.Bool
			isFailing.Store(true)
			for range 3 {
				store := openTestStore(t, failWrites(fs, runPrefix, syscall.ENOSPC, &isFailing, errorfs.OpCreate))
				waitUntil(t, "the rebuild has written rows", func() bool {
					_, err := store.archive.readRow(0)
					return err == nil
				})
				checkUnorderedReads(t, store, load.model)
				fs = fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(seed, 1))})
				store.Close()
			}
			store := openTestStore(t, fs)
			checkUnorderedReads(t, store, load.model)
			repairUntilIntact(t, store, adoptDeliveryOrder(t, store, load.model))
		})
	}
}

func TestCursorsAfterAGuessedOrderSurviveRebuilds(t *testing.T) {
	t.Parallel()
	load := newWorkload(2)
	fs := createHistory(t, load, 25)
	truncateFiles(t, fs, listTestFiles(t, fs, rowsPrefix, archivePrefix, runPrefix)...)
	store := openTestStore(t, fs)
	load.model = adoptDeliveryOrder(t, store, load.model)
	repairUntilIntact(t, store, load.model)
	live, err := store.NewStream(StreamOptions{FromNow: true})
	requireNoError(t, err)
	load.commitRandom(t, store, 5)
	records := readAllRecords(t, store)

	store.requestRebuild()
	waitForRebuild(t, store)
	requireCursors(t, store, records)
	_, err = drainStream(live)
	requireNoError(t, err)
}

// createArchivedHistory returns the file system of a closed store whose links are all removed, and its records.
func createArchivedHistory(t *testing.T, load *workload) (*vfs.MemFS, []StoredRecord) {
	t.Helper()
	fs := vfs.NewMem()
	store := openRetainingStore(t, fs, testRetention)
	load.commitAndArchive(t, store, 6)
	load.archiveEverything(t, store)
	records := readAllRecords(t, store)
	requireNoError(t, store.Close())
	return fs, records
}

func TestRebuildWaitsForTheArchiveDirectory(t *testing.T) {
	t.Parallel()
	load := newWorkload(3)
	fs, original := createArchivedHistory(t, load)
	truncateFiles(t, fs, listTestFiles(t, fs, rowsPrefix, runPrefix)...)
	requireNoError(t, fs.Rename("/mount", "/unmounted"))
	store := openRetainingStore(t, fs, testRetention)
	if err := store.writer.Load().rebuildIndex(t.Context()); err == nil {
		t.Fatal("the rebuild has succeeded without the archive directory")
	}
	checkUnorderedReads(t, store, load.model)

	requireNoError(t, fs.Rename("/unmounted", "/mount"))
	waitForRebuild(t, store)
	requireNoError(t, checkReads(t, store, load.model))
	requireCursors(t, store, original)
}

func TestLostRowIsRefusedAlthoughItsFileHasReturned(t *testing.T) {
	t.Parallel()
	load := newWorkload(4)
	fs, original := createArchivedHistory(t, load)
	path := listPeriodFiles(fs)[0]
	truncateFiles(t, fs, listTestFiles(t, fs, rowsPrefix)...)
	requireNoError(t, fs.Rename(path, "/moved"))
	store := openRetainingStore(t, fs, testRetention)
	waitForRebuild(t, store)
	requireNoError(t, fs.Rename("/moved", path))
	waitUntil(t, "all reads succeed", func() bool { return checkReads(t, store, load.model) == nil })
	requireCursors(t, store, original)
}

// TestRebuildIgnoresFilesOfAnotherOrder has the files of a store that delivered the same links in another order.
func TestRebuildIgnoresFilesOfAnotherOrder(t *testing.T) {
	for _, losesRuns := range []bool{false, true} {
		t.Run(fmt.Sprint("losesRuns=", losesRuns), func(t *testing.T) {
			t.Parallel()
			load, fs := newWorkload(5), vfs.NewMem()
			requireNoError(t, openRetainingStore(t, fs, testRetention).Close())
			_, err := vfs.Clone(fs, fs, testDirectory, "/empty")
			requireNoError(t, err)
			store := openRetainingStore(t, fs, testRetention)
			load.commitRandom(t, store, 12)
			load.archiveEverything(t, store)
			requireNoError(t, errors.Join(store.Close(), fs.Rename(testDirectory, "/newer"), fs.Rename("/empty", testDirectory)))

			bySender := slices.Clone(load.model.deliveries)
			slices.SortStableFunc(bySender, func(first, second evidence.Delivery) int { return first.Ready.Sender - second.Ready.Sender })
			store = openRetainingStore(t, fs, testRetention)
			requireNoError(t, store.Commit([]Write{{Deliveries: bySender}}))
			load.archiveEverything(t, store)
			requireNoError(t, errors.Join(store.Close(), fs.RemoveAll(testDirectory), fs.Rename("/newer", testDirectory)))

			for ordinal := 10; ordinal < len(bySender); ordinal += 10 {
				flipBit(t, fs, formatFileName(rowsPrefix, 0), int64(ordinal*rowSize+30))
			}
			if losesRuns {
				truncateFiles(t, fs, listTestFiles(t, fs, runPrefix)...)
			}
			store = openRetainingStore(t, fs, testRetention)
			reordered := adoptDeliveryOrder(t, store, load.model)
			if !losesRuns {
				requireNoError(t, compareDeliveries(reordered.deliveries, load.model.deliveries))
			}
			waitUntil(t, "all reads succeed", func() bool {
				_ = store.ArchivePeriods(t.Context(), load.now, load.fetchLinks) // It fails during a rebuild.
				return checkReads(t, store, reordered) == nil
			})
		})
	}
}

// blockingFS blocks the first operation that matches once isArmed is true, until release.
type blockingFS struct {
	vfs.FS
	isArmed, isBlocked atomic.Bool
	released           chan struct{}
	release            func()
}

func newBlockingFS(fs vfs.FS, kind errorfs.OpKind, prefix string) *blockingFS {
	blocking := &blockingFS{released: make(chan struct{})}
	blocking.release = sync.OnceFunc(func() { close(blocking.released) })
	blocking.FS = errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == kind && strings.Contains(operation.Path, prefix) && blocking.isArmed.Swap(false) {
			blocking.isBlocked.Store(true)
			<-blocking.released
		}
		return nil
	}))
	return blocking
}

// finishMerges rebuilds the index and closes store. No merge is due at its next start, so only reads and rebuilds use the runs.
func finishMerges(t *testing.T, store *Store) {
	t.Helper()
	store.requestRebuild()
	waitForRebuild(t, store)
	requireNoError(t, store.Close())
}

func TestRequestDuringARebuildCausesAnother(t *testing.T) {
	t.Parallel()
	load := newWorkload(6)
	fs, _ := createArchivedHistory(t, load)
	finishMerges(t, openRetainingStore(t, fs, testRetention))
	requireNoError(t, fs.Remove(listPeriodFiles(fs)[0]))
	blocking := newBlockingFS(fs, errorfs.OpRemove, runPrefix)
	store := openRetainingStore(t, blocking, testRetention)
	defer blocking.release()
	blocking.isArmed.Store(true)
	store.requestRebuild()
	waitUntil(t, "the rebuild has passed the missing file", func() bool {
		return blocking.isBlocked.Load() && store.GetStats().RetentionError != nil
	})
	requireNoError(t, store.ArchivePeriods(t.Context(), load.now, load.fetchLinks))
	blocking.release()
	waitUntil(t, "every link is indexed", func() bool {
		isRebuilding := store.GetStats().IsIndexDamaged
		_, hasUnindexed := store.archive.getRuns()
		return !isRebuilding && !hasUnindexed
	})
}

// findOwnID returns an id of testSelf in m.
func findOwnID(m model) string {
	records := m.listRecords(Filter{Sender: new(testSelf)})
	return records[slices.IndexFunc(records, func(record evidence.Record) bool { return record.ID != "" })].ID
}

func TestIDLookupAcrossARebuildMissesNoID(t *testing.T) {
	t.Parallel()
	load := newWorkload(7)
	fs := createHistory(t, load, 25)
	finishMerges(t, openTestStore(t, fs))
	for _, name := range listTestFiles(t, fs, archivePrefix) {
		writeTestFile(t, fs, name, make([]byte, len(readTestFile(t, fs, name))))
	}
	blocking := newBlockingFS(fs, errorfs.OpFileReadAt, runPrefix)
	store := openTestStore(t, blocking)
	defer blocking.release()
	ids := []string{findOwnID(load.model)}
	for index := range 1000 {
		ids = append(ids, fmt.Sprint("absent-", index))
	}
	blocking.isArmed.Store(true)
	result := make(chan error, 1)
	go func() { result <- store.FindOwnIDs(t.Context(), ids, func(*evidence.Record) {}) }()
	waitUntil(t, "the lookup reads an old run", blocking.isBlocked.Load)
	store.requestRebuild()
	waitUntil(t, "the new runs are visible", func() bool {
		_, hasUnindexed := store.archive.getRuns()
		return hasUnindexed
	})
	blocking.release()
	if err := <-result; !errors.Is(err, ErrDamaged) {
		t.Errorf("error is %v, expected ErrDamaged for an id whose record is damaged", err)
	}
}

func TestOldIDIsUnknownWhileItsFileIsUnreadable(t *testing.T) {
	t.Parallel()
	load := newWorkload(8)
	fs, _ := createArchivedHistory(t, load)
	id := findOwnID(load.model)
	requireNoError(t, fs.Rename("/mount", "/unmounted"))
	store := openRetainingStore(t, fs, testRetention)
	opening := testGroup.SignOpening(0, 1000, load.model.computeHeads()[0])
	load.commitWrites(t, store, []Write{{Deliveries: testGroup.Deliver(load.model.computeHeads(), load.now.Add(48*time.Hour), opening)}})
	if _, err := findByID(store, testSelf, id); !errors.Is(err, ErrDamaged) {
		t.Errorf("error is %v, expected ErrDamaged", err)
	}
}

func TestRepairedOpeningIsNotReportedAsDamaged(t *testing.T) {
	t.Parallel()
	load := newWorkload(9)
	fs := createHistory(t, load, 10)
	truncateFiles(t, fs, listTestFiles(t, fs, rowsPrefix, archivePrefix)...)
	store := openTestStore(t, fs)
	waitForRebuild(t, store)
	last := len(load.model.deliveries) - 1
	for load.model.deliveries[last].Ready.Sender == testSelf {
		last--
	}
	// One link stays damaged, so that no rebuild indexes the others.
	requireNoError(t, store.Repair(slices.Delete(slices.Clone(load.model.deliveries), last, last+1)))
	if _, err := findByID(store, testSelf, "absent"); !errors.Is(err, ErrNotFound) {
		t.Errorf("error is %v, expected ErrNotFound", err)
	}
	records, err := queryAllPages(store, Filter{Sender: new(testSelf)}, 1000)
	requireNoError(t, errors.Join(err, compareRecords(records, load.model.listRecords(Filter{Sender: new(testSelf)}))))
}
