package store

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
)

// fillDisk refuses new space in the data directory while isFull. The removal of a segment ends that.
func fillDisk(fs vfs.FS, isFull *atomic.Bool) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		name, isLocal := strings.CutPrefix(operation.Path, testDirectory+"/")
		return injectFullDisk(operation.Kind, name, isLocal, isFull)
	}))
}

func injectFullDisk(kind errorfs.OpKind, name string, isLocal bool, isFull *atomic.Bool) error {
	switch {
	case !isLocal || !isFull.Load() || strings.HasPrefix(name, manifestPrefix):
	case kind == errorfs.OpRemove && strings.HasPrefix(name, archivePrefix):
		isFull.Store(false)
	case kind == errorfs.OpCreate || kind == errorfs.OpFileWrite || kind == errorfs.OpFileWriteAt:
		return syscall.ENOSPC
	}
	return nil
}

func TestRetentionFreesAFullDisk(t *testing.T) {
	for name, retention := range map[string]Retention{"mounted again": testRetention, "set afterwards": {}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var isFull atomic.Bool
			load, memory := newWorkload(25), vfs.NewCrashableMem()
			fs := fillDisk(memory, &isFull)
			requireNoError(t, disk.CreateDirectory(disktest.Adapt(fs), "/mount"))
			store := openRetainingStore(t, fs, retention)
			for range 10 {
				load.commitRandom(t, store, 4)
				// Only links of a checkpoint can leave, and the commits would outrun the first one.
				waitUntil(t, "the background writes end", store.writer.Load().log.IsSpareReady)
				_ = store.ArchivePeriods(t.Context(), load.now, failFetch) // It fails without the mount.
			}
			isFull.Store(true)
			if err := store.Commit(load.generateCommit(false)); !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("error is %v, expected ENOSPC", err)
			}
			requireNoError(t, disk.CreateDirectory(disktest.Adapt(fs), testRetention.Directory))
			if retention.Directory == "" {
				_ = store.Close() // Its checkpoint fails.
				store = openRetainingStore(t, fs, testRetention)
			}
			for range 3 {
				if _, err := store.Recover(); err == nil {
					break
				}
				requireNoError(t, store.ArchivePeriods(t.Context(), load.now.Add(time.Minute), failFetch))
				requireIntact(t, store, load.model)
			}
			requireNoError(t, store.GetStats().WriteError)
			load.model = recoverModel(t, store, load.model)
			requireIntact(t, openRetainingStore(t, memory.CrashClone(vfs.CrashCloneCfg{}), testRetention), load.model)
			load.commitAndArchive(t, store, 2)
			load.archiveEverything(t, store)
			requirePeriodFiles(t, fs, load.model)
		})
	}
}

func TestCanceledCopyIsNoFailureOfTheDirectory(t *testing.T) {
	t.Parallel()
	load, store := newWorkload(26), openRetainingStore(t, vfs.NewMem(), testRetention)
	load.commitRandom(t, store, 5)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	if err := store.ArchivePeriods(ctx, load.now.Add(time.Minute), failFetch); err == nil {
		t.Fatal("ArchivePeriods succeeds, expected that the cancellation ends it")
	}
	requireNoError(t, store.GetStats().RetentionError)
}

// checkLateRetention sets a Retention on a history of which only the last links are young.
// It returns an error unless just the old ones leave.
func checkLateRetention(t *testing.T, minCutSize int64) error {
	t.Helper()
	load, fs, tuned := newWorkload(27), vfs.NewMem(), smallTuning
	tuned.minCutSize = minCutSize
	store, err := openStore(newTestOptions(fs), tuned)
	requireNoError(t, err)
	load.commitAndArchive(t, store, 10)
	load.now = load.now.Add(2 * time.Hour)
	load.commitRandom(t, store, 2)
	before := store.GetStats().ArchiveBytes
	requireNoError(t, store.Close())

	retention := testRetention
	retention.LocalDuration = time.Hour
	store = openRetainingStore(t, fs, retention)
	load.archiveEverything(t, store)
	requireIntact(t, store, load.model)
	if after := store.GetStats().ArchiveBytes; after == 0 || after > before/2 {
		return fmt.Errorf("%d of %d bytes are local, expected only the young links and a few others", after, before)
	}
	return nil
}

func TestRetentionThatIsSetLaterRemovesTheOldLinks(t *testing.T) {
	t.Parallel()
	requireNoError(t, checkLateRetention(t, 20_000))
	if defaultTuning.minCutSize <= 0 {
		t.Error("minCutSize is 0 by default, expected cuts without a Retention")
	}
}

// Earlier releases made no cuts without a Retention.
func TestRetentionRemovesTheOldLinksOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	requireNoError(t, checkLateRetention(t, 0))
}

