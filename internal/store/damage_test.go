package store

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/store/framing"
	"github.com/hillcrest-clearing/quorate/internal/store/wal"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/hillcrest-clearing/quorate/evidence"
)

// createHistory returns the file system of a cleanly closed store.
func createHistory(t *testing.T, load *workload, commitCount int) *vfs.MemFS {
	t.Helper()
	fs := vfs.NewCrashableMem()
	store := openTestStore(t, fs)
	load.commitRandom(t, store, commitCount)
	requireNoError(t, store.Close())
	return fs
}

// repairUntilIntact plays the node: it answers GetDamage with a peer's deliveries, three at a time.
// checkReads meanwhile fails the test on any wrong answer.
func repairUntilIntact(t *testing.T, store *Store, m model) {
	t.Helper()
	waitUntil(t, "all reads succeed", func() bool {
		damage := checkReads(t, store, m)
		waitUntil(t, "the known damage is repaired", func() bool {
			for _, damaged := range store.GetDamage() {
				deliveries := slices.DeleteFunc(slices.Clone(m.deliveries), func(delivery evidence.Delivery) bool {
					return delivery.Ready.Sender != damaged.Sender || delivery.Ready.Height < damaged.Height
				})
				_ = store.Repair(deliveries[:min(3, len(deliveries))]) // It fails during a rebuild.
			}
			return len(store.GetDamage()) == 0 && !store.GetStats().IsIndexDamaged
		})
		return damage == nil
	})
}

// adoptDeliveryOrder returns m in the order of store's rows, which differs only if a link's row and record were both lost.
func adoptDeliveryOrder(t *testing.T, store *Store, m model) model {
	t.Helper()
	var rows []row
	waitUntil(t, "the rows are readable", func() bool {
		var err error
		rows, err = store.archive.readRows(0, uint64(len(m.deliveries)))
		return err == nil && !store.GetStats().IsIndexDamaged
	})
	reordered := model{locks: m.locks, unsortedEnd: store.archive.getUnsortedEnd()}
	reordered.isOrderGuessed = reordered.unsortedEnd > 0
	for _, row := range rows {
		index := slices.IndexFunc(m.deliveries, func(delivery evidence.Delivery) bool {
			return delivery.Ready.Sender == row.sender && delivery.Ready.Height == row.height
		})
		reordered.deliveries = append(reordered.deliveries, m.deliveries[index])
	}
	return reordered
}

func TestBitFlipsAreDetectedAndRepaired(t *testing.T) {
	for seed := range uint64(*crashSeedCount) {
		prefixes := [][]string{{archivePrefix}, {runPrefix}, {rowsPrefix}, {archivePrefix, runPrefix}}[seed%4]
		t.Run(fmt.Sprint("seed=", seed, prefixes), func(t *testing.T) {
			t.Parallel()
			load, random := newWorkload(seed), rand.New(rand.NewPCG(seed, 1))
			fs := createHistory(t, load, 40)
			for _, name := range listTestFiles(t, fs, prefixes...) {
				flipBit(t, fs, name, random.Int64N(int64(len(readTestFile(t, fs, name)))))
			}
			store := openTestStore(t, fs)
			stream, err := store.NewStream(StreamOptions{})
			requireNoError(t, err)
			before, _ := drainStream(stream) // It ends at the first damaged link.
			load.commitRandom(t, store, 5)
			repairUntilIntact(t, store, load.model)
			after, err := drainStream(stream)
			requireNoError(t, errors.Join(err, compareRecords(append(before, after...), load.model.listRecords(Filter{}))))
			if store.GetStats().DamageCount == 0 && !slices.Equal(prefixes, []string{runPrefix}) { // Reads may not need the page of a run.
				t.Error("DamageCount is 0, expected the damage to be reported")
			}
			restarted := openTestStore(t, fs.CrashClone(vfs.CrashCloneCfg{}))
			requireNoError(t, checkReads(t, restarted, recoverModel(t, restarted, load.model)))
		})
	}
}

func TestDeletedFilesAreRebuiltOrRefetched(t *testing.T) {
	for _, prefixes := range [][]string{{runPrefix}, {runPrefix, rowsPrefix}, {archivePrefix}, {archivePrefix, runPrefix}} {
		t.Run(fmt.Sprint(prefixes), func(t *testing.T) {
			t.Parallel()
			load := newWorkload(7)
			fs := createHistory(t, load, 30)
			for _, name := range listTestFiles(t, fs, prefixes...) {
				requireNoError(t, fs.Remove(fs.PathJoin(testDirectory, name)))
			}
			store := openTestStore(t, fs)
			if prefixes[0] != archivePrefix {
				waitUntil(t, "the index is rebuilt", func() bool { return !store.GetStats().IsIndexDamaged })
				requireNoError(t, checkReads(t, store, load.model))
			}
			repairUntilIntact(t, store, load.model)
		})
	}
}

