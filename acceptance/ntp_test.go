package acceptance

import (
	"encoding/binary"
	"net"
	"sync/atomic"
	"testing"
	"time"
)

var (
	hostOrigin = time.Now()
	// trueOrigin is decades from the host's clock, and in NTP era 1.
	trueOrigin = time.Date(2061, time.March, 14, 9, 26, 53, 0, time.UTC)
)

func getTrueTime() time.Time { return trueOrigin.Add(time.Since(hostOrigin)) }

// ntpServer serves the true time plus offset, and claims an error bound of 122 µs plus addedError.
type ntpServer struct {
	connection net.PacketConn
	offset     atomic.Int64  // nanoseconds
	addedError atomic.Uint32 // units of 2^-16 s
	isSilent   atomic.Bool
}

func startNTPServer(t *testing.T) *ntpServer {
	t.Helper()
	connection, err := net.ListenPacket("udp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	server := &ntpServer{connection: connection}
	go server.serveRequests()
	return server
}

func (s *ntpServer) serveRequests() {
	query := make([]byte, 512)
	for {
		size, client, err := s.connection.ReadFrom(query)
		if err != nil {
			return
		}
		if size < 48 || s.isSilent.Load() {
			continue
		}
		timestamp := encodeNTPTime(getTrueTime().Add(time.Duration(s.offset.Load())))
		reply := make([]byte, 48)
		reply[0], reply[1], reply[3] = 4<<3|4, 1, 0xe2               // version 4, server mode, stratum 1, precision 2^-30 s
		binary.BigEndian.PutUint32(reply[4:], 8)                     // root delay, in units of 2^-16 s
		binary.BigEndian.PutUint32(reply[8:], 4+s.addedError.Load()) // root dispersion
		copy(reply[12:], "TEST")
		copy(reply[24:], query[40:48])
		for _, fieldOffset := range []int{16, 32, 40} { // reference, receive and transmit timestamps
			binary.BigEndian.PutUint64(reply[fieldOffset:], timestamp)
		}
		_, _ = s.connection.WriteTo(reply, client) // a lost datagram is a missed poll
	}
}

func encodeNTPTime(instant time.Time) uint64 {
	const secondsFrom1900To1970 = 2208988800
	return uint64(instant.Unix()+secondsFrom1900To1970)<<32 | uint64(instant.Nanosecond())<<32/1e9
}
