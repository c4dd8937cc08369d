package store

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/store/framing"
	"github.com/hillcrest-clearing/quorate/internal/store/superblock"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// crashRecorder takes a crash image of a file system just before one of its writes.
type crashRecorder struct {
	fs     *vfs.MemFS
	config vfs.CrashCloneCfg

	mutex          sync.Mutex
	remainingCount int
	// candidates are the confirmed state and, during a commit, its outcome. They stop changing once image is set.
	candidates []model
	image      *vfs.MemFS
}

func (r *crashRecorder) observeOperation(operation errorfs.Op) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
		if r.remainingCount--; r.remainingCount == 0 {
			r.image = r.fs.CrashClone(r.config)
		}
	}
	return nil
}

// setCandidates returns false if the crash has happened.
func (r *crashRecorder) setCandidates(candidates ...model) bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.image == nil {
		r.candidates = candidates
	}
	return r.image == nil
}

// TestPowerLossKeepsConfirmedState cuts the power at random writes, of commits, checkpoints,
// merges and recoveries alike, and keeps a random part of the unsynced blocks.
func TestPowerLossKeepsConfirmedState(t *testing.T) {
	for seed := range 3 * uint64(*crashSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			load, random := newWorkload(seed), rand.New(rand.NewPCG(seed, 1))
			fs, candidates := vfs.NewCrashableMem(), []model{{}}
			var listed superblock.StoreVersion
			for range 12 {
				recorder := &crashRecorder{
					fs: fs, candidates: candidates, remainingCount: 1 + random.IntN([]int{40, 250}[random.IntN(2)]),
					config: vfs.CrashCloneCfg{
						UnsyncedDataPercent: []int{0, 50, 100}[random.IntN(3)],
						RNG:                 rand.New(rand.NewPCG(seed, random.Uint64())),
					},
				}
				store := openTestStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(recorder.observeOperation)))
				load.model = recoverModel(t, store, candidates...)
				requireVersion(t, store, listed)
				for recorder.setCandidates(load.model) {
					listed = store.GetVersion()
					writes := load.generateCommit(store.NeedsSnapshot())
					recorder.setCandidates(load.model, load.model.applyCommit(writes))
					requireNoError(t, store.CommitAndNotify(writes, func() {}))
					load.model = load.model.applyCommit(writes)
				}
				if count := store.GetStats().DamageCount; count != 0 {
					t.Fatalf("DamageCount is %d after a power loss, expected 0", count)
				}
				requireNoError(t, store.Close())
				fs, candidates = recorder.image, recorder.candidates
			}
			store := openTestStore(t, fs)
			requireIntact(t, store, recoverModel(t, store, candidates...))
		})
	}
}

// TestTornLogTailIsDropped cuts the last frame at each byte offset, and loses power again during each recovery.
func TestTornLogTailIsDropped(t *testing.T) {
	t.Parallel()
	fs, load := vfs.NewCrashableMem(), newWorkload(4)
	store := openTestStore(t, fs)
	load.commitRandom(t, store, 2)
	log := store.writer.Load().log
	waitUntil(t, "the background writes end", log.IsSpareReady)
	number, start, _ := log.GetPosition()
	name := formatFileName(logPrefix, number)
	heads := load.model.computeHeads()
	writes := []Write{{Deliveries: testGroup.Deliver(heads, load.now, testGroup.SignOpening(0, heads[0].Incarnation+1, heads[0]))}}
	listed := store.GetVersion()
	requireNoError(t, store.Commit(writes))
	content := readTestFile(t, fs, name)
	tuning := smallTuning
	tuning.maxLogSize = framing.BlockSize // Preallocation would take most of the test's time.
	for size := range framing.ParseFrameSize(content[start:]) {
		image := fs.CrashClone(vfs.CrashCloneCfg{})
		writeTestFile(t, image, name, content[:start+size])
		recorder := &crashRecorder{
			fs: image, remainingCount: 1 + int(size)%25,
			config: vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: load.random},
		}
		interrupted, err := openStore(newTestOptions(errorfs.Wrap(image, errorfs.InjectorFunc(recorder.observeOperation))), tuning)
		requireNoError(t, err)
		requireNoError(t, interrupted.Close())
		if recorder.image == nil { // The number of writes depends on the background work, so the power can fail after the last.
			recorder.image = image.CrashClone(recorder.config)
		}
		recovered, err := openStore(newTestOptions(recorder.image), tuning)
		requireNoError(t, err)
		recoverModel(t, recovered, load.model)
		requireVersion(t, recovered, listed)
		if count := recovered.GetStats().DamageCount; count != 0 {
			t.Fatalf("DamageCount is %d with %d bytes of the last frame, expected 0", count, size)
		}
		requireNoError(t, recovered.Close())
	}
}

// TestCheckpointDoesNotBlockCommits holds a checkpoint in its sync of the archive.
func TestCheckpointDoesNotBlockCommits(t *testing.T) {
	t.Parallel()
	fs, load := vfs.NewCrashableMem(), newWorkload(5)
	release := make(chan struct{})
	var isBlocked atomic.Bool
	store := openTestStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isSync(operation) && strings.Contains(operation.Path, archivePrefix) {
			isBlocked.Store(true)
			<-release
		}
		return nil
	})))
	defer close(release)
	for !isBlocked.Load() {
		load.commitRandom(t, store, 1)
	}
	load.commitRandom(t, store, 50)
	requireIntact(t, store, load.model)
	recovered := openTestStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
	requireIntact(t, recovered, recoverModel(t, recovered, load.model))
}

func isSync(operation errorfs.Op) bool {
	return slices.Contains([]errorfs.OpKind{errorfs.OpFileSync, errorfs.OpFileSyncData}, operation.Kind)
}
