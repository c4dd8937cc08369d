package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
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

var testRetention = Retention{Directory: "/mount/archive", Period: 2 * time.Second, LocalDuration: time.Second}

func openRetainingStore(tb testing.TB, fs vfs.FS, retention Retention) *Store {
	tb.Helper()
	options := newTestOptions(fs)
	options.Retention = retention
	store, err := openStore(options, smallTuning)
	requireNoError(tb, err)
	tb.Cleanup(func() { store.Close() })
	return store
}

// fetchLinks is a FetchFunc whose replies end soon after five links.
func (w *workload) fetchLinks(_ context.Context, heights []uint64) (reply []evidence.Delivery, _ error) {
	for _, delivery := range w.model.deliveries {
		if delivery.Ready.Height <= heights[delivery.Ready.Sender] {
			continue
		}
		if reply = append(reply, delivery); len(reply) >= 5 && delivery.Certificate != nil {
			break
		}
	}
	return dropUncertified(reply), nil
}

func failFetch(context.Context, []uint64) ([]evidence.Delivery, error) {
	return nil, errors.New("no peer is reachable")
}

// commitAndArchive does roundCount times a few commits and all retention work that is due.
func (w *workload) commitAndArchive(t *testing.T, store *Store, roundCount int) {
	t.Helper()
	for range roundCount {
		w.commitRandom(t, store, 4)
		requireNoError(t, store.ArchivePeriods(t.Context(), w.now, failFetch))
	}
}

// archiveEverything lets all periods end.
func (w *workload) archiveEverything(t *testing.T, store *Store) {
	t.Helper()
	w.now = w.now.Add(time.Minute)
	requireNoError(t, store.ArchivePeriods(t.Context(), w.now, failFetch))
}

// listPaths returns the files below path whose names end in suffix, except indexes, in ascending order.
func listPaths(fs vfs.FS, path, suffix string) (paths []string) {
	if info, err := fs.Stat(path); err != nil || strings.HasSuffix(path, ".index") {
		return nil
	} else if !info.IsDir() && strings.HasSuffix(path, suffix) {
		return []string{path}
	}
	names, _ := fs.List(path) // A file has none.
	for _, name := range names {
		paths = append(paths, listPaths(fs, fs.PathJoin(path, name), suffix)...)
	}
	return sortByOrdinal(paths)
}

// sortByOrdinal ignores the start of each name, where a random write ID orders the files of one second.
func sortByOrdinal(paths []string) []string {
	slices.SortFunc(paths, func(first, second string) int {
		return strings.Compare(first[strings.LastIndex(first, "_")+1:], second[strings.LastIndex(second, "_")+1:])
	})
	return paths
}

func listPeriodFiles(fs vfs.FS) []string { return listPaths(fs, testRetention.Directory, ".export") }

func editFile(t *testing.T, fs vfs.FS, path string, edit func([]byte) []byte) {
	t.Helper()
	input, err := fs.Open(path)
	requireNoError(t, err)
	data, err := io.ReadAll(input)
	requireNoError(t, errors.Join(err, input.Close()))
	output, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = output.Write(edit(data))
	requireNoError(t, errors.Join(err, output.Close()))
}

// requirePeriodFiles verifies the files as an auditor would, and requires that they have exactly the records of m.
func requirePeriodFiles(t *testing.T, fs vfs.FS, m model) {
	t.Helper()
	var records []StoredRecord
	for _, path := range listPeriodFiles(fs) {
		editFile(t, fs, path, func(data []byte) []byte {
			_, err := testGroup.VerifyExport(bytes.NewReader(data), func(bulletin *evidence.ExportedBulletin) error {
				records = append(records, StoredRecord{Record: bulletin.Record})
				return nil
			})
			requireNoError(t, err)
			return data
		})
	}
	requireNoError(t, compareRecords(records, m.listRecords(Filter{})))
}

