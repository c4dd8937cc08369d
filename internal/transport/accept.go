package transport

import (
	"context"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/wait"
)

// acceptConnections serves the listener until ctx ends.
func (n *Network) acceptConnections(ctx context.Context) {
	// No other host can evict the handshakes that the members start within their own budgets.
	memberHandshakes := &handshakeSet{capacity: n.limits.maxHandshakeCount}
	otherHandshakes := &handshakeSet{capacity: n.limits.maxHandshakeCount}
	throttle, startTime := newAcceptThrottle(time.Duration(n.limits.maxHandshakeCount)*acceptCost), time.Now()
	for ctx.Err() == nil {
		tcpConnection, err := n.listener.Accept()
		if err != nil {
			if wait.ForDuration(ctx, n.limits.minDialDelay) {
				n.logLimited(slog.LevelError, "cannot accept peer connections", "error", err)
			}
			continue
		}
		handshakes := memberHandshakes
		if !n.config.MemberHosts.tryChargeHandshake(tcpConnection.RemoteAddr()) {
			handshakes = otherHandshakes
			isAdmitted, pause := throttle.admitConnection(time.Since(startTime), tcpConnection)
			if pause > 0 && !wait.ForDuration(ctx, pause) || !isAdmitted {
				tcpConnection.Close()
				continue
			}
		}
		handshakes.addConnection(tcpConnection)
		n.tasks.Go(func() {
			defer handshakes.removeConnection(tcpConnection)
			n.establishConnection(ctx, tcpConnection, unknownMember, nil)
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
		host := getHost(connection.RemoteAddr())
		countsByHost[host]++
		if countsByHost[host] >= maxCount {
			evictionIndex, maxCount = index, countsByHost[host]
		}
	}
	return evictionIndex
}