func TestRetentionFreesADiskThatTheOlderStoreHasFilled(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	h, memory := newSkippedHistory(1), vfs.NewMem()
	requireNoError(t, disk.CreateDirectory(disktest.Adapt(memory), testRetention.Directory))
	store := openRetainingStore(t, errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isLocal, name := strings.HasPrefix(operation.Path, testDirectory+"/"+olderDirectoryPrefix), memory.PathBase(operation.Path)
		return injectFullDisk(operation.Kind, name, isLocal, &isFull)
	})), testRetention)
	h.startStore(t, store)
	h.fetchEverything(t, store)
	older := store.older.Load()
	isFull.Store(true)
	if err := older.Commit([]Write{{IsSnapshot: true}}); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("error is %v, expected ENOSPC", err)
	}
	waitUntil(t, "retention has freed the disk", func() bool {
		_ = store.ArchivePeriods(t.Context(), h.now.Add(time.Minute), failFetch) // A recovery can succeed, and its next write fail.
		return !isFull.Load() && older.getWriteError() == nil
	})
	h.fetchEverything(t, store)
	h.requireAllReads(t, store)
}

func TestRetentionOnAFullDiskCopiesReviewedCertificates(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	confirmed, unconfirmed := buildConfirmedChain(100)
	fs, peer := fillDisk(vfs.NewMem(), &isFull), openStoreWithLinks(t, vfs.NewMem(), confirmed)
	requireNoError(t, disk.CreateDirectory(disktest.Adapt(fs), testRetention.Directory))
	requireNoError(t, openStoreWithLinks(t, fs, unconfirmed[:98]).Close())
	filled := openStoreWithLinks(t, fs, unconfirmed[98:])
	isFull.Store(true)
	_ = filled.Close() // Its checkpoint fails.
	retention := testRetention
	retention.WaitsForReview = true
	store := openRetainingStore(t, fs, retention)
	for range 3 {
		if _, err := store.Recover(); err == nil {
			break
		}
		reviewAllReleases(t, store, peer)
		requireNoError(t, store.ArchivePeriods(t.Context(), startTime.Add(time.Hour), failFetch))
	}
	requireNoError(t, store.GetStats().WriteError)
	reviewAllReleases(t, store, peer)
	requireIntact(t, store, model{deliveries: confirmed})
}

// Each pass of ArchivePeriods starts with a writer that has not failed, and a recovery replaces it before the pass ends.
func TestRetentionFreesAFullDiskIfARecoveryInterruptsEachPass(t *testing.T) {
	t.Parallel()
	var store *Store
	var isFull, isCommitting atomic.Bool
	_, links := buildConfirmedChain(100)
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isWrite := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt
		switch {
		case !isFull.Load():
		case isWrite && isCommitting.Load():
			return syscall.ENOSPC
		case operation.Kind == errorfs.OpRemove && strings.HasPrefix(operation.Path, testDirectory+"/"+archivePrefix):
			isFull.Store(false)
		case operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, ".export") && store.getWriteError() == nil:
			isCommitting.Store(true)
			commitError := store.Commit([]Write{{IsSnapshot: true}})
			isCommitting.Store(false)
			if _, err := store.Recover(); err != nil || !errors.Is(commitError, syscall.ENOSPC) {
				t.Errorf("errors of Commit and Recover are %v and %v, expected ENOSPC and nil", commitError, err)
			}
		}
		return nil
	}))
	retention := testRetention
	retention.LocalDuration = time.Hour
	requireNoError(t, disk.CreateDirectory(disktest.Adapt(fs), retention.Directory))
	store = openRetainingStore(t, fs, retention)
	requireNoError(t, store.Commit([]Write{{Deliveries: links}}))
	requireNoError(t, store.ArchivePeriods(t.Context(), startTime.Add(time.Minute), failFetch))
	isFull.Store(true)
	if err := store.ArchivePeriods(t.Context(), startTime.Add(2*time.Hour), failFetch); err != nil || isFull.Load() {
		t.Fatalf("error is %v and isFull is %t, expected nil and the removal of a segment", err, isFull.Load())
	}
	_, err := store.Recover()
	requireNoError(t, errors.Join(err, store.GetStats().RetentionError))
	requireIntact(t, store, model{deliveries: links})
}

// A recovery interrupts the search for the offset of a split. No further link becomes old.
func TestInterruptedSearchForASplitIsRepeated(t *testing.T) {
	t.Parallel()
	_, links := buildConfirmedChain(100)
	retention := testRetention
	retention.LocalDuration = time.Hour
	store := openRetainingStore(t, vfs.NewMem(), retention)
	requireNoError(t, store.Commit([]Write{{Deliveries: links}}))
	requireNoError(t, store.ArchivePeriods(t.Context(), startTime.Add(time.Minute), failFetch))
	const oldCount = 50
	now := links[oldCount-1].Stamp.Latest.Add(time.Hour)
	interrupted := &archiver{store: store, writer: store.writer.Load()}
	_, err := store.Recover()
	requireNoError(t, err)
	// The archiver has counted the old links before the recovery.
	store.retention.splitSearch.oldCount, interrupted.writer.archive.progress.copiedCount = oldCount, oldCount
	if isSplit, _ := interrupted.splitFirstCut(t.Context(), now, false); isSplit {
		t.Fatal("the cut is split with the writer from before the recovery")
	}
	requireNoError(t, store.ArchivePeriods(t.Context(), now, failFetch))
	if count := store.archive.localStart.Load(); count != oldCount {
		t.Errorf("%d links are removed, expected %d", count, oldCount)
	}
}
