package transport

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

const waitTimeout = 30 * time.Second

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(waitTimeout); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timed out after %s waiting until %s", waitTimeout, description)
		}
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// testNode is a Network that records its callbacks.
type testNode struct {
	*Network
	stop func()

	mutex      sync.Mutex
	messages   map[int][][]byte
	linkEvents map[int][]bool
}

type nodeOption func(*Config, *limits)

func withAddress(member int, address string) nodeOption {
	return func(config *Config, _ *limits) { config.Addresses.(FixedAddresses)[member] = address }
}

func withListenAddress(address string) nodeOption {
	return func(config *Config, _ *limits) { config.ListenAddress = address }
}

func withHandler(handle func(peer int, message []byte) error) nodeOption {
	return func(config *Config, _ *limits) { config.Handle = handle }
}

func withLimits(update func(*limits)) nodeOption {
	return func(_ *Config, limits *limits) { update(limits) }
}

func withTickInterval(interval time.Duration) nodeOption {
	return withLimits(func(limits *limits) { limits.tickInterval = interval })
}

// withoutLiveness disables heartbeats and silence detection.
var withoutLiveness = withTickInterval(time.Hour)

// listenNode returns a node that dials no member, unless an option gives it addresses.
func listenNode(t *testing.T, group *testroster.Group, self int, options ...nodeOption) *testNode {
	t.Helper()
	node := &testNode{messages: map[int][][]byte{}, linkEvents: map[int][]bool{}}
	config := Config{
		Roster: group.Roster, Self: self, Key: group.NodeKeys[self],
		ListenAddress: "127.0.0.1:0", Addresses: make(FixedAddresses, group.GetMemberCount()),
		Handle: func(peer int, message []byte) error {
			node.mutex.Lock()
			defer node.mutex.Unlock()
			node.messages[peer] = append(node.messages[peer], bytes.Clone(message))
			return nil
		},
		HandleReachability: func(peer int, reachable bool) {
			node.mutex.Lock()
			defer node.mutex.Unlock()
			if isExpected := len(node.linkEvents[peer])%2 == 0; reachable != isExpected {
				t.Errorf("HandleReachability(%d, %t) follows %v, expected alternation", peer, reachable, node.linkEvents[peer])
			}
			node.linkEvents[peer] = append(node.linkEvents[peer], reachable)
		},
	}
	limits := computeLimits(group.Roster)
	for _, option := range options {
		option(&config, &limits)
	}
	var err error
	node.Network, err = listenWithLimits(config, limits)
	requireNoError(t, err)
	return node
}

func (n *testNode) start(t *testing.T) *testNode {
	t.Helper()
	ctx, cancel := context.WithCancel(t.Context())
	result := make(chan error)
	go func() { result <- n.Run(ctx) }()
	n.stop = sync.OnceFunc(func() {
		cancel()
		if err := <-result; err != nil || n.queuedBytes.Load() != 0 {
			t.Errorf("Run returned %v with %d bytes queued, expected nil and 0", err, n.queuedBytes.Load())
		}
	})
	t.Cleanup(n.stop)
	return n
}

func startNode(t *testing.T, group *testroster.Group, self int, options ...nodeOption) *testNode {
	t.Helper()
	return listenNode(t, group, self, options...).start(t)
}

// startMesh starts all members at once, each dialing all others, and waits for the full mesh.
func startMesh(t *testing.T, group *testroster.Group, options ...nodeOption) []*testNode {
	t.Helper()
	nodes := make([]*testNode, group.GetMemberCount())
	for index := range nodes {
		nodes[index] = listenNode(t, group, index, options...)
	}
	for _, node := range nodes {
		for index, other := range nodes {
			node.config.Addresses.(FixedAddresses)[index] = other.GetListenAddress()
		}
		node.start(t)
	}
	for _, node := range nodes {
		for index := range nodes {
			if index != node.config.Self {
				node.waitForLink(t, index, true)
			}
		}
	}
	return nodes
}

func (n *testNode) getMessages(peer int) [][]byte {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.messages[peer])
}

func (n *testNode) getLinkEvents(peer int) []bool {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return slices.Clone(n.linkEvents[peer])
}

