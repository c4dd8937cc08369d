package api

import (
	"io"
	"net"
	"runtime"
	"strings"
	"syscall"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testheap"
)

// The loads with a write timeout come last.
func TestStalledClientsOfAllLimitsTogetherFitTheMemoryLimit(t *testing.T) {
	const maxSize, programSize, paddingSize, idleCount = 256 << 20, 30 << 20, 15_000, 4000
	f := startFixture(t)
	for range 8 {
		f.deliverTexts(1, "", strings.Repeat("x", 250_000))
	}
	for _, load := range []struct {
		count   int64
		request string
	}{
		{streamLimits.capacity, formatPaddedRead("/v1/stream", paddingSize)},
		{idleCount, formatPaddedRead("/v1/time", 0)},
		{evidenceLimits.capacity, formatPaddedRead("/v1/evidence/links?epoch=1&heights=0,0,0,0", paddingSize)},
		{lookupLimits.capacity, formatPaddedRead("/v1/bulletins/"+f.GetRoster().Members[1].Name+"/1", paddingSize)},
		{blockedWriteLimits.capacity, strings.Repeat(formatPaddedRead("/openapi.json", 0), 8)},
		{uploadLimits.capacity / (smallRequestSize + requestOverhead), formatPublish("/v1/bulletins", "",
			`{"body":"`+strings.Repeat("x", smallRequestSize-1000)+`"}`)},
	} {
		for range load.count {
			socket := dialWithSmallWindow(t, f.server.GetAddress())
			requireValue(io.WriteString(socket, load.request))(t)
			requireValue(socket.Read(make([]byte, 1)))(t)
		}
	}
	heapSize, stats := testheap.MeasureSize(), runtime.MemStats{}
	runtime.ReadMemStats(&stats)
	// A node lets the garbage grow to a third of the live heap.
	if size := programSize + heapSize*4/3 + int64(stats.StackInuse); size > maxSize {
		t.Errorf("a node with this heap needs %d MiB, expected at most %d", size>>20, maxSize>>20)
	}
}

// dialWithSmallWindow sets the receive buffer before the handshake, so that the kernel takes little of a response.
func dialWithSmallWindow(t *testing.T, address string) net.Conn {
	t.Helper()
	dialer := net.Dialer{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(descriptor uintptr) {
			requireNoError(t, syscall.SetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096))
		})
	}}
	socket := requireValue(dialer.Dial("tcp", address))(t)
	t.Cleanup(func() { socket.Close() })
	return socket
}

func TestUnfinishedHeadersTakeSharedMemory(t *testing.T) {
	const excessCount = 20
	f := startFixture(t).deliverSample()
	listener, allowedCount := f.server.listener.(*limitedListener), int(blockedReadLimits.reservedCount)
	sockets := f.openDetachedConnections(allowedCount + excessCount)
	holdSharedMemory(t, f.server.budget, sharedMemorySize)
	for _, socket := range sockets {
		requireValue(io.WriteString(socket, "GET /v1/time HTTP/1.1\r\n"))(t)
	}
	// After readHeaderTimeout none is left.
	waitUntil(t, "only the reads within the reservation are left", func() bool {
		blockedCount := listener.blockedReads.countLeases()
		return blockedCount > allowedCount/2 && listener.connections.countLeases() == maxAttachedCount+blockedCount
	})
	expectEqual(t, "the reads fit their reservation", listener.blockedReads.countLeases() <= allowedCount, true)
}
