package store

import (
	"cmp"
	"errors"
	"io/fs"
	"os"
	"slices"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// agedFS reports each change as an hour older than it is.
type agedFS struct{ disk.FS }

type agedInfo struct{ fs.FileInfo }

func (f agedFS) Stat(path string) (fs.FileInfo, error) {
	info, err := f.FS.Stat(path)
	return agedInfo{info}, err
}

func (i agedInfo) ModTime() time.Time { return i.FileInfo.ModTime().Add(-time.Hour) }

func (agedInfo) Sys() any { return nil }

func getFileSize(t *testing.T, path string) int64 {
	t.Helper()
	info, err := os.Stat(path)
	requireNoError(t, err)
	return info.Size()
}

func TestImportWaitsForACopyThatHasWrittenOnlyTheEnd(t *testing.T) {
	t.Parallel()
	const blockSize = 4096
	for _, isPreallocated := range []bool{false, true} {
		f, paths, store := createArchiveOnDisk(t, agedFS{disk.OS})
		path := slices.MaxFunc(paths, func(left, right string) int { return cmp.Compare(getFileSize(t, left), getFileSize(t, right)) })
		content, err := os.ReadFile(path)
		requireNoError(t, errors.Join(err, os.Remove(path)))
		if len(content) < blockSize+100 {
			t.Fatalf("%s has %d bytes, expected at least %d", path, len(content), blockSize+100)
		}
		copied, err := os.Create(path)
		requireNoError(t, err)
		t.Cleanup(func() { copied.Close() })
		if isPreallocated {
			requireNoError(t, unix.Fallocate(int(copied.Fd()), 0, 0, int64(len(content))))
		}
		_, err = copied.WriteAt(content[blockSize:], blockSize)
		requireNoError(t, err)
		if offset, err := copied.Seek(0, unix.SEEK_HOLE); err != nil || offset != 0 {
			t.Skipf("the file system of %s reports no hole at offset 0: %d, %v", path, offset, err)
		}
		for range 2 { // The first import has read the unwritten block.
			requireMissingFile(t, f.importArchive(store), path)
		}
		_, err = copied.WriteAt(content[:blockSize], 0)
		requireNoError(t, err)
		f.requireCompleteImport(store)
	}
}
