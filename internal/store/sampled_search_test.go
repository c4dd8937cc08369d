package store

import (
	"errors"
	"fmt"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/knownbug"
	"github.com/hillcrest-clearing/quorate/internal/store/periodfile"
)

// A node reports history_unavailable a minute after CanRepairLinks has become true. The result depends on the random probes.
func TestSuppliedLinkBetweenTwoLossesIsRestoredBeforeTheGapCountsAsLost(t *testing.T) {
	t.Parallel()
	load, fs, store := openMovedHistory(t)
	linkCount := uint64(len(load.model.deliveries))
	ordinal := linkCount / 2
	for load.model.deliveries[ordinal].Certificate == nil || ordinal+1 == findPeriodFile(t, store, ordinal).End {
		ordinal++
	}
	fetch, _ := load.newLossyFetch(periodfile.Span{End: ordinal}, periodfile.Span{First: ordinal + 1, End: linkCount})
	for _, path := range listPeriodFiles(fs) {
		requireNoError(t, fs.Remove(path))
	}
	runPass := func() bool {
		return errors.Is(store.ArchivePeriods(t.Context(), load.now, fetch), errNotSupplied) && store.CanRepairLinks()
	}
	waitUntil(t, "the gap counts as lost", runPass)
	var violation error
	if err := readMovedLink(store, ordinal); err != nil {
		violation = fmt.Errorf("the gap counts as lost while a peer supplies ordinal %d: %w", ordinal, err)
	}
	knownbug.ReportRace(t, "F168", violation)
	waitUntil(t, "a later pass restores the supplied link", func() bool { return runPass() && readMovedLink(store, ordinal) == nil })
}