func TestClosedPeriodsAreCopiedAndNothingIsRemovedByDefault(t *testing.T) {
	t.Parallel()
	load, fs, retention := newWorkload(1), vfs.NewMem(), testRetention
	retention.LocalDuration = 0
	store := openRetainingStore(t, fs, retention)
	load.commitRandom(t, store, 1)
	requireNoError(t, store.ArchivePeriods(t.Context(), startTime.Add(-time.Hour), failFetch))
	if paths := listPeriodFiles(fs); len(paths) > 0 {
		t.Fatalf("files are %q, expected none of an open period", paths)
	}
	load.commitAndArchive(t, store, 10)
	load.archiveEverything(t, store)
	requirePeriodFiles(t, fs, load.model)
	requireNoError(t, fs.RemoveAll(retention.Directory))
	requireIntact(t, store, load.model)
}

func TestRemovedLinksAreServedFromTheirFiles(t *testing.T) {
	t.Parallel()
	load := newWorkload(2)
	fs := createHistory(t, load, 15) // It has no cuts, like a directory of the first release.
	store := openRetainingStore(t, fs, testRetention)
	original, err := readStream(store, StreamOptions{})
	requireNoError(t, err)
	load.commitAndArchive(t, store, 10)
	requireIntact(t, store, load.model)
	load.archiveEverything(t, store)
	if names, stats := listTestFiles(
		t,
		fs,
		archivePrefix,
	), store.GetStats(); len(names) > 0 || stats.ArchiveBytes > 0 ||
		len(stats.MissingFiles) > 0 {
		t.Errorf("local files are %q and stats are %+v, expected no local or missing segment", names, stats)
	}
	requirePeriodFiles(t, fs, load.model)
	load.commitRandom(t, store, 3)
	requireNoError(t, store.Close())

	store = openRetainingStore(t, fs, testRetention)
	requireIntact(t, store, load.model)
	resumed, err := readStream(store, StreamOptions{Cursor: original[9].Cursor.String()})
	requireNoError(t, errors.Join(err, compareRecords(resumed, load.model.listRecords(Filter{})[10:]), store.Close()))
	if _, err := openTestStore(
		t,
		fs,
	).GetRecord(0, 1); !errors.Is(err, ErrDamaged) ||
		!strings.Contains(err.Error(), "archive_dir is not set") {
		t.Errorf("error without a Retention is %v, expected one that names the setting", err)
	}
}

func TestReadsAndCommitsContinueDuringRemoval(t *testing.T) {
	t.Parallel()
	load, store := newWorkload(3), openRetainingStore(t, vfs.NewMem(), testRetention)
	ctx, cancel := context.WithCancel(t.Context())
	var now atomic.Int64
	var background sync.WaitGroup
	for _, step := range []func() error{
		func() error { return store.ArchivePeriods(t.Context(), evidence.Time(now.Load()), failFetch) },
		func() error { _, err := readStream(store, StreamOptions{}); return err },
	} {
		background.Go(func() {
			for ctx.Err() == nil {
				if err := step(); err != nil {
					t.Error(err)
					return
				}
			}
		})
	}
	for range 80 {
		load.commitRandom(t, store, 1)
		now.Store(int64(load.now))
	}
	cancel()
	background.Wait()
	requireIntact(t, store, load.model)
}

