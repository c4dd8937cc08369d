package sim

import (
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// startOffloadingNode returns a node whose pool is empty, and its two offloaded locks.
func startOffloadingNode(t *testing.T) (node *testedNode, first, second *evidence.Link) {
	t.Helper()
	node = &testedNode{Group: testroster.NewGroup(4), t: t, maxLockBytes: 1}
	node.disk = newDisk(node.Roster)
	node.rejoinEmptyGroup()
	first = node.lock(node.signBatchLink(node.deliver(node.signOpeningLink(1, nil))))
	second = node.lock(node.signBatchLink(first))
	// The echo lock causes a snapshot that has both links stripped.
	node.requireAccepted(node.signBatch(second))
	node.rejoinEmptyGroup()
	node.requireNoLockBytes()
	return node, first, second
}

func (n *testedNode) requireNoLockBytes() {
	n.t.Helper()
	if size := n.engine.GetLockBytes(); size != 0 {
		n.t.Fatalf("ready locks retain %d bytes, expected 0", size)
	}
}

func (n *testedNode) completeLoad() {
	n.t.Helper()
	if !n.engine.HasLoad() {
		n.t.Fatal("HasLoad is false, expected true")
	}
	load := n.engine.GetLoad()
	n.engine.HandleLoad(n.readNow(), load.Sender, n.disk.readOffloadedLinks(load.Digests))
	n.requireNoLockBytes()
	n.flush()
}

func requireLinks(t *testing.T, actual []evidence.Delivery, expected ...*evidence.Link) {
	t.Helper()
	isSame := func(delivery evidence.Delivery, link *evidence.Link) bool { return *delivery.Link == *link }
	if !slices.EqualFunc(actual, expected, isSame) {
		t.Fatalf("links are %+v, expected %+v", actual, expected)
	}
}

func TestOffloadedLocksAreDelivered(t *testing.T) {
	for name, certify := range map[string]func(*testedNode, *evidence.Link){
		"certificate": func(node *testedNode, tip *evidence.Link) {
			certificate := node.Certify(node.readNow().Time.Earliest, tip.Ready)
			certificate.Relay = relayMember
			node.receive(relayMember, &wire.Certificate{Certificate: certificate})
			node.completeLoad()
			certificate = node.Confirm(node.readNow().Time.Earliest, tip.Ready)
			certificate.Relay = relayMember
			node.receive(relayMember, &wire.Certificate{Certificate: certificate})
		},
		"supply": func(node *testedNode, tip *evidence.Link) {
			node.deliver(tip)
			node.completeLoad()
		},
	} {
		t.Run(name, func(t *testing.T) {
			node, first, second := startOffloadingNode(t)
			certify(node, second)
			requireLinks(t, node.disk.deliveries[1:], first, second)
		})
	}
}

func TestLockRequestsWaitForALoadInABoundedQueue(t *testing.T) {
	const maxWaitingCount = 8
	node, first, second := startOffloadingNode(t)
	node.sent = nil
	for index := range byte(100) {
		node.receive(otherMember, &wire.LockRequest{Nonce: evidence.Digest{1, index}, Sender: senderMember})
	}
	if node.completeLoad(); len(node.sent) != maxWaitingCount {
		t.Fatalf("reply count is %d, expected %d", len(node.sent), maxWaitingCount)
	}
	requireLinks(t, takeMessage[*wire.LockReply](node).Chain, first, second)
}

func TestLockRequestWaitsForALinkThatWasOffloadedDuringTheLoad(t *testing.T) {
	node, first, second := startOffloadingNode(t)
	node.receive(otherMember, &wire.LockRequest{Nonce: evidence.Digest{1}, Sender: senderMember})
	links := node.disk.readOffloadedLinks(node.engine.GetLoad().Digests)
	third := node.lock(node.signOpeningLink(2, second))
	node.engine.HandleLoad(node.readNow(), senderMember, links)
	node.completeLoad()
	requireLinks(t, takeMessage[*wire.LockReply](node).Chain, first, second, third)
}

func TestCertificatesThatWaitForASyncCountOnce(t *testing.T) {
	node := newCertificateNode(t, 61)
	node.rejoinEmptyGroup()
	chain, tip := node.signLongestChain()
	now, certificateBytes := node.readNow(), int64(len(chain)*tip.Echo.EstimateMemory())
	requireOneCopy := func(message wire.Message) {
		t.Helper()
		node.engine.Step(now, relayMember, message)
		if size := node.engine.GetUnsyncedBytes(); size < certificateBytes || size > certificateBytes*9/8 {
			t.Fatalf("unsynced bytes are %d after a %T, expected about %d", size, message, certificateBytes)
		}
	}
	expiry := now.Time.Earliest.Add(node.Limits.BlockLifetime / 2)
	block := wire.NewBlock(node.Roster, relayMember, expiry, []evidence.Entry{tip.Ready})
	block.Links = chain
	requireOneCopy(block)
	chain[len(chain)-1].Certificate = node.buildFullCertificate(senderMember, tip.Ready)
	requireOneCopy(&wire.Supply{Deliveries: chain})
	node.rejoinEmptyGroup()
	now = node.readNow()
	requireOneCopy(&wire.Supply{Deliveries: chain})
}

func TestEchoLockOfAnEvictedBatchHasNoPayload(t *testing.T) {
	node := startRejoinedNode(t)
	root := node.deliver(node.signOpeningLink(1, nil))
	entries := []evidence.Entry{node.signBatch(root)}
	for range poolLength {
		entries = append(entries, node.signOpening(2, nil))
	}
	expiry := node.readNow().Time.Earliest.Add(node.Limits.BlockLifetime / 2)
	node.receive(relayMember, wire.NewBlock(node.Roster, relayMember, expiry, entries))
	if locks := node.disk.locks[senderMember].Batches; len(locks) != 1 || locks[0].Payload != nil {
		t.Fatalf("echo locks are %+v, expected one without a payload", locks)
	}
}
