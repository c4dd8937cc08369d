package faultnode

import (
	"io/fs"
	"math/rand/v2"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// DirectoryFault makes the calls on Path and below it fail with Errno. With ENOENT all fail, as on a volume that is not mounted.
// With another, each call fails with a probability of one half. An empty Path has no effect.
type DirectoryFault struct {
	Path  string
	Errno syscall.Errno
}

func (f *FS) checkDirectory(path string) error {
	const separator = string(filepath.Separator)
	fault := f.directoryFault.Load()
	if fault == nil || fault.Path == "" || !strings.HasPrefix(path+separator, fault.Path+separator) ||
		fault.Errno != syscall.ENOENT && rand.IntN(2) == 0 {
		return nil
	}
	return f.injectError("access", path, fault.Errno)
}

func callInDirectory[T any](f *FS, path string, call func(string) (T, error)) (result T, err error) {
	if err := f.checkDirectory(path); err != nil {
		return result, err
	}
	return call(path)
}

// Open implements disk.FS.
func (f *FS) Open(path string) (disk.File, error) {
	opened, err := callInDirectory(f, path, f.FS.Open)
	if err != nil {
		return nil, err
	}
	return readOnlyFile{File: opened, fs: f, path: path}, nil
}

// List implements disk.FS.
func (f *FS) List(path string) ([]string, error) { return callInDirectory(f, path, f.FS.List) }

// Stat implements disk.FS.
func (f *FS) Stat(path string) (fs.FileInfo, error) { return callInDirectory(f, path, f.FS.Stat) }

// readOnlyFile fails its reads as its directory does, unless that is only unmounted.
type readOnlyFile struct {
	disk.File
	fs   *FS
	path string
}

func (f readOnlyFile) checkRead() error {
	if fault := f.fs.directoryFault.Load(); fault != nil && fault.Errno == syscall.ENOENT {
		return nil
	}
	return f.fs.checkDirectory(f.path)
}

func (f readOnlyFile) Read(destination []byte) (int, error) {
	if err := f.checkRead(); err != nil {
		return 0, err
	}
	return f.File.Read(destination)
}

func (f readOnlyFile) ReadAt(destination []byte, offset int64) (int, error) {
	if err := f.checkRead(); err != nil {
		return 0, err
	}
	return f.File.ReadAt(destination, offset)
}
