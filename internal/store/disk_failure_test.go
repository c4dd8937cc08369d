package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// lossyFS fails one sync as Linux does: reads still return the dirty data, but no later sync writes it.
type lossyFS struct {
	*vfs.MemFS
	mutex sync.Mutex
	// remainingCount counts down the syncs of files. The one that reaches 0 fails.
	remainingCount int
	files          map[string]*diskContent
}

type diskContent struct {
	durable []byte
	dirty   []dirtyRange
}

type dirtyRange struct {
	offset int64
	data   []byte
}

type lossyFile struct {
	vfs.File
	fs      *lossyFS
	content *diskContent
	size    int64
}

func (fs *lossyFS) wrapFile(name string, file vfs.File, isNew bool) vfs.File {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	if name = fs.PathBase(name); isNew || fs.files[name] == nil {
		fs.files[name] = &diskContent{}
	}
	return &lossyFile{File: file, fs: fs, content: fs.files[name]}
}

func (fs *lossyFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := fs.MemFS.Create(name, category)
	return fs.wrapFile(name, file, true), err
}

func (fs *lossyFS) OpenReadWrite(name string, category vfs.DiskWriteCategory, _ ...vfs.OpenOption) (vfs.File, error) {
	file, err := fs.MemFS.OpenReadWrite(name, category)
	return fs.wrapFile(name, file, false), err
}

func (f *lossyFile) Write(data []byte) (int, error) {
	f.size += int64(len(data))
	return f.WriteAt(data, f.size-int64(len(data)))
}

func (f *lossyFile) WriteAt(data []byte, offset int64) (int, error) {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	f.content.dirty = append(f.content.dirty, dirtyRange{offset: offset, data: slices.Clone(data)})
	return f.File.WriteAt(data, offset)
}

func (f *lossyFile) SyncData() error {
	f.fs.mutex.Lock()
	defer f.fs.mutex.Unlock()
	dirty := f.content.dirty
	f.content.dirty = nil
	if f.fs.remainingCount--; f.fs.remainingCount == 0 {
		return syscall.EIO
	}
	for _, written := range dirty {
		missingCount := max(0, int(written.offset)+len(written.data)-len(f.content.durable))
		f.content.durable = append(f.content.durable, make([]byte, missingCount)...)
		copy(f.content.durable[written.offset:], written.data)
	}
	return nil
}

func (fs *lossyFS) scheduleFailure(syncCount int) {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	fs.remainingCount = syncCount
}

func (fs *lossyFS) hasFailed() bool {
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	return fs.remainingCount <= 0
}

// cutPower returns what the disk holds.
func (fs *lossyFS) cutPower(t *testing.T) vfs.FS {
	t.Helper()
	fs.mutex.Lock()
	defer fs.mutex.Unlock()
	image := fs.CrashClone(vfs.CrashCloneCfg{})
	for _, name := range slices.Sorted(maps.Keys(fs.files)) {
		if _, err := image.Stat(image.PathJoin(testDirectory, name)); err == nil {
			writeTestFile(t, image, name, fs.files[name].durable)
		}
	}
	return image
}

// TestFailedSyncIsNeverTrusted fails a random sync, recovers in the same process or in a new one, and then cuts the power.
func TestFailedSyncIsNeverTrusted(t *testing.T) {
	for seed := range uint64(*crashSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			load, random := newWorkload(seed), rand.New(rand.NewPCG(seed, 1))
			fs := &lossyFS{MemFS: vfs.NewCrashableMem(), files: map[string]*diskContent{}}
			store := openTestStore(t, fs)
			for range 8 {
				fs.scheduleFailure(1 + random.IntN(40))
				candidates := commitUntilFailure(t, store, load, fs)
				fs.scheduleFailure(random.IntN(10)) // 0 fails no sync of the recovery.
				if random.IntN(2) == 0 {
					_ = store.Close() // Its checkpoint may be what fails.
					store = openTestStore(t, fs)
				} else {
					candidates = candidates[:1]
					_, _ = store.Recover() // It may fail, and is repeated below.
				}
				fs.scheduleFailure(0)
				load.model = recoverModel(t, store, candidates...)
				restarted := openTestStore(t, fs.cutPower(t))
				requireDeliveries(t, restarted, recoverModel(t, restarted, load.model))
				load.model = recoverModel(t, store, load.model) // The failed sync may have been a background one, after Recover.
			}
			restarted := openTestStore(t, fs.cutPower(t))
			requireIntact(t, restarted, recoverModel(t, restarted, load.model))
		})
	}
}

// commitUntilFailure returns the confirmed state and, if a commit failed, the state that includes it.
func commitUntilFailure(t *testing.T, store *Store, load *workload, fs *lossyFS) []model {
	t.Helper()
	for !fs.hasFailed() {
		writes := load.generateCommit(store.NeedsSnapshot())
		if err := store.Commit(writes); err != nil {
			if !errors.Is(err, syscall.EIO) || !errors.Is(store.Commit(writes), syscall.EIO) || store.GetStats().WriteError == nil {
				t.Fatalf("error is %v, expected EIO from this commit and the next", err)
			}
			if heads := store.GetHeads(); !slices.Equal(heads, load.model.computeHeads()) {
				t.Fatalf("heads are %+v after a failed commit, expected them unchanged", heads)
			}
			return []model{load.model, load.model.applyCommit(writes)}
		}
		load.model = load.model.applyCommit(writes)
	}
	return []model{load.model}
}

func TestFullDiskKeepsReadsWorking(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && slices.Contains([]errorfs.OpKind{
			errorfs.OpCreate, errorfs.OpFileWrite, errorfs.OpFileWriteAt,
		}, operation.Kind) {
			return syscall.ENOSPC
		}
		return nil
	}))
	store, load := openTestStore(t, fs), newWorkload(6)
	load.commitRandom(t, store, 60)
	isFull.Store(true)
	for range 2 {
		commitErr := store.Commit(load.generateCommit(false))
		_, recoverErr := store.Recover()
		for index, err := range []error{commitErr, recoverErr, store.GetStats().WriteError} {
			if !errors.Is(err, syscall.ENOSPC) {
				t.Fatalf("error %d is %v, expected ENOSPC", index, err)
			}
		}
		requireIntact(t, store, load.model)
		requireNoError(t, store.Close())
		store = openTestStore(t, fs)
		requireIntact(t, store, load.model)
	}
	isFull.Store(false)
	recoverModel(t, store, load.model)
	load.commitRandom(t, store, 20)
	requireIntact(t, store, load.model)
}

// The store of a new epoch can start on a full disk, and its streams have cursors before it has a manifest.
func TestCursorOfStoreWithoutManifestResumes(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	}))
	isFull.Store(true)
	store := openTestStore(t, fs)
	var cursors []string
	for _, options := range []StreamOptions{{}, {FromNow: true}} {
		stream, err := store.NewStream(options)
		requireNoError(t, err)
		cursors = append(cursors, stream.GetCursor().String())
	}
	requireNoError(t, store.Close())
	isFull.Store(false)
	store, load := openTestStore(t, fs), newWorkload(6)
	load.commitRandom(t, store, 10)
	all, err := store.Query(t.Context(), Query{Limit: 1})
	requireNoError(t, err)
	for _, cursor := range cursors {
		page, err := store.Query(t.Context(), Query{Limit: 1, PageToken: cursor})
		requireNoError(t, err)
		if page.Records[0].Digest != all.Records[0].Digest {
			t.Errorf("cursor %s resumes with %+v, expected the first record", cursor, page.Records[0])
		}
	}
}
