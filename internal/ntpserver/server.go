// Package ntpserver answers NTP requests (RFC 5905) from a pluggable clock. It is the
// time source of `quorate dev` and the base of the test harness's reference clocks.
package ntpserver

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"time"
)

// Leap is the leap indicator of a reply.
type Leap uint8

// The leap indicators of RFC 5905.
const (
	LeapNone Leap = iota
	LeapInsertSecond
	LeapDeleteSecond
	LeapUnsynchronized
)

// Reading is a clock's answer to one request.
type Reading struct {
	// Time is sent as both the receive and the transmit timestamp.
	Time time.Time
	// ErrorBound is sent as the root dispersion, rounded up to a multiple of 2^-16 s. The root delay is 0.
	ErrorBound time.Duration
	// Precision is sent rounded up to a power of two seconds, and as at least 2^-30 s, about 1 ns.
	Precision time.Duration
	Leap      Leap
	// KissCode, such as "RATE" or "DENY", makes the reply a kiss-of-death packet, which has stratum 0.
	KissCode string
	// ReplyDelay postpones the reply without blocking other requests, like an asymmetric network path.
	ReplyDelay time.Duration
}

// Clock is called on one goroutine, once per request. If it returns false, no reply is sent.
type Clock func(client netip.AddrPort) (reading Reading, shouldReply bool)

// Server serves one clock on one UDP socket.
type Server struct {
	connection *net.UDPConn
	clock      Clock
}

// Listen binds the UDP address, a HOST:PORT where port 0 selects a free port. The caller must call Run.
func Listen(address string, clock Clock) (*Server, error) {
	udpAddress, err := net.ResolveUDPAddr("udp", address)
	if err != nil {
		return nil, fmt.Errorf("serve NTP: %w", err)
	}
	connection, err := net.ListenUDP("udp", udpAddress)
	if err != nil {
		return nil, fmt.Errorf("serve NTP: %w", err)
	}
	return &Server{connection: connection, clock: clock}, nil
}

// GetURL returns the server's address as a time_source setting: ntp://HOST:PORT.
func (s *Server) GetURL() string { return "ntp://" + s.connection.LocalAddr().String() }

// Run answers requests until ctx ends, then closes the socket and returns nil.
func (s *Server) Run(ctx context.Context) error {
	defer s.connection.Close()
	defer context.AfterFunc(ctx, func() { s.connection.Close() })()
	for {
		var request packet
		size, client, err := s.connection.ReadFromUDPAddrPort(request[:])
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return fmt.Errorf("serve NTP: %w", err)
		}
		if size == len(request) && request.getMode() == modeClient {
			s.answerRequest(&request, client)
		}
	}
}

func (s *Server) answerRequest(request *packet, client netip.AddrPort) {
	reading, shouldReply := s.clock(client)
	if !shouldReply {
		return
	}
	reply := encodeReply(request, reading)
	sendReply := func() { _, _ = s.connection.WriteToUDPAddrPort(reply[:], client) } // To the client, a failed write is a lost packet.
	if reading.ReplyDelay > 0 {
		time.AfterFunc(reading.ReplyDelay, sendReply)
	} else {
		sendReply()
	}
}
