package api

import (
	"io"
	"net"
	"strings"
	"testing"
)

// /openapi.json has no slots, like /v1/time and every refusal.
func TestUnreadResponsesWithoutASlotAreLimited(t *testing.T) {
	const excessCount = 20
	f := startFixture(t)
	f.openStalledStreams(4)
	listener := f.server.listener.(*limitedListener)
	for range blockedWriteLimits.capacity + excessCount {
		socket := requireValue(net.Dial("tcp", f.server.GetAddress()))(t)
		t.Cleanup(func() { socket.Close() })
		requireNoError(t, socket.(*net.TCPConn).SetReadBuffer(4096))
		requireValue(io.WriteString(socket, strings.Repeat("GET /openapi.json HTTP/1.1\r\nHost: node\r\n\r\n", 50)))(t)
	}
	socket, status := f.sendRawRequest("GET /healthz", "", "") // The server has accepted the others before it.
	expectEqual(t, "status beside the blocked writes", status, 200)
	requireNoError(t, socket.Close())
	waitUntil(t, "only the streams and the writes within the limit are left", func() bool {
		blockedCount := listener.blockedWrites.countLeases()
		return blockedCount > int(blockedWriteLimits.capacity)/2 && listener.connections.countLeases() == blockedCount+4
	})
	expectEqual(t, "the streams are open", f.hasStreamCount(4), true)
}
