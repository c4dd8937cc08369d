package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// buildRuns returns, for each of senders, a run of an opening entry and batchCount batches with one confirmation.
func buildRuns(heads []evidence.Head, senders []int, batchCount, bodySize int) (runs [][]evidence.Delivery) {
	for _, sender := range senders {
		run := []evidence.Delivery{{Link: testGroup.Deliver(heads, startTime, testGroup.SignOpening(sender, 1, heads[sender]))[0].Link}}
		for range batchCount {
			batch := testGroup.SignBatch(sender, heads[sender], startTime, evidence.Content{Body: make([]byte, bodySize)})
			run = append(run, evidence.Delivery{Link: testGroup.Deliver(heads, startTime, batch)[0].Link})
		}
		run[batchCount].Certificate = testGroup.Confirm(startTime, run[batchCount].Ready)
		runs = append(runs, run)
	}
	return runs
}

// buildSplitRuns returns a run of each member, with 11 MB in all. The first two links of each come before all others.
func buildSplitRuns() (links []evidence.Delivery, heads []evidence.Head) {
	heads = make([]evidence.Head, testGroup.GetMemberCount())
	var rest []evidence.Delivery
	for _, run := range buildRuns(heads, []int{0, 1, 2, 3}, 14, 200_000) {
		links, rest = append(links, run[:2]...), append(rest, run[2:]...)
	}
	return append(links, rest...), heads
}

func openStoreWithDefaultTuning(t *testing.T, fs vfs.FS) *Store {
	t.Helper()
	options := newTestOptions(fs)
	options.Retention = testRetention
	store, err := openStore(options, defaultTuning)
	requireNoError(t, err)
	t.Cleanup(func() { store.Close() })
	return store
}

func openStoreWithSplitRuns(t *testing.T, fs vfs.FS) (*Store, *workload) {
	t.Helper()
	store, w := openStoreWithDefaultTuning(t, fs), newWorkload(0)
	links, _ := buildSplitRuns()
	w.commitWrites(t, store, []Write{{Deliveries: links}})
	return store, w
}

// checkReleases returns an error unless exports have the bulletins of buildSplitRuns, each with a release time.
func checkReleases(t *testing.T, exports ...[]byte) error {
	t.Helper()
	const expectedCount = 4 * 14
	if releasedCount := countReleases(t, exports); releasedCount != expectedCount {
		return fmt.Errorf("%d bulletins have a release time, expected %d", releasedCount, expectedCount)
	}
	return nil
}

// countReleases returns the number of bulletins of exports that have a release time.
func countReleases(t *testing.T, exports [][]byte) (releasedCount int) {
	t.Helper()
	for _, export := range exports {
		_, err := testGroup.VerifyExport(bytes.NewReader(export), func(bulletin *evidence.ExportedBulletin) error {
			if bulletin.Release != nil {
				releasedCount++
			}
			return nil
		})
		requireNoError(t, err)
	}
	return releasedCount
}

func readPeriodFiles(t *testing.T, fs vfs.FS) (files [][]byte) {
	t.Helper()
	for _, path := range listPeriodFiles(fs) {
		editFile(t, fs, path, func(data []byte) []byte {
			files = append(files, slices.Clone(data)) // In a race build, MemFS modifies what it writes.
			return data
		})
	}
	return files
}

func TestExportOfSplitRunsHasAllReleaseTimes(t *testing.T) {
	t.Parallel()
	store, _ := openStoreWithSplitRuns(t, vfs.NewMem())
	var manifest evidence.ExportManifest
	var ranges []SequenceRange
	for sender, head := range store.GetHeads() {
		manifest.Ranges = append(manifest.Ranges, evidence.SequenceRange{First: 1, Last: head.LastSequence})
		ranges = append(ranges, SequenceRange{Sender: sender, First: 1, Last: math.MaxUint64})
	}
	var export bytes.Buffer
	writer, err := testGroup.NewExportWriter(&export, manifest, testGroup.NodeKeys[0])
	requireNoError(t, err)
	requireNoError(t, store.ScanDeliveries(t.Context(), ranges, writer.Write))
	requireNoError(t, writer.Close())
	requireNoError(t, checkReleases(t, export.Bytes()))
}

func TestArchiveFilesOfSplitRunsHaveAllReleaseTimes(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	store, w := openStoreWithSplitRuns(t, fs)
	w.archiveEverything(t, store)
	requireNoError(t, checkReleases(t, readPeriodFiles(t, fs)...))

	// The store has removed its local copy, so it writes the lost files from a peer's links.
	for _, path := range listPeriodFiles(fs) {
		requireNoError(t, fs.Remove(path))
	}
	store.retention.isListed.Store(false)
	requireNoError(t, store.ArchivePeriods(t.Context(), w.now, w.fetchLinks))
	requireNoError(t, checkReleases(t, readPeriodFiles(t, fs)...))
}

// writeUnsplitFile archives the links of openStoreWithSplitRuns as an earlier release did, in one file.
func writeUnsplitFile(t *testing.T, fs vfs.FS) (*Store, *workload) {
	t.Helper()
	store, w := openStoreWithSplitRuns(t, fs)
	writer := store.writer.Load()
	earlier := &archiver{store: store, writer: writer, files: writer.archive.periodFiles}
	plan := &periodfile.Plan{Span: periodfile.Span{End: uint64(len(w.model.deliveries))}, StartTime: startTime}
	for _, head := range store.GetHeads() {
		plan.Ranges = append(plan.Ranges, evidence.SequenceRange{First: 1, Last: head.LastSequence})
	}
	requireNoError(t, earlier.files.Create())
	requireNoError(t, earlier.writePlan(t.Context(), plan, earlier.newLinkSource()))
	w.archiveEverything(t, store)
	if checkReleases(t, readPeriodFiles(t, fs)...) == nil {
		t.Fatal("the unsplit file has all release times")
	}
	return store, w
}

