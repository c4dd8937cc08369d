package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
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
