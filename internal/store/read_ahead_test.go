package store

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/store/framing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestReadAheadMatchesGrowingFile(t *testing.T) {
	t.Parallel()
	file, random := openTestStore(t, vfs.NewMem()).archive.records, rand.NewChaCha8([32]byte{})
	reader, offset, cachedCount := &readAhead{file: file}, int64(0), 0
	for step := range 4000 {
		if size, _ := file.getSizes(); step%200 == 0 && size < offset+2*readAheadSize {
			file.appendFrame(0, func(buffer []byte, _ int64) []byte {
				body := make([]byte, 3*readAheadSize)
				_, _ = random.Read(body) // It never fails.
				return append(buffer, body...)
			})
		}
		if step%300 == 0 {
			requireNoError(t, file.flushBuffer())
		}
		offset = max(0, offset+int64(random.Uint64()%3000)-800)
		size := 1 + random.Uint64()%2000
		actual, expected := make([]byte, size), make([]byte, size)
		requireNoError(t, framing.ReadPadded(reader, actual, offset))
		requireNoError(t, framing.ReadPadded(file, expected, offset))
		if !bytes.Equal(actual, expected) {
			t.Fatalf("%d bytes at offset %d differ from those of the file", size, offset)
		}
		if reader.hasRange(offset, len(actual)) {
			cachedCount++
		}
	}
	if cachedCount == 0 {
		t.Fatal("no read was served from the window")
	}
}
