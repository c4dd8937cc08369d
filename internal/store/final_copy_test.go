package store

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/store/framing"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

func TestCopyAllLinksAwaitsNoReviewAndRemovesNoLink(t *testing.T) {
	t.Parallel()
	_, unconfirmed := buildConfirmedChain(100)
	fs := vfs.NewMem()
	store := openStoreWithLinks(t, fs, unconfirmed)
	if unreviewed := store.archive.getProgress().unreviewed; unreviewed.First >= unreviewed.End {
		t.Fatalf("the unreviewed ordinals are %v, expected some", unreviewed)
	}
	requireNoError(t, store.CopyAllLinks(t.Context()))
	fileCount := len(listPeriodFiles(fs))
	requireNoError(t, store.CopyAllLinks(t.Context()))
	if count := len(listPeriodFiles(fs)); count != fileCount {
		t.Errorf("a second call leaves %d files, expected %d", count, fileCount)
	}
	if count := store.archive.getProgress().copiedCount; count != uint64(len(unconfirmed)) {
		t.Errorf("%d links are copied, expected %d", count, len(unconfirmed))
	}
	requireRemovedCount(t, store, 0)
}

func TestCopyAllLinksFillsANewDirectory(t *testing.T) {
	t.Parallel()
	_, links := buildConfirmedChain(100)
	fs := vfs.NewMem()
	store := openStoreWithLinks(t, fs, links)
	requireNoError(t, store.CopyAllLinks(t.Context()))
	requireNoError(t, errors.Join(store.Close(), fs.RemoveAll(testRetention.Directory)))
	requireNoError(t, periodfile.MarkRoot(disktest.Adapt(fs), testRetention.Directory))
	store = openRetainingStore(t, fs, testRetention)
	requireNoError(t, store.CopyAllLinks(t.Context()))
	if missing := listOrdinalsWithoutFile(t, store); len(missing) > 0 {
		t.Errorf("the ordinals %v have no file, expected none", missing)
	}
}

func TestCopyAllLinksContinuesAfterADamagedLink(t *testing.T) {
	t.Parallel()
	const damagedOrdinal = 47
	paired, single := buildConfirmedChain(100)
	for _, test := range []struct {
		links    []evidence.Delivery
		expected []uint64
	}{
		{single, []uint64{damagedOrdinal}},
		{paired, []uint64{damagedOrdinal - 1, damagedOrdinal}}, // The damaged link has the certificate of its predecessor.
	} {
		fs := vfs.NewMem()
		store := openStoreWithLinks(t, fs, test.links)
		damaged, err := store.archive.readRow(damagedOrdinal)
		requireNoError(t, errors.Join(err, store.Close()))
		offset := damaged.offset + framing.HeaderSize
		flipBit(t, fs, formatFileName(archivePrefix, uint64(offset/smallTuning.segmentSize)), offset%smallTuning.segmentSize)
		store = openRetainingStore(t, fs, testRetention)
		if err := store.CopyAllLinks(t.Context()); err == nil {
			t.Error("CopyAllLinks has no error, expected one for the damaged link")
		}
		if missing := listOrdinalsWithoutFile(t, store); !slices.Equal(missing, test.expected) {
			t.Errorf("the ordinals %v have no file, expected only %v", missing, test.expected)
		}
	}
}

func listOrdinalsWithoutFile(t *testing.T, store *Store) (missing []uint64) {
	t.Helper()
	for ordinal := range store.archive.getLinkCount() {
		file, err := store.archive.periodFiles.FindFile(ordinal)
		if requireNoError(t, err); file.Name == "" {
			missing = append(missing, ordinal)
		}
	}
	return missing
}
