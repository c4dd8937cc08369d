package main

import (
	"math"
	"os"

	"golang.org/x/sys/unix"
)

// measureUnreadSize returns an upper bound of the bytes in a pipe, or in the send queue of a socket, and whether its reader has closed it.
func measureUnreadSize(file *os.File, isSocket bool) (size int64, isClosed bool) {
	request := uint(unix.TIOCINQ) // FIONREAD
	if isSocket {
		request = unix.SIOCOUTQ
	}
	count, err := unix.IoctlGetUint32(int(file.Fd()), request)
	descriptors := []unix.PollFd{{Fd: int32(file.Fd())}}
	_, _ = unix.Poll(descriptors, 0) // After an error, Revents is 0.
	isClosed = descriptors[0].Revents&(unix.POLLERR|unix.POLLHUP) != 0
	// A closed pipe keeps its unread bytes, and a closed socket discards them.
	if err != nil || isSocket && isClosed {
		return math.MaxInt64, isClosed
	}
	return int64(count), isClosed
}
