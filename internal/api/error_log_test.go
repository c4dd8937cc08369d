package api

import (
	"io"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestTCPHealthCheckLogsNothing(t *testing.T) {
	f := newTLSFixture(t)
	logFile := requireValue(os.Create(filepath.Join(t.TempDir(), "log")))(t)
	t.Cleanup(func() { logFile.Close() })
	f.config.Logger = slog.New(slog.NewTextHandler(logFile, &slog.HandlerOptions{Level: slog.LevelWarn}))
	address := f.startServer().server.GetAddress()
	connect := func() *net.TCPConn { return requireValue(net.Dial("tcp", address))(t).(*net.TCPConn) }
	reset := connect()
	requireNoError(t, reset.SetLinger(0)) // HAProxy ends its checks with a reset.
	requireNoError(t, reset.Close())
	for _, text := range []string{"", "not TLS"} {
		connection := connect()
		requireValue(io.WriteString(connection, text))(t)
		requireNoError(t, connection.CloseWrite())
		_, _ = io.Copy(io.Discard, connection) // The server logs before it closes.
		connection.Close()
	}
	text := string(requireValue(os.ReadFile(logFile.Name()))(t))
	expectEqual(t, "handshake errors in "+text, strings.Count(text, "TLS handshake error"), 1)
}
