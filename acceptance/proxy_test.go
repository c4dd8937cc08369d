package acceptance

import (
	"cmp"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// Above maxProxyConnectionCount, proxies close new connections of blocked links. Otherwise the redials of
// 101 members, who need 5,050 connections, exhaust a limit of 20,000 file descriptors during one partition.
const maxProxyConnectionCount = 6000

var proxyConnectionCount atomic.Int32

// linkState is the condition of all peer connections of one node, or of a few in a group above maxLinkCount members.
type linkState struct {
	// isStalled holds bytes back without closing connections, like a dropped route.
	isStalled atomic.Bool
	// isReset closes each connection at its next byte, like a rejecting firewall.
	isReset atomic.Bool
	// isMuted holds back only the bytes that the node sends.
	isMuted atomic.Bool
	// mutedPeer holds back only the bytes that the node sends to that peer.
	mutedPeer atomic.Pointer[linkState]
	// solePeer holds back the bytes to and from all other links.
	solePeer atomic.Pointer[linkState]
	// partitionSide holds back the bytes to and from links with another value.
	partitionSide atomic.Int32
	// bytesPerSecond limits what the node receives from all peers together. 0 means no limit.
	bytesPerSecond atomic.Int64

	transferMutex   sync.Mutex
	transferEndTime time.Time
}

func (s *linkState) canSendTo(receiver *linkState) bool {
	return !s.isStalled.Load() && !receiver.isStalled.Load() && !s.isMuted.Load() && s.mutedPeer.Load() != receiver &&
		s.partitionSide.Load() == receiver.partitionSide.Load() &&
		cmp.Or(s.solePeer.Load(), receiver) == receiver && cmp.Or(receiver.solePeer.Load(), s) == s
}

// waitForTransfer returns once byteCount more bytes have arrived at the rate bytesPerSecond.
func (s *linkState) waitForTransfer(byteCount int) {
	rate := s.bytesPerSecond.Load()
	if rate == 0 {
		return
	}
	s.transferMutex.Lock()
	delay := max(0, time.Until(s.transferEndTime)) + time.Duration(byteCount)*time.Second/time.Duration(rate)
	s.transferEndTime = time.Now().Add(delay)
	s.transferMutex.Unlock()
	time.Sleep(delay)
}

// startProxy forwards TCP connections to target, subject to the state of both ends, and returns its address.
func startProxy(t *testing.T, target string, dialer, acceptor *linkState) string {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	copyBytes := func(destination, source net.Conn, sender, receiver *linkState) {
		defer destination.Close()
		buffer := make([]byte, 32<<10)
		for {
			size, err := source.Read(buffer)
			receiver.waitForTransfer(size)
			for !sender.canSendTo(receiver) && t.Context().Err() == nil {
				time.Sleep(20 * time.Millisecond)
			}
			if err != nil || dialer.isReset.Load() || acceptor.isReset.Load() {
				return
			}
			if _, err := destination.Write(buffer[:size]); err != nil {
				return
			}
		}
	}
	go func() {
		for {
			inbound, err := listener.Accept()
			if err != nil {
				return
			}
			isOpen := dialer.canSendTo(acceptor) && acceptor.canSendTo(dialer)
			if !isOpen && proxyConnectionCount.Load() > maxProxyConnectionCount {
				inbound.Close()
				continue
			}
			outbound, err := net.Dial("tcp", target)
			if err != nil {
				inbound.Close()
				continue
			}
			go copyBytes(outbound, inbound, dialer, acceptor)
			go func() {
				proxyConnectionCount.Add(1)
				defer proxyConnectionCount.Add(-1)
				copyBytes(inbound, outbound, acceptor, dialer)
			}()
		}
	}()
	return listener.Addr().String()
}
