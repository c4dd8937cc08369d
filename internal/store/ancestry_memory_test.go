package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// A scan calls traceAncestry at each damaged row beyond the window, and holds the result meanwhile.
func TestAncestryMemoryDoesNotGrowWithTheRemovedLinks(t *testing.T) {
	t.Parallel()
	load, store := newWorkload(1), openRetainingStore(t, vfs.NewMem(), testRetention)
	windowSize := int(smallTuning.periodGroupSize / windowsPerGroup)
	for len(load.model.deliveries) < 2*markFanOut*windowSize {
		load.commitWithoutSnapshots(t, store, 8)
	}
	load.archiveEverything(t, store)
	a := store.archive
	covered := &progress{linkCount: a.getLinkCount(), heads: load.model.computeHeads()}
	// Only the predecessor digests prove a link without a row.
	requireNoError(t, a.rows.overwriteBytes(make([]byte, covered.locateRow(covered.linkCount)), 0))
	for _, stride := range []int{1, 7, 101} {
		var proven ancestry
		for ordinal := 0; ordinal < len(load.model.deliveries); ordinal += stride {
			if !proven.Contains(uint64(ordinal)) {
				requireNoError(t, a.traceAncestry(t.Context(), covered, &proven, uint64(ordinal)))
			}
			link, isFound := a.readAncestor(&proven, uint64(ordinal))
			if !isFound || link.Ready.Digest != load.model.deliveries[ordinal].Ready.Digest {
				t.Fatalf("the link at ordinal %d is not proven at stride %d", ordinal, stride)
			}
			if len(proven.digestPrefixes) > windowSize || len(proven.marks) > 2*markFanOut {
				t.Fatalf("the ancestry has %d prefixes and %d marks, expected at most %d and %d",
					len(proven.digestPrefixes), len(proven.marks), windowSize, 2*markFanOut)
			}
		}
	}
}
