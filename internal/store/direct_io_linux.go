package store

import (
	"os"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// setDirectIO switches O_DIRECT. A refusal is harmless, since every write is also synced.
func setDirectIO(file vfs.File, isEnabled bool) {
	if file.Fd() == vfs.InvalidFd {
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

// tryWriteAndSync has the effect of pwrite and fdatasync on the written range, in one system call: each blocking
// one wakes the runtime's monitor thread twice. If it returns false and no error, the caller writes all of data again.
func tryWriteAndSync(file vfs.File, data []byte, offset int64) (isDone bool, err error) {
	count, err := writeThroughRing(int(file.Fd()), data, offset)
	switch err { //nolint:errorlint // It is an Errno.
	case nil:
		return count == len(data), nil
	case unix.EINTR, unix.EINVAL, unix.ENOSYS, unix.EOPNOTSUPP, unix.EPERM: // EPERM comes from system call filters.
		return false, nil
	}
	return false, os.NewSyscallError("pwritev2", err)
}