func TestUnreadableFilesAreNamedAndRestored(t *testing.T) {
	for name, damage := range map[string]func(t *testing.T, fs vfs.FS, paths []string){
		"missing": func(t *testing.T, fs vfs.FS, paths []string) {
			t.Helper()
			requireNoError(t, errors.Join(fs.Remove(paths[0]), fs.Remove(paths[1]), fs.Remove(paths[len(paths)-1])))
		},
		"altered": func(t *testing.T, fs vfs.FS, paths []string) {
			t.Helper()
			editFile(t, fs, paths[2], func(data []byte) []byte { data[len(data)/2] ^= 1; return data })
		},
		"truncated, and the index lost": func(t *testing.T, fs vfs.FS, paths []string) {
			t.Helper()
			editFile(t, fs, paths[2], func(data []byte) []byte { return data[:len(data)/2] })
			for _, name := range listTestFiles(t, fs, runPrefix) {
				writeTestFile(t, fs, name, nil)
			}
		},
		"replaced by its neighbor": func(t *testing.T, fs vfs.FS, paths []string) {
			t.Helper()
			requireNoError(t, fs.Rename(paths[3], paths[2]))
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			load, fs := newWorkload(4), vfs.NewMem()
			store := openRetainingStore(t, fs, testRetention)
			load.commitAndArchive(t, store, 10)
			load.archiveEverything(t, store)
			requireNoError(t, store.Close())
			damage(t, fs, listPeriodFiles(fs))

			store = openRetainingStore(t, fs, testRetention)
			_, err := readStream(store, StreamOptions{})
			if !errors.Is(err, ErrDamaged) || !strings.Contains(err.Error(), "archive file "+testRetention.Directory) {
				t.Fatalf("error is %v, expected one that names the file", err)
			}
			if store.ArchivePeriods(t.Context(), load.now, failFetch) == nil || store.GetStats().RetentionError == nil {
				t.Error("there is no error without peers, expected one")
			}
			waitUntil(t, "all reads succeed", func() bool {
				_ = store.ArchivePeriods(t.Context(), load.now, load.fetchLinks) // It fails during a rebuild.
				return checkReads(t, store, load.model) == nil && store.GetStats().RetentionError == nil
			})
			requirePeriodFiles(t, fs, load.model)
		})
	}
}

func TestRowsAndIndexAreRebuiltFromTheFiles(t *testing.T) {
	t.Parallel()
	load, fs := newWorkload(5), vfs.NewMem()
	store := openRetainingStore(t, fs, testRetention)
	load.commitAndArchive(t, store, 10)
	original, err := readStream(store, StreamOptions{})
	requireNoError(t, errors.Join(err, store.Close()))
	for _, name := range listTestFiles(t, fs, runPrefix, rowsPrefix) {
		writeTestFile(t, fs, name, nil)
	}
	for _, path := range listPeriodFiles(fs) {
		requireNoError(t, fs.RemoveAll(fs.PathJoin(fs.PathDir(path), ".index")))
	}
	store = openRetainingStore(t, fs, testRetention)
	waitUntil(t, "the index is rebuilt", func() bool { return !store.GetStats().IsIndexDamaged })
	requireNoError(t, checkReads(t, store, load.model))
	_, err = readStream(store, StreamOptions{Cursor: original[len(original)-1].Cursor.String()})
	requireNoError(t, err)
}

func TestLocalLinksStayUntilTheirCopyIsIntact(t *testing.T) {
	t.Parallel()
	load, fs, retention := newWorkload(6), vfs.NewMem(), testRetention
	retention.LocalDuration = time.Hour
	store := openRetainingStore(t, fs, retention)
	load.commitAndArchive(t, store, 6)
	load.archiveEverything(t, store)
	load.now = load.now.Add(time.Hour)

	requireNoError(t, fs.Rename("/mount", "/unmounted"))
	if err := store.ArchivePeriods(t.Context(), load.now, failFetch); err == nil || !strings.Contains(err.Error(), "mount or restore it") {
		t.Errorf("error is %v, expected one about the missing directory", err)
	}
	requireIntact(t, store, load.model)
	requireNoError(t, fs.Rename("/unmounted", "/mount"))
	paths := listPeriodFiles(fs)
	requireNoError(t, fs.Remove(paths[0]))
	editFile(t, fs, paths[2], func(data []byte) []byte { data[len(data)-100] ^= 1; return data })

	load.archiveEverything(t, store)
	if names := listTestFiles(t, fs, archivePrefix); len(names) > 0 {
		t.Errorf("local files are %q, expected none", names)
	}
	requirePeriodFiles(t, fs, load.model)
	requireNoError(t, checkReads(t, store, load.model))
}

