package api

import (
	"errors"
	"net"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// dropIncomingPackets makes socket acknowledge nothing, like a host without power.
func dropIncomingPackets(t *testing.T, socket net.Conn) {
	t.Helper()
	program := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K, K: 0}}
	requireNoError(t, requireValue(socket.(*net.TCPConn).SyscallConn())(t).Control(func(descriptor uintptr) {
		requireNoError(t, unix.SetsockoptSockFprog(int(descriptor), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &program))
	}))
}

func TestStreamsOfADeadHostYieldTheirSlots(t *testing.T) {
	t.Parallel()
	const line = "GET /v1/stream?from=now"
	f, sockets := startFixture(t), make([]net.Conn, streamLimits.capacity)
	for index := range sockets {
		var status int
		sockets[index], status = f.sendRawRequest(line, readToken, "")
		expectEqual(t, "status of a stream", status, http.StatusOK)
	}
	for _, socket := range sockets {
		dropIncomingPackets(t, socket)
	}
	violation := errors.New("a new stream gets 429 for 3 times readStallTimeout")
	for deadline := time.Now().Add(3 * readStallTimeout); violation != nil && time.Now().Before(deadline); {
		if _, status := f.sendRawRequest(line, readToken, ""); status == http.StatusOK {
			violation = nil
		} else {
			expectEqual(t, "status at the limit", status, http.StatusTooManyRequests)
		}
	}
	requireNoError(t, violation)
}
