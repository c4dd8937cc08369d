package timesource

import (
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// steppedCounter has the value that the test gives it.
type steppedCounter struct{ value time.Duration }

func (c *steppedCounter) Read() time.Duration { return c.value }
func (*steppedCounter) CountSuspends() uint64 { return 0 }

// startEchoServer returns the address of a server that sends each reply copyCount times.
func startEchoServer(tb testing.TB, copyCount int) string {
	tb.Helper()
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = server.Close() })
	go func() {
		for packet := make([]byte, headerSize); ; {
			_, client, err := server.ReadFrom(packet)
			if err != nil {
				return
			}
			// A server's reply of stratum 1, whose origin and other timestamps equal the query's transmit timestamp.
			packet[0], packet[stratumOffset], packet[precisionOffset] = 4<<3|4, 1, 0xec
			copy(packet[originOffset:], packet[transmitOffset:])
			copy(packet[originOffset+8:], packet[transmitOffset:])
			for range copyCount {
				_, _ = server.WriteTo(packet, client)
			}
		}
	}()
	return server.LocalAddr().String()
}

// The result includes the work of the server.
func BenchmarkQueryOnSharedSocket(b *testing.B) {
	source := &ntpSource{counter: &steppedCounter{value: time.Second}, address: startEchoServer(b, 1)}
	defer source.socket.closeConnection()
	var before, after unix.Rusage
	b.ReportAllocs()
	_ = unix.Getrusage(unix.RUSAGE_SELF, &before)
	for b.Loop() {
		// A source's timestamps are stored until its socket is replaced.
		source.socket.transmitTimestamps = source.socket.transmitTimestamps[:0]
		if _, err := source.ReadSample(b.Context()); err != nil {
			b.Fatal(err)
		}
	}
	_ = unix.Getrusage(unix.RUSAGE_SELF, &after)
	b.ReportMetric(float64(after.Utime.Nano()+after.Stime.Nano()-before.Utime.Nano()-before.Stime.Nano())/float64(b.N), "cpu-ns/op")
}

func TestQueriesBetweenPollsShareASocketAndSkipCopies(t *testing.T) {
	localCounter := &steppedCounter{value: time.Second}
	source := &ntpSource{counter: localCounter, address: startEchoServer(t, 2)}
	defer source.socket.closeConnection()
	for index, expectsReuse := range []bool{false, true, false, true} {
		previous := source.socket.Conn
		if _, err := source.ReadSample(t.Context()); err != nil || (source.socket.Conn == previous) != expectsReuse {
			t.Fatalf("query %d: error %v and reuse %t, expected none and %t", index, err, source.socket.Conn == previous, expectsReuse)
		}
		localCounter.value += maxSocketAge / 2
	}
}

func TestOnlyTheHostClockAndLoopbackServersAreOnHost(t *testing.T) {
	for address, expected := range map[string]bool{
		"system": true, "ntp://127.0.0.1:123": true, "ntp://[::1]:123": true, "nts://LocalHost": true,
		"ntp://192.0.2.1:123": false, "nts://time.alder.example": false, "phc:///dev/ptp0": false,
	} {
		if isOnHost := (Settings{Address: address}).IsOnHost(); isOnHost != expected {
			t.Errorf("IsOnHost is %t for %q, expected %t", isOnHost, address, expected)
		}
	}
}
