package store

import (
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// collectCrashImages returns what a power loss and a kill leave of memory before each rename, removal and sync of run.
func collectCrashImages(memory *vfs.MemFS, run func(vfs.FS)) (images []*vfs.MemFS) {
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(1, 1))
	kinds := []errorfs.OpKind{errorfs.OpRename, errorfs.OpRemove, errorfs.OpFileSync, errorfs.OpFileSyncData}
	run(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		mutex.Lock()
		defer mutex.Unlock()
		if !slices.Contains(kinds, operation.Kind) {
			return nil
		}
		killed := memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: random})
		// CrashClone restores each name whose removal is unsynced, which a kill does not.
		for _, path := range listPaths(killed, "/", "") {
			if _, err := memory.Stat(path); err == nil {
				continue
			} else if err := killed.Remove(path); err != nil {
				return err
			}
		}
		images = append(images, killed, memory.CrashClone(vfs.CrashCloneCfg{}))
		return nil
	})))
	return images
}

func TestRewriteOfArchiveFilesSurvivesACrashAtEachStep(t *testing.T) {
	t.Parallel()
	confirmed, stripped := buildConfirmedChain(60)
	for index := range 30 {
		stripped[index].Certificate = nil
	}
	peer, memory := openStoreWithLinks(t, vfs.NewMem(), confirmed), copyWithoutReview(t, stripped, testRetention, 4)
	requireNoError(t, openStoreWithLinks(t, memory, nil).Close()) // It syncs the manifest.
	fileCount := len(listPeriodFiles(memory))
	images := collectCrashImages(memory, func(fs vfs.FS) {
		store := openStoreWithLinks(t, fs, nil)
		reviewAllReleases(t, store, peer)
		requireNoError(t, store.Close())
	})
	for index, image := range images {
		t.Logf("image %d of %d", index, len(images))
		store := openStoreWithLinks(t, image, nil)
		requireNoError(t, store.EndCatchUp())
		_, err := readStream(store, StreamOptions{})
		requireNoError(t, err)
		requireNoError(t, store.ArchivePeriods(t.Context(), startTime.Add(2*time.Hour), failFetch))
		reviewAllReleases(t, store, peer)
		requireIntact(t, store, model{deliveries: confirmed})
		if paths := listPeriodFiles(image); len(paths) != fileCount {
			t.Fatalf("files are %q, expected %d", paths, fileCount)
		}
		requireNoError(t, store.Close())
	}
}

func TestRemovalOfASplitCutSurvivesACrashAtEachStep(t *testing.T) {
	t.Parallel()
	load, memory, retention := newWorkload(30), vfs.NewCrashableMem(), testRetention
	retention.LocalDuration = time.Hour
	store := openTestStore(t, memory)
	load.commitRandom(t, store, 24)
	load.now = load.now.Add(2 * time.Hour)
	load.commitRandom(t, store, 2)
	before := store.GetStats().ArchiveBytes
	requireNoError(t, store.Close())
	removeOldLinks := func(fs vfs.FS) {
		store := openRetainingStore(t, fs, retention)
		requireIntact(t, store, load.model)
		requireNoError(t, store.ArchivePeriods(t.Context(), load.now.Add(time.Minute), failFetch))
		requireIntact(t, store, load.model)
		if after := store.GetStats().ArchiveBytes; after == 0 || after > before/2 {
			t.Fatalf("%d of %d bytes are local, expected only the young links", after, before)
		}
		requireNoError(t, store.Close())
	}
	for index, image := range collectCrashImages(memory, removeOldLinks) {
		t.Logf("image %d", index)
		removeOldLinks(image)
	}
}
