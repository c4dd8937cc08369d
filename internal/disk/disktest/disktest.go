// Package disktest gives tests Pebble's file systems, which can crash in memory and inject errors, as a disk.FS.
package disktest

import (
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hillcrest-clearing/quorate/internal/disk"
)

// Adapt returns fileSystem as a disk.FS.
func Adapt(fileSystem vfs.FS) disk.FS { return adaptedFS{fileSystem} }

// AdaptFile returns file as a disk.File.
func AdaptFile(file vfs.File) disk.File { return adaptedFile{file} }

// CreateMemoryFile returns an empty file in memory.
func CreateMemoryFile() (disk.File, error) { return Adapt(vfs.NewMem()).Create("file") }

type adaptedFS struct{ vfs.FS }

func adaptResult(file vfs.File, err error) (disk.File, error) {
	if err != nil {
		return nil, err
	}
	return AdaptFile(file), nil
}

func (a adaptedFS) Create(path string) (disk.File, error) {
	return adaptResult(a.FS.Create(path, vfs.WriteCategoryUnspecified))
}

func (a adaptedFS) OpenReadWrite(path string) (disk.File, error) {
	return adaptResult(a.FS.OpenReadWrite(path, vfs.WriteCategoryUnspecified))
}

func (a adaptedFS) Open(path string) (disk.File, error) { return adaptResult(a.FS.Open(path)) }

func (a adaptedFS) OpenDir(path string) (disk.File, error) { return adaptResult(a.FS.OpenDir(path)) }

func (a adaptedFS) Stat(path string) (fs.FileInfo, error) { return a.FS.Stat(path) }

func (a adaptedFS) GetUsage(path string) (availableBytes, totalBytes uint64, err error) {
	usage, err := a.GetDiskUsage(path)
	return usage.AvailBytes, usage.TotalBytes, err
}

type adaptedFile struct{ vfs.File }

func (a adaptedFile) Stat() (fs.FileInfo, error) { return a.File.Stat() }

func (a adaptedFile) StartWriteback(size int64) error {
	_, err := a.SyncTo(size)
	return err
}