// TestLostOrderInvalidatesCursors destroys both the records and the rows of consecutive links.
func TestLostOrderInvalidatesCursors(t *testing.T) {
	for seed := range uint64(*crashSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			load := newWorkload(seed)
			fs := createHistory(t, load, 25)
			store := openTestStore(t, fs)
			original, err := readStream(store, StreamOptions{})
			requireNoError(t, errors.Join(err, store.Close()))
			segments := listTestFiles(t, fs, archivePrefix)
			for _, name := range append(listTestFiles(t, fs, rowsPrefix), segments[int(seed)%len(segments)], segments[len(segments)-1]) {
				writeTestFile(t, fs, name, nil)
			}
			store = openTestStore(t, fs)
			reordered := adoptDeliveryOrder(t, store, load.model)
			repairUntilIntact(t, store, reordered)
			for index, record := range original {
				rest, err := readStream(store, StreamOptions{Cursor: record.Cursor.String()})
				if errors.Is(err, ErrCursorInvalid) && !slices.Equal(reordered.deliveries, load.model.deliveries) {
					continue
				}
				digests := map[evidence.Digest]bool{}
				for _, seen := range slices.Concat(original[:index+1], rest) {
					digests[seen.Digest] = true
				}
				if err != nil || len(digests) != len(original) || index+1+len(rest) != len(original) {
					t.Fatalf("cursor %d resumes with %d records and error %v, expected the other %d",
						index, len(rest), err, len(original)-index-1)
				}
			}
		})
	}
}

func TestRepairOfHeadNeedsCertificate(t *testing.T) {
	load := newWorkload(8)
	fs := createHistory(t, load, 5)
	segments := listTestFiles(t, fs, archivePrefix)
	flipBit(t, fs, segments[len(segments)-1], int64(len(readTestFile(t, fs, segments[len(segments)-1])))-1)
	store, head := openTestStore(t, fs), load.model.deliveries[len(load.model.deliveries)-1]
	if checkReads(t, store, load.model) == nil {
		t.Fatal("no read found the damage")
	}
	requireNoError(t, store.Repair([]evidence.Delivery{{Link: head.Link}}))
	if expected := []Damage{{Sender: head.Ready.Sender, Height: head.Ready.Height}}; !slices.Equal(store.GetDamage(), expected) {
		t.Fatalf("damage is %v, expected %v", store.GetDamage(), expected)
	}
	requireNoError(t, store.Repair(load.model.deliveries))
	requireNoError(t, checkReads(t, store, load.model))
}

// exceedParity damages two stripes of the first frame of a file.
func exceedParity(t *testing.T, fs vfs.FS, name string) {
	t.Helper()
	flipBit(t, fs, name, 100)
	flipBit(t, fs, name, 100+wal.SectorSize)
}

// TestParityCorrectsLogFrames flips one bit in every frame of the log and the snapshot, the last included.
func TestParityCorrectsLogFrames(t *testing.T) {
	for seed := range uint64(*crashSeedCount) {
		fs, load := vfs.NewCrashableMem(), newWorkload(seed)
		store := openTestStore(t, fs)
		load.commitRandom(t, store, 30)
		head := load.model.computeHeads()[0]
		large := testGroup.SignBatch(0, head, load.now, evidence.Content{Body: make([]byte, load.random.IntN(evidence.MaxBodySize))})
		load.commitWrites(t, store, []Write{{Locks: Locks{Certified: []evidence.Delivery{newLock(head, large, load.now)}}}})
		image := fs.CrashClone(vfs.CrashCloneCfg{})
		for prefix, domain := range map[string]uint64{logPrefix: logDomain, snapshotPrefix: snapshotDomain} {
			for _, name := range listTestFiles(t, image, prefix) {
				content := readTestFile(t, image, name)
				for offset := 0; offset < len(content); offset += framing.BlockSize {
					if body, err := store.archive.seed.DeriveSeed(domain).ParseFrame(content[offset:], int64(offset)); err == nil {
						const markerSize = 4
						body[markerSize+load.random.IntN(len(body)-markerSize)] ^= 1
					}
				}
				writeTestFile(t, image, name, content)
			}
		}
		recovered := openTestStore(t, image)
		requireIntact(t, recovered, recoverModel(t, recovered, load.model))
	}
}

