package store

import (
	"errors"
	"io"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/framing"
)

// commitBodies delivers three batches of sender 0 with body, each in a period of its own, and does the retention work.
func (w *workload) commitBodies(t *testing.T, store *Store, body string) {
	t.Helper()
	for range 3 {
		w.now = w.now.Add(testRetention.Period)
		heads := w.model.computeHeads()
		batch := testGroup.SignBatch(0, heads[0], w.now, evidence.Content{Body: []byte(body)})
		w.commitWrites(t, store, []Write{{Deliveries: testGroup.Deliver(heads, w.now, batch)}})
	}
	w.archiveEverything(t, store)
}

// discardBodies delivers bodies to a store, and then restores its data directory. It returns the discarded records.
func (w *workload) discardBodies(t *testing.T, fs vfs.FS) []StoredRecord {
	t.Helper()
	_, err := vfs.Clone(fs, fs, testDirectory, "/backup")
	requireNoError(t, err)
	discarded, store := *w, openRetainingStore(t, fs, testRetention)
	discarded.commitBodies(t, store, "discarded")
	records, err := readStream(store, StreamOptions{})
	requireNoError(t, errors.Join(err, store.Close(), fs.RemoveAll(testDirectory)))
	_, err = vfs.Clone(fs, fs, "/backup", testDirectory)
	requireNoError(t, err)
	return records
}

// The group delivers other links at the same heights, and in the same order.
func TestRestoredGroupKeepsItsNewLinks(t *testing.T) {
	for name, delay := range map[string]time.Duration{"later stamps": time.Hour, "equal stamps": 0} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			load := newWorkload(11)
			fs := createHistory(t, load, 10)
			sharedCount := len(load.model.listRecords(Filter{}))
			records := load.discardBodies(t, fs)
			load.now = load.now.Add(delay)
			store := openRetainingStore(t, fs, testRetention)
			load.commitBodies(t, store, "confirmed")
			requireIntact(t, store, load.model)
			requirePeriodFiles(t, fs, load.model)
			for index, record := range records {
				_, err := store.NewStream(StreamOptions{Cursor: record.Cursor.String()})
				if errors.Is(err, ErrCursorInvalid) != (index >= sharedCount) {
					t.Errorf("cursor %d gives %v, expected ErrCursorInvalid only from %d on", index, err, sharedCount)
				}
			}
		})
	}
}

func TestFileOfDiscardedLinksIsNotServedAfterRemoval(t *testing.T) {
	t.Parallel()
	load := newWorkload(12)
	fs := createHistory(t, load, 10)
	load.discardBodies(t, fs)
	_, err := vfs.Clone(fs, fs, testRetention.Directory, "/discarded")
	requireNoError(t, err)
	load.now = load.now.Add(time.Hour)
	store := openRetainingStore(t, fs, testRetention)
	load.commitBodies(t, store, "confirmed")
	requireNoError(t, errors.Join(store.Close(), fs.RemoveAll(testRetention.Directory)))
	_, err = vfs.Clone(fs, fs, "/discarded", testRetention.Directory)
	requireNoError(t, err)

	store = openRetainingStore(t, fs, testRetention)
	if record, err := store.GetRecord(0, load.model.computeHeads()[0].LastSequence); !errors.Is(err, ErrDamaged) {
		t.Fatalf("body is %q and error is %v, expected ErrDamaged", record.Body, err)
	}
	waitUntil(t, "all reads succeed", func() bool {
		_ = store.ArchivePeriods(t.Context(), load.now, load.fetchLinks) // The reads show its result.
		return checkReads(t, store, load.model) == nil
	})
}

// writeEarlierManifest gives the closed store a manifest of version 4, or of version 5 without its optional fields.
func writeEarlierManifest(t *testing.T, fs vfs.FS, store *Store, version byte) {
	t.Helper()
	loaded, err := store.readManifest()
	requireNoError(t, err)
	frame := encodeThirdReleaseManifest(store, &loaded)
	const spanSize = 16
	if frame = frame[:len(frame)-revisionsSize-spanSize]; version < saltedFormatVersion {
		frame = frame[:len(frame)-len(appendHistorySalts(nil, loaded.salts))-spanSize]
	}
	frame[framing.HeaderSize] = version
	writeManifestFrame(t, fs, store, frame)
}

// encodeThirdReleaseManifest returns an unsealed frame of version 5.
func encodeThirdReleaseManifest(store *Store, loaded *manifest) []byte {
	const addedSize = 67
	frame := append(framing.BeginFrame(nil), store.encodeManifest(loaded)...)
	frame[framing.HeaderSize] = saltedFormatVersion
	return frame[:len(frame)-addedSize]
}

// revisionsSize is the size of the last optional fields of a manifest.
const revisionsSize = 25

func writeManifestFrame(t *testing.T, fs vfs.FS, store *Store, frame []byte) {
	t.Helper()
	manifestSeed.SealFrame(frame, 0)
	for number := range uint64(manifestFileCount) {
		writeTestFile(t, fs, formatFileName(manifestPrefix, number), nil)
		requireNoError(t, store.directory.overwriteFile(manifestPrefix, number, func(file io.WriterAt) error {
			_, err := file.WriteAt(frame, 0)
			return err
		}))
	}
}

func TestCursorsOfFormat4SurviveNewLinksAndRebuild(t *testing.T) {
	t.Parallel()
	load, fs := newWorkload(13), vfs.NewMem()
	store := openTestStore(t, fs)
	store.archive.progress.salts = nil
	load.commitRandom(t, store, 10)
	requireNoError(t, store.Close())
	writeEarlierManifest(t, fs, store, 4)
	load.model.unsortedEnd = uint64(len(load.model.deliveries))

	var records []StoredRecord
	var err error
	for range 2 {
		store = openTestStore(t, fs)
		load.commitRandom(t, store, 3)
		requireNoError(t, store.EndCatchUp())
		records, err = readStream(store, StreamOptions{})
		requireNoError(t, errors.Join(err, store.Close()))
	}
	for _, name := range listTestFiles(t, fs, rowsPrefix) {
		writeTestFile(t, fs, name, nil)
	}
	store = openTestStore(t, fs)
	waitUntil(t, "the index is rebuilt", func() bool { return !store.GetStats().IsIndexDamaged })
	for index, record := range records {
		rest, err := readStream(store, StreamOptions{Cursor: record.Cursor.String()})
		requireNoError(t, errors.Join(err, compareRecords(rest, load.model.listRecords(Filter{})[index+1:])))
	}
}
