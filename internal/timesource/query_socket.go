package timesource

import (
	"context"
	"errors"
	"net"
	"slices"
	"syscall"
	"time"
)

// maxSocketAge is the default time_poll_interval.
const maxSocketAge = 250 * time.Millisecond

// maxTimeoutCount timeouts in a row make a socket try the next address of its server's name. It remembers maxFailedCount addresses.
const maxTimeoutCount, maxFailedCount = 3, 16

var errAddressFailed = errors.New("the address has failed before")

// querySocket lets the queries between two polls share a socket and a DNS lookup. The zero value has no connection.
type querySocket struct {
	net.Conn
	address string
	// connectedAt is a counter value.
	connectedAt time.Duration
	// transmitTimestamps has that of each query on the connection, in order.
	transmitTimestamps [][8]byte
	// failedAddresses are resolved addresses, which get no query until all others have failed too.
	failedAddresses []string
	timeoutCount    int
	// resolver is nil for the host's.
	resolver *net.Resolver
}

// connectToServer prepares a query to address at the counter value now.
func (s *querySocket) connectToServer(ctx context.Context, address string, now time.Duration) (err error) {
	if s.Conn == nil || address != s.address || now-s.connectedAt >= maxSocketAge {
		s.closeConnection()
		s.address, s.connectedAt, s.transmitTimestamps = address, now, nil
		dialer := net.Dialer{Resolver: s.resolver, Control: s.skipFailedAddress}
		if s.Conn, err = dialer.DialContext(ctx, "udp", address); err != nil && len(s.failedAddresses) > 0 {
			s.failedAddresses = nil
			s.Conn, err = dialer.DialContext(ctx, "udp", address)
		}
	}
	return err
}

// skipFailedAddress makes a net.Dialer continue with the next address.
func (s *querySocket) skipFailedAddress(_, address string, _ syscall.RawConn) error {
	if slices.Contains(s.failedAddresses, address) {
		return errAddressFailed
	}
	return nil
}

// recordResult takes the result of a query on the connection. A network error, unlike an unusable reply, counts against its address.
func (s *querySocket) recordResult(err error) {
	switch _, isNetworkError := errors.AsType[*net.OpError](err); {
	case errors.Is(err, context.Canceled):
	case errors.Is(err, context.DeadlineExceeded) && s.timeoutCount+1 < maxTimeoutCount:
		s.timeoutCount++
	case errors.Is(err, context.DeadlineExceeded), isNetworkError:
		s.failedAddresses = append(s.failedAddresses[max(0, len(s.failedAddresses)+1-maxFailedCount):], s.RemoteAddr().String())
		fallthrough
	default:
		s.timeoutCount = 0
	}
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
