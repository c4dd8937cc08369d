package store

import (
	"flag"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/disk/disktest"
)

var crashSeedCount = flag.Int("seeds", 4, "number of seeds of a randomized fault test; the power loss test uses three times as many")

func listTestFiles(tb testing.TB, fs vfs.FS, prefixes ...string) []string {
	tb.Helper()
	names, err := directory{fs: disktest.Adapt(fs), path: testDirectory}.listFiles(prefixes...)
	requireNoError(tb, err)
	slices.Sort(names)
	return names
}

func readTestFile(tb testing.TB, fs vfs.FS, name string) []byte {
	tb.Helper()
	file, err := fs.Open(fs.PathJoin(testDirectory, name))
	requireNoError(tb, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	requireNoError(tb, err)
	return content
}

// writeTestFile durably replaces a file that no store has open.
func writeTestFile(tb testing.TB, fs vfs.FS, name string, content []byte) {
	tb.Helper()
	file, err := fs.Create(fs.PathJoin(testDirectory, name), vfs.WriteCategoryUnspecified)
	requireNoError(tb, err)
	defer file.Close()
	_, err = file.WriteAt(content, 0)
	requireNoError(tb, err)
	requireNoError(tb, file.Sync())
	requireNoError(tb, directory{fs: disktest.Adapt(fs), path: testDirectory}.syncEntries())
}

// flipBit changes one bit in place, so that an open store sees the change.
func flipBit(tb testing.TB, fs vfs.FS, name string, offset int64) {
	tb.Helper()
	file, err := fs.OpenReadWrite(fs.PathJoin(testDirectory, name), vfs.WriteCategoryUnspecified)
	requireNoError(tb, err)
	defer file.Close()
	var octet [1]byte
	_, err = file.ReadAt(octet[:], offset)
	requireNoError(tb, err)
	octet[0] ^= 1 << (offset % 8)
	_, err = file.WriteAt(octet[:], offset)
	requireNoError(tb, err)
	requireNoError(tb, file.Sync())
}
