package store

import (
	"encoding/binary"
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

// A rebuild calls traceAncestry with the ordinal of the first damaged row, here 0, and holds the result during its scan.
func TestAncestryMemoryDoesNotGrowWithTheRemovedLinks(t *testing.T) {
	t.Parallel()
	load, store := newWorkload(1), openRetainingStore(t, vfs.NewMem(), testRetention)
	extendAndTraceHistory := func() (linkCount, byteCount int) {
		load.commitWithoutSnapshots(t, store, 8)
		load.archiveEverything(t, store)
		covered := &progress{linkCount: store.archive.getLinkCount(), heads: load.model.computeHeads()}
		proven, err := store.archive.traceAncestry(t.Context(), covered, 0)
		requireNoError(t, err)
		return len(load.model.deliveries), binary.Size(proven.digestPrefixes)
	}
	firstLinkCount, firstByteCount := extendAndTraceHistory()
	linkCount, byteCount := extendAndTraceHistory()
	var violation error
	if byteCount > firstByteCount {
		violation = fmt.Errorf("the ancestry has %d bytes for %d links and %d bytes for %d links, expected a constant size",
			firstByteCount, firstLinkCount, byteCount, linkCount)
	}
	knownbug.ExpectFailure(t, "K309", violation)
}