func TestReviewSplitsAnEarlierArchiveFileWithSplitRuns(t *testing.T) {
	t.Parallel()
	fs, backup := vfs.NewMem(), archiveBackup{}
	store, w := writeUnsplitFile(t, fs)
	backup.copyNewFiles(t, fs)
	reviewAllReleases(t, store, store)
	requireNoError(t, checkReleases(t, readPeriodFiles(t, fs)...))
	paths := listPeriodFiles(fs)
	store.archive.hasCheckedRevisions.Store(false)
	if hasAdvanced, err := store.ReviewReleases(t.Context(), nil); hasAdvanced || err != nil {
		t.Errorf("result is %t and %v after the review, expected false and nil", hasAdvanced, err)
	}

	// A backup of new files has the earlier file beside its parts.
	backup.copyNewFiles(t, fs)
	requireNoError(t, store.Close())
	store = restoreSplitRuns(t, fs, backup, w)
	if actual := listPeriodFiles(fs); !slices.Equal(actual, paths) {
		t.Errorf("files are %q after the restore, expected %q", actual, paths)
	}

	// The earlier file has the only copy of a part that is damaged, or that an interrupted backup lacks.
	for _, path := range paths {
		for _, isMissing := range []bool{false, true} {
			incomplete := maps.Clone(backup)
			if incomplete[path] = []byte("damaged"); isMissing {
				delete(incomplete, path)
			}
			requireNoError(t, store.Close())
			store = restoreSplitRuns(t, fs, incomplete, w)
		}
	}
}

// restoreSplitRuns restores backup, and requires that the store ends up with all release times without a peer's links.
func restoreSplitRuns(t *testing.T, fs vfs.FS, backup archiveBackup, w *workload) *Store {
	t.Helper()
	backup.restoreFiles(t, fs)
	store := openStoreWithDefaultTuning(t, fs)
	for range 2 {
		requireNoError(t, store.ArchivePeriods(t.Context(), w.now, failFetch))
		_, _ = readStream(store, StreamOptions{}) // It finds a damaged file.
	}
	reviewAllReleases(t, store, store)
	requireNoError(t, checkReleases(t, readPeriodFiles(t, fs)...))
	requirePeriodFiles(t, fs, w.model)
	return store
}

// partFailingFS refuses, while isFailing, to install an archive file that does not start at ordinal 0.
type partFailingFS struct {
	vfs.FS
	isFailing *atomic.Bool
}

func (f *partFailingFS) Rename(source, target string) error {
	if f.isFailing.Load() && strings.HasSuffix(target, ".export") && !strings.Contains(target, "_000000000000-") {
		return syscall.ENOSPC
	}
	return f.FS.Rename(source, target)
}

func TestInterruptedSplitKeepsAllLinksAndContinues(t *testing.T) {
	t.Parallel()
	var isFailing atomic.Bool
	fs := &partFailingFS{FS: vfs.NewMem(), isFailing: &isFailing}
	store, w := writeUnsplitFile(t, fs)
	isFailing.Store(true)
	keepLinks := func(_ context.Context, links []evidence.Delivery) ([]evidence.Delivery, bool) { return links, true }
	for range 3 {
		var err error
		for hasAdvanced := true; hasAdvanced; {
			hasAdvanced, err = store.ReviewReleases(t.Context(), keepLinks)
		}
		if count := countSupersededFiles(fs, store); !errors.Is(err, syscall.ENOSPC) || count > 0 {
			t.Fatalf("error is %v with %d superseded files, expected ENOSPC and none", err, count)
		}
	}
	isFailing.Store(false)
	requireNoError(t, store.Close())
	backup := archiveBackup{}
	backup.copyNewFiles(t, fs)
	restoreSplitRuns(t, fs, backup, w)
}

func TestUpgradeSplitsAFileThatWasReviewedOnlyForItsCertificates(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	store, _ := writeUnsplitFile(t, fs)
	requireNoError(t, store.Close())
	loaded, err := store.readManifest()
	requireNoError(t, err)
	loaded.unreviewedCopies = periodfile.Span{}
	frame := encodeThirdReleaseManifest(store, &loaded)
	writeManifestFrame(t, fs, store, frame[:len(frame)-1])
	store = openStoreWithDefaultTuning(t, fs)
	reviewAllReleases(t, store, store)
	requireNoError(t, checkReleases(t, readPeriodFiles(t, fs)...))
}

func TestOlderStoreKeepsEachFetchedRunContiguous(t *testing.T) {
	t.Parallel()
	links, heads := buildSplitRuns()
	var anchors []evidence.Delivery
	now := startTime.Add(time.Minute)
	for sender, head := range heads {
		anchors = append(anchors, testGroup.Deliver(heads, now, testGroup.SignBatch(sender, head, now, evidence.Content{}))...)
	}
	store := openTestStore(t, vfs.NewMem())
	_, err := store.StartAt(anchors, now)
	requireNoError(t, err)
	_, err = store.FetchOlderLinks(t.Context(), func(context.Context, []uint64) ([]evidence.Delivery, error) { return links, nil })
	requireNoError(t, err)
	rows, err := store.archive.readRows(0, uint64(len(links)))
	requireNoError(t, err)
	if runCount := len(slices.CompactFunc(rows, func(a, b row) bool { return a.sender == b.sender })); runCount != len(heads) {
		t.Errorf("the older store has %d contiguous runs, expected %d", runCount, len(heads))
	}
}