// TestDamagedLogIsReportedAndSalvaged damages the first of several frames that no checkpoint covers.
func TestDamagedLogIsReportedAndSalvaged(t *testing.T) {
	fs, load := vfs.NewCrashableMem(), newWorkload(9)
	store := openTestStore(t, fs)
	heads := load.model.computeHeads()
	for _, sender := range []int{0, 1, 0, 1} {
		opening := testGroup.SignOpening(sender, heads[sender].Incarnation+1, heads[sender])
		load.commitWrites(t, store, []Write{{Deliveries: testGroup.Deliver(heads, load.now, opening)}})
	}
	load.commitWrites(t, store, []Write{{Locks: newOpeningLocks(3)}})
	end, err := store.NewStream(StreamOptions{FromNow: true})
	requireNoError(t, err)
	image := fs.CrashClone(vfs.CrashCloneCfg{})
	number, _, _ := store.writer.Load().log.GetPosition()
	exceedParity(t, image, formatFileName(logPrefix, number))

	store = openTestStore(t, image)
	all := load.model.deliveries
	load.model = recoverModel(t, store, model{deliveries: []evidence.Delivery{all[1], all[3]}, locks: load.model.locks})
	if count := store.GetStats().DamageCount; count != 1 {
		t.Errorf("DamageCount is %d, expected 1", count)
	}
	load.commitWrites(t, store, []Write{{Deliveries: []evidence.Delivery{all[0], all[2]}}})
	requireNoError(t, checkReads(t, store, load.model))
	if _, err := store.NewStream(StreamOptions{Cursor: end.GetCursor().String()}); !errors.Is(err, ErrCursorInvalid) {
		t.Errorf("error is %v, expected ErrCursorInvalid", err)
	}
}

func TestDamagedSnapshotIsReported(t *testing.T) {
	load := newWorkload(10)
	fs := createHistory(t, load, 30)
	requireNoError(t, openTestStore(t, fs).Close()) // moves all locks to a snapshot
	for _, name := range listTestFiles(t, fs, snapshotPrefix) {
		exceedParity(t, fs, name)
	}
	store := openTestStore(t, fs)
	if count := store.GetStats().DamageCount; count != 1 {
		t.Errorf("DamageCount is %d, expected 1", count)
	}
	requireNoError(t, checkReads(t, store, load.model))
}

func TestDamagedManifest(t *testing.T) {
	load := newWorkload(11)
	fs := createHistory(t, load, 20)
	const copyCount = 2 * manifestFileCount
	damageCopies := func(intactIndex int) {
		for index := range copyCount {
			if index != intactIndex {
				flipBit(t, fs, formatFileName(manifestPrefix, uint64(index/2)), int64(index%2*framing.BlockSize+framing.HeaderSize))
			}
		}
	}
	for intactIndex := range copyCount {
		damageCopies(intactIndex)
		store := openTestStore(t, fs)
		requireIntact(t, store, recoverModel(t, store, load.model))
		requireNoError(t, store.Close())
	}
	archived := readTestFile(t, fs, formatFileName(archivePrefix, 0))
	damageCopies(-1)
	store := openTestStore(t, fs)
	recoverModel(t, store, model{})
	if kept := readTestFile(t, fs, "damaged-000000/"+formatFileName(archivePrefix, 0)); !slices.Equal(kept, archived) ||
		store.GetStats().DamageCount != 1 {
		t.Errorf("DamageCount is %d and %d of %d bytes are kept, expected 1 and all",
			store.GetStats().DamageCount, len(kept), len(archived))
	}
}

// TestUnreadableSectorIsRepaired fails every read of one range of the archive, as a bad sector does.
func TestUnreadableSectorIsRepaired(t *testing.T) {
	t.Parallel()
	load := newWorkload(24)
	fs := createHistory(t, load, 20)
	requireNoError(t, fs.Remove(fs.PathJoin(testDirectory, listTestFiles(t, fs, runPrefix)[0])))
	store := openTestStore(t, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt &&
			strings.HasSuffix(operation.Path, formatFileName(archivePrefix, 1)) && operation.Offset < 4096 {
			return syscall.EIO
		}
		return nil
	})))
	repairUntilIntact(t, store, load.model)
}
