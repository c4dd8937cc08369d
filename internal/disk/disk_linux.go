package disk

import (
	"errors"
	"io/fs"
	"os"
	"syscall"
	"time"

	"golang.org/x/sys/unix"
)

// lockCommand takes a lock of the open file, which also excludes this process, and the process-wide lock of the first release.
const lockCommand = unix.F_OFD_SETLK

func getBlockSize(status *unix.Statfs_t) uint64 { return uint64(status.Frsize) }

func (f *osFile) SyncData() error { return unix.Fdatasync(int(f.descriptor)) }

func (f *osFile) StartWriteback(size int64) error {
	err := unix.SyncFileRange(int(f.descriptor), 0, size, unix.SYNC_FILE_RANGE_WAIT_BEFORE|unix.SYNC_FILE_RANGE_WRITE)
	if errors.Is(err, unix.ENOSYS) {
		return f.SyncData()
	}
	return err
}

// SetDirectIO switches O_DIRECT. It ignores a refusal, so the caller must still sync its writes.
func SetDirectIO(file File, isEnabled bool) {
	if file.Fd() == InvalidFd {
		return
	}
	flags, err := unix.FcntlInt(file.Fd(), unix.F_GETFL, 0)
	if err != nil {
		return
	}
	if flags &^= unix.O_DIRECT; isEnabled {
		flags |= unix.O_DIRECT
	}
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETFL, flags)
}

// DropCachedPages asks the kernel to forget the clean pages of file, so that the next read reaches the device.
func DropCachedPages(file File) {
	if file.Fd() != InvalidFd {
		_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED) // It is only advice.
	}
}

// HasUnwrittenBlocks reports whether the file system knows of a hole or a preallocated block among the size bytes of file.
// It moves the file's offset.
func HasUnwrittenBlocks(file File, size int64) bool {
	if file.Fd() == InvalidFd {
		return false
	}
	DropCachedPages(file) // A preallocated block counts as data while a read has it cached.
	offset, err := unix.Seek(int(file.Fd()), 0, unix.SEEK_HOLE)
	return err == nil && offset < size
}

// GetChangeTime returns the ctime of info, or its modification time if it is not from the operating system.
func GetChangeTime(info fs.FileInfo) time.Time {
	if status, isKnown := info.Sys().(*syscall.Stat_t); isKnown {
		return time.Unix(status.Ctim.Unix())
	}
	return info.ModTime()
}

// FreeBlocks makes size bytes of file from offset a hole. It does nothing on a file system without holes.
func FreeBlocks(file File, offset, size int64) error {
	if file.Fd() == InvalidFd {
		return nil
	}
	err := unix.Fallocate(int(file.Fd()), unix.FALLOC_FL_PUNCH_HOLE|unix.FALLOC_FL_KEEP_SIZE, offset, size)
	if errors.Is(err, errors.ErrUnsupported) {
		return nil
	}
	return os.NewSyscallError("fallocate", err)
}

// GetAllocatedSize returns the size of info without its holes, as far as they are known.
func GetAllocatedSize(info fs.FileInfo) int64 {
	const blockSize = 512
	if status, isKnown := info.Sys().(*syscall.Stat_t); isKnown {
		return min(info.Size(), status.Blocks*blockSize)
	}
	return info.Size()
}
