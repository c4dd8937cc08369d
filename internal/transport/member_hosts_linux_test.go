package transport

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

// dialFromHost connects from the loopback address 127.0.1.host.
func dialFromHost(t *testing.T, host byte, target *testNode) net.Conn {
	t.Helper()
	dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 1, host)}}
	connection, err := dialer.Dial("tcp", target.GetListenAddress())
	requireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

func TestFloodFromManyHostsEvictsNoHandshakeOfAMemberOfThePreviousNetwork(t *testing.T) {
	t.Parallel()
	group, hosts := testroster.NewGroup(4), &MemberHosts{}
	withHosts := func(config *Config, limits *limits) { config.MemberHosts, limits.handshakeTimeout = hosts, time.Hour }
	authenticateMember := func(connection net.Conn) {
		authenticator, err := newAuthenticator(group.Roster, 1, group.NodeKeys[1])
		requireNoError(t, err)
		_, err = authenticator.runHandshake(&socket{Conn: connection}, 0)
		requireNoError(t, err)
	}
	previous := startNode(t, group, 0, withoutLiveness, withHosts)
	authenticateMember(dialFromHost(t, memberHost, previous))
	previous.waitForLink(t, 1, true)
	previous.stop()

	next := startNode(t, group, 0, withoutLiveness, withHosts)
	member, oldest := dialFromHost(t, memberHost, next), dialFromHost(t, 1, next)
	for host := range byte(2 * next.limits.maxHandshakeCount) {
		dialFromHost(t, 2+host, next)
	}
	requireNoError(t, oldest.SetReadDeadline(time.Now().Add(waitTimeout)))
	_, err := io.ReadAll(oldest) // It ends with the eviction.
	requireNoError(t, err)
	authenticateMember(member)
}
