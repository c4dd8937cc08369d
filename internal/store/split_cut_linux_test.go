package store

import (
	"errors"
	"os"
	"path/filepath"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// The history has one segment and no cut, as that of an earlier release. The young links share records with old ones.
func TestRetentionFreesTheOldBlocksOfASegment(t *testing.T) {
	t.Parallel()
	checkOldBlocksAreFreed(t, maxSharedCount/2+200) // Each link has two certificates.
}

// The young links refer to the digest of the opening entry, at the start of the segment.
func TestRetentionFreesTheOldBlocksAfterASharedRecord(t *testing.T) {
	t.Parallel()
	checkOldBlocksAreFreed(t, maxSharedCount/4)
}

func checkOldBlocksAreFreed(t *testing.T, oldCount int) {
	t.Helper()
	const youngCount = 50
	heads, now := make([]evidence.Head, testGroup.GetMemberCount()), startTime
	links := testGroup.Deliver(heads, now, testGroup.SignOpening(0, 1, heads[0]))
	for len(links) < oldCount+youngCount {
		if len(links) == oldCount {
			now = now.Add(2 * time.Hour)
		}
		links = append(links, testGroup.Deliver(heads, now, testGroup.SignBatch(0, heads[0], now, evidence.Content{}))...)
	}
	options := newTestOptions(nil)
	options.Directory = t.TempDir()
	options.Retention = Retention{Directory: t.TempDir(), Period: time.Minute, LocalDuration: time.Hour}
	requireNoError(t, periodfile.MarkRoot(disk.OS, options.Retention.Directory))
	reopenStore := func() *Store {
		store, err := openStore(options, defaultTuning)
		requireNoError(t, err)
		t.Cleanup(func() { store.Close() })
		return store
	}
	store := reopenStore()
	requireNoError(t, store.Commit([]Write{{Deliveries: links}}))
	before := store.GetStats().ArchiveBytes
	requireNoError(t, store.ArchivePeriods(t.Context(), now.Add(2*time.Minute), failFetch))
	requireNoError(t, store.Close())
	path := filepath.Join(options.Directory, formatFileName(archivePrefix, 0))
	info, err := os.Stat(path)
	requireNoError(t, err)
	if size := info.Sys().(*syscall.Stat_t).Blocks * 512; size > before/4 {
		t.Errorf("the segment takes %d of %d bytes, expected the young links and a few others", size, before)
	}

	requireNoError(t, os.Remove(filepath.Join(options.Directory, formatFileName(rowsPrefix, 0))))
	store = reopenStore()
	waitUntil(t, "the index is rebuilt", func() bool { return !store.GetStats().IsIndexDamaged })
	requireNoError(t, store.ArchivePeriods(t.Context(), now.Add(2*time.Minute), failFetch)) // A new process frees the blocks again.
	stored, err := store.ReadDeliveries(make([]uint64, len(heads)), 1<<30)
	requireNoError(t, errors.Join(err, compareDeliveries(stored, links)))
	if localStart := store.archive.localStart.Load(); localStart != uint64(oldCount) {
		t.Errorf("the first local link is %d, expected %d", localStart, oldCount)
	}
	requireNoError(t, store.ArchivePeriods(t.Context(), now.Add(2*time.Hour), failFetch))
	if _, err := os.Stat(path); !errors.Is(err, os.ErrNotExist) {
		t.Errorf("the error of %s is %v once all links are old, expected that it is removed", path, err)
	}
}

func TestRetentionFreesAFullDiskOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	load, memory, retention := newWorkload(28), vfs.NewCrashableMem(), testRetention
	fs := fillDisk(memory, &isFull)
	requireNoError(t, disk.CreateDirectory(disktest.Adapt(fs), retention.Directory))
	for range 2 {
		store := openTestStore(t, fs)
		load.model = recoverModel(t, store, load.model)
		load.commitRandom(t, store, 30)
		requireNoError(t, store.Close())
	}
	store := openTestStore(t, fs)
	load.model, load.now = recoverModel(t, store, load.model), load.now.Add(2*time.Hour)
	load.commitRandom(t, store, 4)
	requireNoError(t, store.Close())
	isFull.Store(true)
	retention.LocalDuration = time.Hour
	store = openRetainingStore(t, fs, retention)
	for range 4 {
		if _, err := store.Recover(); err == nil {
			break
		}
		requireNoError(t, store.ArchivePeriods(t.Context(), load.now.Add(time.Minute), failFetch))
		requireIntact(t, store, load.model)
	}
	requireNoError(t, store.GetStats().WriteError)
	if !store.archive.hasRemovedLinks() || store.GetStats().ArchiveBytes == 0 {
		t.Errorf("%d bytes are local, expected that only the old links have left", store.GetStats().ArchiveBytes)
	}
	requireIntact(t, openRetainingStore(t, memory.CrashClone(vfs.CrashCloneCfg{}), retention), load.model)
}

// Without a sync mark, as after an upgrade or a power loss, reads omit the last log frame until a recovery succeeds.
func TestRetentionFreesAFullDiskWhoseLastLogFrameMayBeUnsynced(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	load, memory, retention := newWorkload(29), vfs.NewCrashableMem(), testRetention
	requireNoError(t, disk.CreateDirectory(disktest.Adapt(memory), retention.Directory))
	store := openTestStore(t, memory)
	load.commitRandom(t, store, 40)
	load.now = load.now.Add(2 * time.Hour)
	load.commitRandom(t, store, 4)
	requireNoError(t, store.Close())
	store = openTestStore(t, memory)
	load.model = recoverModel(t, store, load.model)
	load.commitWrites(t, store, load.generateCommit(false))
	served := load.model
	load.commitWrites(t, store, load.generateCommit(false))
	waitUntil(t, "the background writes end", store.writer.Load().log.IsSpareReady)
	image := killProcess(memory, load)
	requireNoError(t, image.Remove(store.directory.getPath(formatFileName(syncMarkPrefix, 0))))

	isFull.Store(true)
	retention.LocalDuration = time.Hour
	store = openRetainingStore(t, fillDisk(image, &isFull), retention)
	if !store.archive.lacksLastFrame {
		t.Fatal("lacksLastFrame is false, expected a last log frame with links")
	}
	for range 4 {
		if _, err := store.Recover(); err == nil {
			break
		}
		requireNoError(t, store.ArchivePeriods(t.Context(), load.now.Add(time.Minute), failFetch))
		requireIntact(t, store, served)
	}
	requireNoError(t, store.GetStats().WriteError)
	requireIntact(t, store, load.model)
	requireIntact(t, openRetainingStore(t, image.CrashClone(vfs.CrashCloneCfg{}), retention), load.model)
}
