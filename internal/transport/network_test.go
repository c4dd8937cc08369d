package transport

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func generateMessage(seed byte, size int) []byte {
	message := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(message)
	return message
}

func TestMeshDeliversInOrderOverOneConnectionPerPair(t *testing.T) {
	t.Parallel()
	nodes := startMesh(t, testroster.NewGroup(7), withoutLiveness)
	var messages [][]byte
	for index := range 300 {
		size := []int{1, 200, 3_000, maxRecordSize - frameHeaderSize + index%9 - 4, 1}[index%5]
		messages = append(messages, generateMessage(byte(index), size))
	}
	var senders sync.WaitGroup
	for self, node := range nodes {
		senders.Go(func() {
			for _, message := range messages {
				for peer := range nodes {
					if isSent := node.Send(peer, message); isSent != (peer != self) {
						t.Errorf("Send from %d to %d returned %t", self, peer, isSent)
					}
				}
			}
		})
	}
	senders.Wait()
	for self, node := range nodes {
		for peer := range nodes {
			if peer == self {
				continue
			}
			waitUntil(t, "all messages arrive", func() bool { return len(node.getMessages(peer)) >= len(messages) })
			if !slices.EqualFunc(node.getMessages(peer), messages, bytes.Equal) {
				t.Errorf("messages from %d at %d differ from those sent", peer, self)
			}
			if count := node.getStatus(peer).ConnectionCount; count != 1 {
				t.Errorf("connection count from %d to %d is %d, expected 1", self, peer, count)
			}
		}
	}
}

func TestSendChecksSizeAndCountsMessages(t *testing.T) {
	t.Parallel()
	nodes := startMesh(t, testroster.NewGroup(2), withoutLiveness)
	for _, size := range []int{0, MaxMessageSize + 1} {
		if nodes[0].Send(1, make([]byte, size)) {
			t.Errorf("Send accepted %d bytes", size)
		}
	}
	requireDelivery(t, nodes[0], nodes[1], generateMessage(1, MaxMessageSize))
	waitUntil(t, "the queue is empty", func() bool { return nodes[0].GetQueuedBytes(1) == 0 })
	expected := []PeerStatus{{Member: 0, Address: nodes[0].GetListenAddress(), Reachable: true}, {
		Member: 1, Address: nodes[1].GetListenAddress(), Reachable: true,
		SentMessages: 1, SentBytes: MaxMessageSize, DroppedMessages: 2, ConnectionCount: 1,
	}}
	if actual := nodes[0].GetPeers(); !slices.Equal(actual, expected) {
		t.Errorf("GetPeers is %+v, expected %+v", actual, expected)
	}
	if status := nodes[1].getStatus(0); status.ReceivedMessages != 1 || status.ReceivedBytes != MaxMessageSize {
		t.Errorf("recipient's status is %+v, expected 1 message of %d bytes", status, MaxMessageSize)
	}
}

func TestHandlerErrorIsCountedAndKeepsTheConnection(t *testing.T) {
	t.Parallel()
	nodes := startMesh(t, testroster.NewGroup(2), withoutLiveness, withHandler(func(int, []byte) error { return errors.New("invalid") }))
	for range 10 {
		nodes[0].Send(1, []byte{1})
	}
	waitUntil(t, "10 messages are invalid", func() bool { return nodes[1].getStatus(0).InvalidMessages == 10 })
}

func TestReconnectsAfterRestartWhenOnlyOneSideDials(t *testing.T) {
	t.Parallel()
	group := testroster.NewGroup(2)
	for dialerIndex := range 2 {
		listenerIndex := 1 - dialerIndex
		listener := startNode(t, group, listenerIndex)
		proxyOption := withAddress(listenerIndex, startProxy(t, listener.GetListenAddress()).address)
		dialer := startNode(t, group, dialerIndex, proxyOption)
		for generation := range byte(3) {
			listener.waitForLink(t, dialerIndex, true)
			requireDelivery(t, dialer, listener, []byte{generation})
			requireDelivery(t, listener, dialer, []byte{generation})
			listener.stop()
			dialer.waitForLink(t, listenerIndex, false)
			if dialer.Send(listenerIndex, []byte{1}) {
				t.Error("Send accepted a message with no connection")
			}
			listener = startNode(t, group, listenerIndex, withListenAddress(listener.GetListenAddress()))
		}
	}
}

func TestListenRejectsInvalidConfig(t *testing.T) {
	t.Parallel()
	group := testroster.NewGroup(2)
	occupiedAddress := startNode(t, group, 1).GetListenAddress()
	for expected, update := range map[string]func(*Config){
		"member index is 2":      func(config *Config) { config.Self = 2 },
		`key of member "node-0"`: func(config *Config) { config.Key = group.NodeKeys[1] },
		"set peer_listen":        func(config *Config) { config.ListenAddress = occupiedAddress },
	} {
		config := Config{Roster: group.Roster, Key: group.NodeKeys[0], ListenAddress: "127.0.0.1:0", Addresses: make(FixedAddresses, 2)}
		update(&config)
		if _, err := Listen(config); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Listen returned %v, expected an error with %q", err, expected)
		}
	}
}
