package store

import (
	"context"
	"errors"
	"sync"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// The operator puts the files back while the store waits for a link that no peer has.
func TestRefillKeepsAFileThatHasReturnedMeanwhile(t *testing.T) {
	t.Parallel()
	load, fs, store := openMovedHistory(t)
	paths, first := listPeriodFiles(fs), findPeriodFile(t, store, 0)
	for _, path := range paths {
		requireNoError(t, fs.Rename(path, "/"+fs.PathBase(path)))
	}
	returnFiles := sync.OnceFunc(func() {
		for _, path := range paths {
			requireNoError(t, fs.Rename("/"+fs.PathBase(path), path))
		}
	})
	lossyFetch, _ := load.newLossyFetch(periodfile.Span{First: first.End - 1, End: first.End})
	fetch := func(ctx context.Context, heights []uint64) ([]evidence.Delivery, error) {
		links, err := lossyFetch(ctx, heights)
		if err != nil {
			returnFiles()
		}
		return links, err
	}
	if err := store.ArchivePeriods(t.Context(), load.now, fetch); !errors.Is(err, errNotSupplied) {
		t.Fatalf("error is %v, expected %v", err, errNotSupplied)
	}
	requireNoError(t, store.ArchivePeriods(t.Context(), load.now, fetch))
	for ordinal := range load.model.deliveries {
		requireNoError(t, readMovedLink(store, uint64(ordinal)))
	}
	if !store.HasAllLinks() {
		t.Error("HasAllLinks is false, expected that the returned files have all links")
	}
}