func TestLostFilesAreFoundWithoutARead(t *testing.T) {
	t.Parallel()
	load, fs := newWorkload(9), vfs.NewMem()
	store := openRetainingStore(t, fs, testRetention)
	load.commitAndArchive(t, store, 8)
	load.archiveEverything(t, store)
	paths := listPeriodFiles(fs)
	requireNoError(t, fs.Remove(paths[len(paths)-1]))
	waitUntil(t, "the missing file is reported", func() bool {
		return store.ArchivePeriods(t.Context(), load.now, failFetch) != nil && store.GetStats().RetentionError != nil
	})
	editFile(t, fs, paths[1], func(data []byte) []byte { data[len(data)/2] ^= 1; return data })
	for countSupersededFiles(fs, store) == 0 {
		requireNoError(t, store.ArchivePeriods(t.Context(), load.now, load.fetchLinks))
	}
	requirePeriodFiles(t, fs, load.model)
}

func TestRestoredStoreReplacesTheFilesOfAnotherOrder(t *testing.T) {
	t.Parallel()
	load, fs := newWorkload(7), vfs.NewMem()
	store := openRetainingStore(t, fs, testRetention)
	load.commitAndArchive(t, store, 3)
	requireNoError(t, store.Close())
	_, err := vfs.Clone(fs, fs, testDirectory, "/backup")
	requireNoError(t, err)
	restored := &workload{random: rand.New(rand.NewPCG(8, 0)), now: load.now, model: load.model}
	store = openRetainingStore(t, fs, testRetention)
	load.commitAndArchive(t, store, 4)
	requireNoError(t, errors.Join(store.Close(), fs.RemoveAll(testDirectory)))
	_, err = vfs.Clone(fs, fs, "/backup", testDirectory)
	requireNoError(t, err)

	store = openRetainingStore(t, fs, testRetention)
	restored.commitAndArchive(t, store, 12)
	restored.archiveEverything(t, store)
	requireIntact(t, store, restored.model)
	requirePeriodFiles(t, fs, restored.model)
}

// crashPoint takes a copy of fs, as after a power loss, at one write. All later writes fail.
type crashPoint struct {
	fs     *vfs.MemFS
	random *rand.Rand

	mutex sync.Mutex
	// remainingCount is the number of writes before that one, or negative while none is planned.
	remainingCount int
	clone          *vfs.MemFS
}

func (c *crashPoint) wrapFS() vfs.FS {
	return errorfs.Wrap(c.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if operation.Kind.ReadOrWrite() != errorfs.OpIsWrite || operation.Kind == errorfs.OpFileClose {
			return nil
		}
		if c.remainingCount--; c.remainingCount == -1 {
			c.clone = c.fs.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * c.random.IntN(3), RNG: c.random})
		}
		if c.clone != nil {
			return syscall.EIO
		}
		return nil
	}))
}

// crashDuring calls work with a crash within its first maxWriteCount writes, or after it, and returns the disk's content.
func (c *crashPoint) crashDuring(maxWriteCount int, work func()) *vfs.MemFS {
	c.mutex.Lock()
	c.remainingCount = c.random.IntN(maxWriteCount)
	c.mutex.Unlock()
	work()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.clone == nil {
		c.clone = c.fs.CrashClone(vfs.CrashCloneCfg{})
	}
	return c.clone
}

func TestPowerLossDuringRetentionLosesNothing(t *testing.T) {
	for seed := range uint64(*crashSeedCount) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			load, fs := newWorkload(seed), vfs.NewCrashableMem()
			for range 15 {
				crash := &crashPoint{fs: fs, random: rand.New(rand.NewPCG(load.random.Uint64(), 0)), remainingCount: -1}
				store := openRetainingStore(t, crash.wrapFS(), testRetention)
				load.model = recoverModel(t, store, load.model)
				requireDeliveries(t, store, load.model)
				load.commitRandom(t, store, 4)
				load.now = load.now.Add(3 * time.Second)
				fs = crash.crashDuring(120, func() { _ = store.ArchivePeriods(t.Context(), load.now, failFetch) }) // The crash fails it.
				store.Close()
			}
			store := openRetainingStore(t, fs, testRetention)
			load.archiveEverything(t, store)
			requireIntact(t, store, load.model)
			requirePeriodFiles(t, fs, load.model)
			if names := listTestFiles(t, fs, archivePrefix); len(names) > 0 {
				t.Errorf("local files are %q, expected none", names)
			}
		})
	}
}
