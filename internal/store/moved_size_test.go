package store

import "testing"

func TestHistoryBytesIncludeMovedLinks(t *testing.T) {
	t.Parallel()
	load, fs, store := openMovedHistory(t)
	expected := store.GetStats().ArchiveBytes
	for _, path := range listPeriodFiles(fs) {
		info, err := fs.Stat(path)
		requireNoError(t, err)
		expected += info.Size()
	}
	for range 2 {
		load.archiveEverything(t, store)
		if size := store.CountHistoryBytes(); size != expected {
			t.Fatalf("CountHistoryBytes is %d, expected %d", size, expected)
		}
		requireNoError(t, store.Close())
		store = openRetainingStore(t, fs, testRetention)
	}
}
