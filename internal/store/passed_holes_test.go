package store

import (
	"slices"
	"syscall"
	"testing"
)

func TestFullDiskMovesTheLinksAboveAnUndeclaredHole(t *testing.T) {
	t.Parallel()
	for name, isDeclared := range map[string]bool{"declared": true, "supplied": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newAdoptionFixture(t, 1)
			f.giveUpFile(f.paths[0])
			options := newTestOptions(f.fs)
			options.Retention, options.IsCopy = testRetention, true
			store, err := openStore(options, smallTuning)
			requireNoError(t, err)
			defer store.Close()
			requireNoError(t, f.importArchive(store))
			waitUntil(t, "the rebuild", func() bool { return !store.IsRebuilding() })
			missing := listDamagedLinks(store, maxSuspectCount)
			for range 2 { // The first round cuts the archive.
				store.ReportWriteFailure(syscall.ENOSPC)
				requireNoError(t, store.ArchivePeriods(t.Context(), f.now, failFetch))
				_, err = store.Recover()
				requireNoError(t, err)
			}
			waitUntil(t, "the same missing links", func() bool { return slices.Equal(listDamagedLinks(store, maxSuspectCount), missing) })
			if size := store.GetStats().ArchiveBytes; size > 0 || len(missing) == 0 {
				t.Fatalf("the data directory has %d bytes of links and %d holes, expected 0 and at least 1", size, len(missing))
			}
			fetch := f.fetchLinks
			if isDeclared {
				store.SetLosses(missing)
				fetch = failFetch
			}
			waitUntil(t, "a complete store", func() bool {
				_ = store.Repair(f.model.deliveries) // It fails during a rebuild.
				return store.ArchivePeriods(t.Context(), f.now, fetch) == nil && store.HasAllLinks()
			})
			if !isDeclared {
				f.requireHistory(f.fs, store)
			}
		})
	}
}