func (n *testNode) getStatus(peer int) PeerStatus { return n.peers[peer].getStatus() }

func (n *testNode) waitForLink(t *testing.T, peer int, isReachable bool) {
	t.Helper()
	waitUntil(t, "HandleReachability and GetPeers report the expected reachability", func() bool {
		return (len(n.getLinkEvents(peer))%2 == 1) == isReachable && n.getStatus(peer).Reachable == isReachable
	})
}

func (n *testNode) waitForError(t *testing.T, peer int, substring string) {
	t.Helper()
	waitUntil(t, "LastError contains "+substring, func() bool { return strings.Contains(n.getStatus(peer).LastError, substring) })
}

// requireDelivery sends one message, and waits for it at recipient.
func requireDelivery(t *testing.T, sender, recipient *testNode, message []byte) {
	t.Helper()
	waitUntil(t, "Send accepts the message", func() bool { return sender.Send(recipient.config.Self, message) })
	waitUntil(t, "the message arrives", func() bool {
		return slices.ContainsFunc(recipient.getMessages(sender.config.Self), func(m []byte) bool { return bytes.Equal(m, message) })
	})
}

func dialTCP(t *testing.T, address string) net.Conn {
	t.Helper()
	connection, err := net.Dial("tcp", address)
	requireNoError(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

// authenticateAsMember runs the handshake of a new process with target, which must be member 0.
func authenticateAsMember(t *testing.T, group *testroster.Group, self int, target *testNode) net.Conn {
	t.Helper()
	authenticator, err := newAuthenticator(group.Roster, self, group.NodeKeys[self])
	requireNoError(t, err)
	session, err := authenticator.runHandshake(&socket{Conn: dialTCP(t, target.GetListenAddress())}, 0)
	requireNoError(t, err)
	session.socket.isAuthenticated = true
	return session.stream
}

// dialAsMember also waits for the selection byte, and returns the stream of frames.
func dialAsMember(t *testing.T, group *testroster.Group, self int, target *testNode) net.Conn {
	t.Helper()
	stream := authenticateAsMember(t, group, self, target)
	_, err := io.ReadFull(stream, make([]byte, 1))
	requireNoError(t, err)
	return stream
}

func requireClosed(t *testing.T, connection net.Conn) {
	t.Helper()
	requireNoError(t, connection.SetReadDeadline(time.Now().Add(waitTimeout)))
	_, err := io.Copy(io.Discard, connection)
	if netError, ok := errors.AsType[net.Error](err); ok && netError.Timeout() {
		t.Fatalf("connection is open after %s, expected it to be closed", waitTimeout)
	}
}

// testProxy forwards TCP connections to one address. Write-locking a gate stalls that direction.
type testProxy struct {
	address                      string
	upstreamGate, downstreamGate sync.RWMutex
}

func startProxy(t *testing.T, target string) *testProxy {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	proxy := &testProxy{address: listener.Addr().String()}
	go func() {
		for {
			client, err := listener.Accept()
			if err != nil {
				return
			}
			server, err := net.Dial("tcp", target)
			if err != nil {
				client.Close()
				continue
			}
			go forwardBytes(client, server, &proxy.upstreamGate)
			go forwardBytes(server, client, &proxy.downstreamGate)
		}
	}()
	return proxy
}

func forwardBytes(source, destination net.Conn, gate *sync.RWMutex) {
	defer destination.Close()
	buffer := make([]byte, 32<<10)
	for {
		byteCount, err := source.Read(buffer)
		waitForUnlock(gate)
		if err == nil {
			_, err = destination.Write(buffer[:byteCount])
		}
		if err != nil {
			return
		}
	}
}

// waitForUnlock blocks while gate is write-locked.
func waitForUnlock(gate *sync.RWMutex) {
	gate.RLock()
	defer gate.RUnlock()
}

// lockGates locks gates until the returned function is called, or the test ends.
func lockGates(t *testing.T, gates ...*sync.RWMutex) (resume func()) {
	t.Helper()
	for _, gate := range gates {
		gate.Lock()
	}
	resume = sync.OnceFunc(func() {
		for _, gate := range gates {
			gate.Unlock()
		}
	})
	t.Cleanup(resume)
	return resume
}
