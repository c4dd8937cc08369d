package rawio

import (
	"net"
	"time"

	"golang.org/x/sys/unix"
)

// MeasureSilence returns the time since the last acknowledgment on socket, if the kernel is retransmitting or probing. Otherwise it is 0.
func MeasureSilence(socket *net.TCPConn) (silence time.Duration) {
	if raw, err := socket.SyscallConn(); err == nil {
		_ = raw.Control(func(descriptor uintptr) { // It fails only for a closed socket.
			info, err := unix.GetsockoptTCPInfo(int(descriptor), unix.IPPROTO_TCP, unix.TCP_INFO)
			if err == nil && (info.Retransmits > 0 || info.Probes > 1) {
				silence = time.Duration(info.Last_ack_recv) * time.Millisecond
			}
		})
	}
	return silence
}
