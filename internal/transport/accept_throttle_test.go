package transport

import (
	"net"
	"testing"
	"time"
)

type addressedConnection struct {
	net.Conn
	remoteHost byte
}

func (addressedConnection) LocalAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 0)} }

func (c addressedConnection) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(192, 0, 2, c.remoteHost)}
}

// The time is simulated. At one handshake in acceptCost, the backlog would take 8 s.
func TestMemberDoesNotWaitBehindTheConnectionsOfFloodingHosts(t *testing.T) {
	const backlogLength, floodingHostCount, burst = 4096, 20, 125 * acceptCost
	throttle, now, admittedCount := newAcceptThrottle(burst), time.Duration(0), 0
	for index := range backlogLength {
		isAdmitted, pause := throttle.admitConnection(now, addressedConnection{remoteHost: byte(1 + index%floodingHostCount)})
		if now += max(pause, 0); isAdmitted {
			admittedCount++
		}
	}
	isAdmitted, pause := throttle.admitConnection(now, addressedConnection{remoteHost: 99})
	if !isAdmitted || now+pause > 250*time.Millisecond {
		t.Errorf("isAdmitted is %t after %s, expected true within 250ms", isAdmitted, now+pause)
	}
	if limit := int((now + burst) / acceptCost); admittedCount > limit {
		t.Errorf("the flood gets %d handshakes, expected at most %d", admittedCount, limit)
	}
	for range backlogLength {
		if isAdmitted, _ := throttle.admitConnection(now, addressedConnection{}); !isAdmitted {
			t.Fatal("a connection from the node's own host is rejected")
		}
	}
}
