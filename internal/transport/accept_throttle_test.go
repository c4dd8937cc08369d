package transport

import (
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

type addressedConnection struct {
	net.Conn
	remoteHost byte
	// isIPv6 selects addresses whose /64 prefix is the same for every remoteHost but memberHost.
	isIPv6 bool
}

const memberHost = 255

func (addressedConnection) LocalAddr() net.Addr { return &net.TCPAddr{IP: net.IPv4(192, 0, 2, 0)} }

func (c addressedConnection) RemoteAddr() net.Addr {
	if c.isIPv6 {
		return &net.TCPAddr{IP: net.IP{0x20, 0x01, 0x0d, 0xb8, 7: c.remoteHost / memberHost, 15: c.remoteHost}}
	}
	return &net.TCPAddr{IP: net.IPv4(192, 0, 2, c.remoteHost)}
}

const backlogLength, testedBurst = 4096, 125 * acceptCost

// floodThrottle passes a full backlog from hostCount hosts and then a member's connection, in simulated time.
// It returns an error if the member waits long. At one handshake in acceptCost, the backlog would take 8 s.
func floodThrottle(t *testing.T, throttle *acceptThrottle, hostCount int, isIPv6 bool) error {
	t.Helper()
	now, admittedCount := time.Duration(0), 0
	for index := range backlogLength {
		isAdmitted, pause := throttle.admitConnection(now, addressedConnection{remoteHost: byte(1 + index%hostCount), isIPv6: isIPv6})
		if now += max(pause, 0); isAdmitted {
			admittedCount++
		}
	}
	if limit := int((now + testedBurst) / acceptCost); admittedCount > limit {
		t.Errorf("the flood gets %d handshakes, expected at most %d", admittedCount, limit)
	}
	isAdmitted, pause := throttle.admitConnection(now, addressedConnection{remoteHost: memberHost, isIPv6: isIPv6})
	if !isAdmitted || now+pause > 250*time.Millisecond {
		return fmt.Errorf("isAdmitted is %t after %s, expected true within 250ms", isAdmitted, now+pause)
	}
	return nil
}

func TestMemberDoesNotWaitBehindTheConnectionsOfFloodingHosts(t *testing.T) {
	throttle := newAcceptThrottle(testedBurst)
	requireNoError(t, floodThrottle(t, throttle, 20, false))
	for range backlogLength {
		if isAdmitted, _ := throttle.admitConnection(time.Second, addressedConnection{}); !isAdmitted {
			t.Fatal("a connection from the node's own host is rejected")
		}
	}
}

func TestMemberHasOneBudgetOfHandshakesForAllItsHosts(t *testing.T) {
	roster, members, admittedCount := testroster.NewGroup(4).Roster, &MemberHosts{}, 0
	members.setRoster(roster)
	members.cost = time.Hour
	for host := range byte(100) {
		address := addressedConnection{remoteHost: host}.RemoteAddr()
		if members.recordHost(roster.Members[1].Name, authenticatedHost, address); members.tryChargeHandshake(address) {
			admittedCount++
		}
	}
	if admittedCount != memberBurstCount || len(members.membersByHost) != 1 {
		t.Errorf("handshake count is %d for %d hosts, expected %d for 1", admittedCount, len(members.membersByHost), memberBurstCount)
	}
}

func TestAddressesOfOneIPv6PrefixCountAsOneHost(t *testing.T) {
	requireNoError(t, floodThrottle(t, newAcceptThrottle(testedBurst), 250, true))
}
