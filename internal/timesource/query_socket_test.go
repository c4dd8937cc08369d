package timesource

import (
	"net"
	"testing"
	"time"
)

// steppedCounter has the value that the test gives it.
type steppedCounter struct{ value time.Duration }

func (c *steppedCounter) Read() time.Duration { return c.value }
func (*steppedCounter) CountSuspends() uint64 { return 0 }

// The server sends each reply twice.
func TestQueriesBetweenPollsShareASocketAndSkipCopies(t *testing.T) {
	server, err := net.ListenPacket("udp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer server.Close()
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
			for range 2 {
				_, _ = server.WriteTo(packet, client)
			}
		}
	}()
	localCounter := &steppedCounter{value: time.Second}
	source := &ntpSource{counter: localCounter, address: server.LocalAddr().String()}
	defer source.socket.closeConnection()
	for index, expectsReuse := range []bool{false, true, false, true} {
		previous := source.socket.Conn
		if _, err := source.ReadSample(t.Context()); err != nil || (source.socket.Conn == previous) != expectsReuse {
			t.Fatalf("query %d: error %v and reuse %t, expected none and %t", index, err, source.socket.Conn == previous, expectsReuse)
		}
		localCounter.value += maxSocketAge / 2
	}
}
