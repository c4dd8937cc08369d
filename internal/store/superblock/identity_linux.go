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
	return status.Ino, getBirthTime(&status), err
}

// readBirthTime returns Unix nanoseconds, or 0 if that time is unknown. It does not follow a symbolic link.
func readBirthTime(path string) int64 {
	var status unix.Statx_t
	_ = unix.Statx(unix.AT_FDCWD, path, unix.AT_SYMLINK_NOFOLLOW, unix.STATX_BTIME, &status) // A failure leaves Mask 0.
	return getBirthTime(&status)
}

func getBirthTime(status *unix.Statx_t) int64 {
	if status.Mask&unix.STATX_BTIME == 0 {
		return 0
	}
	return time.Unix(status.Btime.Sec, int64(status.Btime.Nsec)).UnixNano()
}
