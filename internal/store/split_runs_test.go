package store

import (
	"bytes"
	"context"
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/knownbug"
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

func openStoreWithSplitRuns(t *testing.T, fs vfs.FS) (*Store, *workload) {
	t.Helper()
	options, w := newTestOptions(fs), newWorkload(0)
	options.Retention = testRetention
	store, err := openStore(options, defaultTuning)
	requireNoError(t, err)
	t.Cleanup(func() { store.Close() })
	links, _ := buildSplitRuns()
	w.commitWrites(t, store, []Write{{Deliveries: links}})
	return store, w
}

// checkReleases returns an error unless exports have the bulletins of buildSplitRuns, each with a release time.
func checkReleases(t *testing.T, exports ...[]byte) error {
	t.Helper()
	const expectedCount = 4 * 14
	releasedCount := 0
	for _, export := range exports {
		_, err := testGroup.VerifyExport(bytes.NewReader(export), func(bulletin *evidence.ExportedBulletin) error {
			if bulletin.Release != nil {
				releasedCount++
			}
			return nil
		})
		requireNoError(t, err)
	}
	if releasedCount != expectedCount {
		return fmt.Errorf("%d bulletins have a release time, expected %d", releasedCount, expectedCount)
	}
	return nil
}

func readPeriodFiles(t *testing.T, fs vfs.FS) (files [][]byte) {
	t.Helper()
	for _, path := range listPeriodFiles(fs) {
		editFile(t, fs, path, func(data []byte) []byte {
			files = append(files, data)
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

// An earlier release wrote all links of a period to one file.
func TestReviewSplitsAnEarlierArchiveFileWithSplitRuns(t *testing.T) {
	t.Parallel()
	fs := vfs.NewMem()
	store, w := openStoreWithSplitRuns(t, fs)
	writer := store.writer.Load()
	earlier := &archiver{store: store, writer: writer, files: writer.archive.periodFiles}
	plan := &periodfile.Plan{Span: periodfile.Span{End: uint64(len(w.model.deliveries))}, StartTime: startTime}
	for _, head := range store.GetHeads() {
		plan.Ranges = append(plan.Ranges, evidence.SequenceRange{First: 1, Last: head.LastSequence})
	}
	requireNoError(t, earlier.files.Create(false))
	requireNoError(t, earlier.writePlan(t.Context(), plan, earlier.newLinkSource()))
	w.archiveEverything(t, store)
	reviewAllReleases(t, store, store)
	knownbug.ExpectFailure(t, "F241", checkReleases(t, readPeriodFiles(t, fs)...))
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
