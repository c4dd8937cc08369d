//go:build !linux

package disk

import (
	"io/fs"
	"time"

	"golang.org/x/sys/unix"
)

const lockCommand = unix.F_SETLK

func getBlockSize(status *unix.Statfs_t) uint64 { return uint64(status.Bsize) }

func (f *osFile) SyncData() error { return f.Sync() }

func (f *osFile) StartWriteback(int64) error { return f.Sync() }

// SetDirectIO does nothing on this system.
func SetDirectIO(File, bool) {}

// DropCachedPages does nothing on this system.
func DropCachedPages(File) {}

// HasUnwrittenBlocks returns false on this system.
func HasUnwrittenBlocks(File, int64) bool { return false }

// GetChangeTime returns the modification time on this system.
func GetChangeTime(info fs.FileInfo) time.Time { return info.ModTime() }

// FreeBlocks does nothing on this system.
func FreeBlocks(File, int64, int64) error { return nil }

// GetAllocatedSize returns the size of info on this system.
func GetAllocatedSize(info fs.FileInfo) int64 { return info.Size() }
