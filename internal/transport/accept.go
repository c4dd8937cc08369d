package transport

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/ratelimit"
	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// acceptConnections serves the listener until ctx ends.
func (n *Network) acceptConnections(ctx context.Context) {
	handshakes := handshakeSet{capacity: n.limits.maxHandshakeCount}
	var limiter ratelimit.Limiter
	for limiter.ChargeAndWait(ctx, acceptCost, time.Duration(n.limits.maxHandshakeCount)*acceptCost) {
		tcpConnection, err := n.listener.Accept()
		if err != nil {
			if wait.ForDuration(ctx, n.limits.minDialDelay) {
				n.logLimited(slog.LevelError, "cannot accept peer connections", "error", err)
			}
			continue
		}
		handshakes.addConnection(tcpConnection)
		n.tasks.Go(func() {
			defer handshakes.removeConnection(tcpConnection)
			n.establishConnection(ctx, tcpConnection, unknownMember)
		})
	}
}

// handshakeSet bounds the inbound handshakes in progress. When it is full it closes the oldest
// one of the host that has the most, so one host cannot exclude the others.
type handshakeSet struct {
	capacity int
	mutex    sync.Mutex
	// connections is in order of arrival. len(connections) <= capacity.
	connections []net.Conn
}

func (s *handshakeSet) addConnection(connection net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.connections) == s.capacity {
		index := s.selectEvictionIndex()
		s.connections[index].Close()
		s.connections = slices.Delete(s.connections, index, index+1)
	}
	s.connections = append(s.connections, connection)
}

func (s *handshakeSet) removeConnection(connection net.Conn) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if index := slices.Index(s.connections, connection); index >= 0 {
		s.connections = slices.Delete(s.connections, index, index+1)
	}
}

func (s *handshakeSet) selectEvictionIndex() int {
	countsByHost := map[netip.Addr]int{}
	evictionIndex, maxCount := 0, 0
	for index, connection := range slices.Backward(s.connections) {
		address, _ := connection.RemoteAddr().(*net.TCPAddr)
		host := address.AddrPort().Addr()
		countsByHost[host]++
		if countsByHost[host] >= maxCount {
			evictionIndex, maxCount = index, countsByHost[host]
		}
	}
	return evictionIndex
}
