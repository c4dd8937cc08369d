package superblock

import (
	"errors"
	"time"

	"golang.org/x/sys/unix"
)

// readIdentity returns a birthTime in Unix nanoseconds, or 0 if the kernel or the file system has none.
func readIdentity(descriptor int) (inode uint64, birthTime int64, err error) {
	var status unix.Statx_t
	err = unix.Statx(descriptor, "", unix.AT_EMPTY_PATH, unix.STATX_INO|unix.STATX_BTIME, &status)
	if errors.Is(err, unix.ENOSYS) || errors.Is(err, unix.EPERM) {
		inode, err = readInode(descriptor)
		return inode, 0, err
	}
	if status.Mask&unix.STATX_BTIME != 0 {
		birthTime = time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
	}
	return status.Ino, birthTime, err
}
