package index

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
	"github.com/hillcrest-clearing/quorate/internal/store/framing"
)

// FuzzRunCursor bypasses the checksums, which would otherwise reject nearly every input.
func FuzzRunCursor(f *testing.F) {
	f.Add([]byte{0, 1, 2, 3, 0, 2, 2}, []byte{1, 1, 4, 0})
	f.Fuzz(func(_ *testing.T, leaf, root []byte) {
		var content []byte
		fuzzed := &Run{cacheKey: lastCacheKey.Add(1)}
		for _, body := range [][]byte{leaf, root} {
			fuzzed.RootOffset = int64(len(content))
			content = append(framing.BeginFrame(content), body...)
			fuzzed.seed.SealFrame(content[fuzzed.RootOffset:], fuzzed.RootOffset)
		}
		fuzzed.file = disktest.AdaptFile(vfs.NewMemFile(content))
		for cursor := fuzzed.newCursor(indexEntry{}); cursor.advanceEntry(); {
			_ = cursor.entry
		}
	})
}
