package node

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/counter"
	"github.com/hillcrest-clearing/quorate/internal/dissemination"
	"github.com/hillcrest-clearing/quorate/internal/publish"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// The transport counts an error as an invalid message of the connection's peer.
func TestRootAndNotForwarderAnswersForAnAuthenticEnvelope(t *testing.T) {
	const root = 1
	group := testroster.NewGroup(61)
	node, rootTree := newStoppedNode(group), dissemination.NewTree(group.Roster, root, [32]byte{})
	node.tree, node.handle = newTreeDriver(node), node.inboxes.handleMessage
	node.logger = slog.New(slog.DiscardHandler)
	var keyShare []byte
	node.send = func(_ int, data []byte) bool {
		keyShare = data
		return true
	}
	node.tree.setReachable(root, true)
	rootTree.SetReachable(node.self, true)
	requireError(t, node.handle(root, rootTree.TakeTransfers()[0].Data), nil)
	shareKey := func(peer int) {
		message, err := dissemination.ParseMessage(group.Roster, peer, keyShare)
		requireError(t, err, nil)
		rootTree.HandleMessage(0, message)
	}
	// The other members become the children of the root before the node has a key.
	for peer := root + 1; peer < group.GetMemberCount(); peer++ {
		rootTree.SetReachable(peer, true)
		shareKey(peer)
	}
	rootTree.Broadcast(0, []byte{byte(wire.KindCertificate)})
	shareKey(node.self)
	rootTree.TakeTransfers()

	rootTree.Broadcast(0, bytes.Repeat([]byte{byte(wire.KindBlock)}, 4*int(group.Limits.WindowBytes)))
	for _, transfer := range rootTree.TakeTransfers() {
		// The node is below one of these children of the root.
		requireError(t, node.handle(transfer.To, transfer.Data), nil)
	}
	for peer := range group.GetMemberCount() {
		if isPaused := node.inboxes.budgets.IsPaused(node.counter.Read(), peer); isPaused != (peer == root) {
			t.Errorf("member %d is paused: %t, expected that only the root is", peer, isPaused)
		}
	}
}

// newIdleNode returns member 0 of group without an engine, a store or a network.
func newIdleNode(group *testroster.Group) *Node {
	node := &Node{roster: group.Roster, counter: counter.NewRaw()}
	node.driver, node.inboxes = newDriver(node, group.NodeKeys[0]), newInboxes(node)
	node.publisher = publish.NewProcess().NewPublisher(publish.Config{Roster: group.Roster})
	return node
}
