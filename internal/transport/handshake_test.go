package transport

import (
	"crypto/tls"
	"net"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func TestRosterMismatchIsReportedAtBothSides(t *testing.T) {
	t.Parallel()
	limits := evidence.ComputeDefaultLimits(2)
	limits.BlockLifetime *= 2
	group, otherGroup := testroster.NewGroup(2), testroster.NewGroupWithLimits(2, limits)
	first := startNode(t, group, 0)
	second := startNode(t, otherGroup, 1, withAddress(0, first.GetListenAddress()))
	first.waitForError(t, 1, "roster digest is "+otherGroup.GetDigest().String())
	second.waitForError(t, 0, "roster digest is "+group.GetDigest().String())
	if events := first.getLinkEvents(1); len(events) != 0 {
		t.Errorf("reachability events are %v, expected none", events)
	}
}

func TestWrongKeysAreRefused(t *testing.T) {
	t.Parallel()
	group := testroster.NewGroup(3)
	member := startNode(t, group, 0)
	outsider := startNode(t, testroster.NewGroup(4), 3, withAddress(0, member.GetListenAddress()))
	outsider.waitForError(t, 0, "bad certificate")

	startNode(t, group, 1, withAddress(2, outsider.GetListenAddress())).waitForError(t, 2, "is no node key in roster")
	startNode(t, group, 1, withAddress(2, member.GetListenAddress())).waitForError(t, 2, `key of member "node-0", expected "node-2"`)
	startNode(t, group, 0, withAddress(2, member.GetListenAddress())).waitForError(t, 2, "own node key")
}

func TestCertificateWithoutItsPrivateKeyIsRefused(t *testing.T) {
	t.Parallel()
	group := testroster.NewGroup(3)
	member := startNode(t, group, 0)
	victim, err := newAuthenticator(group.Roster, 1, group.NodeKeys[1])
	requireNoError(t, err)
	impostor, err := newAuthenticator(group.Roster, 2, group.NodeKeys[2])
	requireNoError(t, err)
	impostor.tlsConfig.Certificates[0].Certificate = victim.tlsConfig.Certificates[0].Certificate
	if _, err := impostor.runHandshake(&socket{Conn: dialTCP(t, member.GetListenAddress())}, 0); err == nil {
		t.Error("handshake succeeded with another member's certificate")
	}
	if status := member.getStatus(1); status.LastError != errNotConnected.Error() {
		t.Errorf("the victim's status is %+v, expected no change", status)
	}
}

// TestHandshakeIgnoresTheWallClock covers a host whose clock is years off.
func TestHandshakeIgnoresTheWallClock(t *testing.T) {
	t.Parallel()
	group := testroster.NewGroup(2)
	for _, years := range [][2]int{{1970, 2500}, {2500, 1970}} {
		first := listenNode(t, group, 0)
		second := listenNode(t, group, 1, withAddress(0, first.GetListenAddress()))
		for index, node := range []*testNode{first, second} {
			node.authenticator.tlsConfig.Time = func() time.Time { return time.Date(years[index], 1, 1, 0, 0, 0, 0, time.UTC) }
			node.start(t)
		}
		requireDelivery(t, second, first, []byte{1})
	}
}

func TestOtherProtocolsAreRefused(t *testing.T) {
	t.Parallel()
	group := testroster.NewGroup(2)
	member := startNode(t, group, 0)
	for name, update := range map[string]func(*tls.Config){
		"TLS 1.2":        func(config *tls.Config) { config.MinVersion, config.MaxVersion = tls.VersionTLS12, tls.VersionTLS12 },
		"no ALPN":        func(config *tls.Config) { config.NextProtos, config.VerifyConnection = nil, nil },
		"no certificate": func(config *tls.Config) { config.Certificates = nil },
		"large certificate list": func(config *tls.Config) {
			config.Certificates[0].Certificate = slices.Repeat(config.Certificates[0].Certificate, 200)
		},
	} {
		client, err := newAuthenticator(group.Roster, 1, group.NodeKeys[1])
		requireNoError(t, err)
		update(client.tlsConfig)
		if err := client.exchangeHellos(&session{stream: tls.Client(dialTCP(t, member.GetListenAddress()), client.tlsConfig)}); err == nil {
			t.Errorf("%s: received a hello, expected an error", name)
		}
	}
}

func TestPreviousProtocolIsRefusedWithAdvice(t *testing.T) {
	t.Parallel()
	group := testroster.NewGroup(2)
	current, err := newAuthenticator(group.Roster, 0, group.NodeKeys[0])
	requireNoError(t, err)
	previous, err := newAuthenticator(group.Roster, 1, group.NodeKeys[1])
	requireNoError(t, err)
	previous.tlsConfig.NextProtos, previous.tlsConfig.VerifyConnection = []string{"quorate/1"}, nil
	checkAdvice := func(description string, err error) {
		if err == nil || !strings.Contains(err.Error(), "upgrade the older node") {
			t.Errorf("%s: error is %v, expected the advice to upgrade", description, err)
		}
	}
	for _, dialedMember := range []int{1, unknownMember} {
		currentEnd, previousEnd := net.Pipe()
		previousStream := tls.Client(previousEnd, previous.tlsConfig)
		if dialedMember != unknownMember {
			previousStream = tls.Server(previousEnd, previous.tlsConfig)
		}
		previousResult := make(chan error, 1)
		go func() {
			defer previousEnd.Close()
			previousResult <- previousStream.Handshake()
		}()
		_, err := current.runHandshake(&socket{Conn: currentEnd}, dialedMember)
		currentEnd.Close()
		checkAdvice("current release", err)
		if dialedMember != unknownMember {
			checkAdvice("previous release as the server", <-previousResult)
		}
	}
}

func TestStalledHandshakeTimesOut(t *testing.T) {
	t.Parallel()
	group := testroster.NewGroup(2)
	shortTimeout := withLimits(func(limits *limits) { limits.handshakeTimeout = 50 * time.Millisecond })
	member := startNode(t, group, 0, shortTimeout)
	requireClosed(t, dialTCP(t, member.GetListenAddress()))

	proxy := startProxy(t, member.GetListenAddress())
	lockGates(t, &proxy.upstreamGate)
	startNode(t, group, 1, shortTimeout, withAddress(0, proxy.address)).waitForError(t, 0, "did not complete within 50ms")
}

func TestIdleSocketsDoNotExcludeMembers(t *testing.T) {
	t.Parallel()
	const maxHandshakeCount = 8
	group := testroster.NewGroup(2)
	member := startNode(t, group, 0, withLimits(func(limits *limits) {
		limits.maxHandshakeCount, limits.handshakeTimeout = maxHandshakeCount, time.Hour
	}))
	var idleSockets []net.Conn
	for range 5 * maxHandshakeCount {
		idleSockets = append(idleSockets, dialTCP(t, member.GetListenAddress()))
	}
	for _, evicted := range idleSockets[:len(idleSockets)-maxHandshakeCount] {
		requireClosed(t, evicted)
	}
	requireDelivery(t, startNode(t, group, 1, withAddress(0, member.GetListenAddress())), member, []byte{1})
}

type fakeRemoteConnection struct {
	net.Conn
	host byte
}

func (c fakeRemoteConnection) RemoteAddr() net.Addr {
	return &net.TCPAddr{IP: net.IPv4(192, 0, 2, c.host)}
}

func TestEvictionSelectsTheOldestOfTheBusiestHost(t *testing.T) {
	t.Parallel()
	var handshakes handshakeSet
	for _, host := range []byte{1, 2, 3, 2, 3, 3, 4} {
		handshakes.connections = append(handshakes.connections, fakeRemoteConnection{host: host})
	}
	if index := handshakes.selectEvictionIndex(); index != 2 {
		t.Errorf("eviction index is %d, expected 2", index)
	}
}
