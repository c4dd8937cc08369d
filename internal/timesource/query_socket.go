package timesource

import (
	"context"
	"net"
	"slices"
	"time"
)

// maxSocketAge is the default time_poll_interval.
const maxSocketAge = 250 * time.Millisecond

// querySocket lets the queries between two polls share a socket and a DNS lookup. The zero value has no connection.
type querySocket struct {
	net.Conn
	address string
	// connectedAt is a counter value.
	connectedAt time.Duration
	// transmitTimestamps has that of each query on the connection, in order.
	transmitTimestamps [][8]byte
}

// connectToServer prepares a query to address at the counter value now.
func (s *querySocket) connectToServer(ctx context.Context, address string, now time.Duration) (err error) {
	if s.Conn == nil || address != s.address || now-s.connectedAt >= maxSocketAge {
		s.closeConnection()
		s.address, s.connectedAt, s.transmitTimestamps = address, now, nil
		s.Conn, err = new(net.Dialer).DialContext(ctx, "udp", address)
	}
	return err
}

func (s *querySocket) closeConnection() {
	if s.Conn != nil {
		_ = s.Conn.Close()
		s.Conn = nil
	}
}

func (s *querySocket) Write(query []byte) (int, error) {
	s.transmitTimestamps = append(s.transmitTimestamps, [8]byte(query[transmitOffset:]))
	return s.Conn.Write(query)
}

// Read skips copies of the replies to earlier queries.
func (s *querySocket) Read(buffer []byte) (int, error) {
	for earlier := s.transmitTimestamps[:len(s.transmitTimestamps)-1]; ; {
		size, err := s.Conn.Read(buffer)
		if err != nil || size < headerSize || !slices.Contains(earlier, [8]byte(buffer[originOffset:])) {
			return size, err
		}
	}
}

// Close keeps the connection, since package ntp calls it after each query.
func (*querySocket) Close() error { return nil }
