package rawio

import (
	"net"

	"golang.org/x/sys/unix"
)

// LimitUnsentBytes keeps a peer or client that reads nothing from holding megabytes of the kernel's memory,
// which count toward the node's cgroup. It does not limit the bytes in flight. A failure only loses that bound.
func LimitUnsentBytes(socket *net.TCPConn, size int) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) {
			_ = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT, size)
		})
	}
}
