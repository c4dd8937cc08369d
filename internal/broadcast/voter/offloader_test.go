package voter

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
)

// startOffloadingNode returns a node whose pool has no payload, and its two offloaded locks.
func startOffloadingNode(t *testing.T) (node *testedNode, first, second *evidence.Link) {
	t.Helper()
	node, root := startNode(t)
	node.maxLockBytes, node.usesSnapshots = 1, true
	node.restart()
	first = node.lock(node.signBatchLink(root))
	second = node.lock(node.signBatchLink(first))
	// The echo lock causes a snapshot that has both links stripped.
	node.requireAccepted(node.signBatch(second, 1))
	node.restart()
	roletest.RequireEqual(t, "lock bytes", node.offloader.GetLockBytes(), 0)
	return node, first, second
}

func (n *testedNode) completeLoad(action func()) {
	n.T.Helper()
	roletest.RequireEqual(n.T, "HasLoad", n.offloader.HasLoad(), true)
	load := n.offloader.GetLoad()
	var links []*evidence.Link
	for _, digest := range load.Digests {
		links = append(links, chain.FindLink(n.offloaded, digest))
	}
	n.offloader.HandleLoad(load.Sender, links, action)
	roletest.RequireEqual(n.T, "lock bytes", n.offloader.GetLockBytes(), 0)
	roletest.RequireEqual(n.T, "HasLoad", n.offloader.HasLoad(), false)
	n.flush()
}

func TestOffloadedLocksBindVotesAndAnswersWithoutALoad(t *testing.T) {
	node, first, second := startOffloadingNode(t)
	node.requireTips(second)
	conflicting := node.signBatchLink(first)
	node.supply(conflicting)
	node.requireRejected(conflicting.Ready)
	node.requireRejected(node.signOpening(2, first))
	node.requireAccepted(second.Ready)
	node.requireAccepted(node.signOpening(2, second))
	roletest.RequireEqual(t, "HasLoad", node.offloader.HasLoad(), false)
}

func TestOffloadedLocksAreCertifiedAfterALoad(t *testing.T) {
	for _, isSupplied := range []bool{false, true} {
		node, first, second := startOffloadingNode(t)
		if isSupplied {
			node.certify(second)
		} else {
			node.handleCertificate(node.Certify(node.GetTime(), second.Ready))
		}
		node.completeLoad(func() { node.ledger.CertifyHeldChains(roletest.Sender) })
		roletest.RequireLinks(t, "certified links", node.locks.Certified, first, second)
	}
}

func TestSuppliedLinksReplaceALoad(t *testing.T) {
	node, first, second := startOffloadingNode(t)
	node.certify(first, second)
	roletest.RequireLinks(t, "certified links", node.locks.Certified, first, second)
}

func TestOffloadedChainIsReadDuringALoad(t *testing.T) {
	node, first, second := startOffloadingNode(t)
	for range 2 {
		_, isComplete := node.offloader.ReadChain(roletest.Sender, evidence.Digest{})
		roletest.RequireEqual(t, "isComplete", isComplete, false)
	}
	roletest.RequireElements(t, "queued senders", node.offloader.senders, roletest.Sender)
	var links []*evidence.Link
	node.completeLoad(func() { links, _ = node.offloader.ReadChain(roletest.Sender, evidence.Digest{}) })
	roletest.RequireLinks(t, "links", chain.WrapLinks(links), first, second)
}

func TestUrgentLoadGoesFirst(t *testing.T) {
	node, _, _ := startOffloadingNode(t)
	node.offloader.ReadChain(roletest.Sender, evidence.Digest{})
	node.offloader.RequestUrgentLoad(roletest.Other)
	node.offloader.RequestUrgentLoad(roletest.Other)
	roletest.RequireElements(t, "queued senders", node.offloader.senders, roletest.Other, roletest.Sender)
}

func TestStalledStreamsAreOffloadedFirstAndTheOwnOneNever(t *testing.T) {
	const bodySize = 100 << 10
	node, root := startNode(t)
	node.maxLockBytes = 21 * bodySize / 10
	node.restart()
	lockBatch := func(parent *evidence.Link, size int) *evidence.Link {
		node.AdvanceTime(time.Second)
		return node.lock(node.BuildBatchLinks(parent, 1, size)[0])
	}
	lockFirstBatch := func(sender, size int) *evidence.Link {
		return lockBatch(node.deliver(node.BuildOpeningLink(sender, 1, nil)), size)
	}
	lockFirstBatch(roletest.Self, bodySize)
	advancing := lockFirstBatch(roletest.Other, 1)
	lockBatch(advancing, bodySize)
	stalled := lockBatch(root, bodySize)
	node.AdvanceTime(time.Second)
	node.certify(advancing)
	roletest.RequireEqual(t, "offloaded count within the limit", len(node.offloaded), 0)
	lockFirstBatch(roletest.Relay, bodySize/2)
	roletest.RequireLinks(t, "offloaded links", chain.WrapLinks(node.offloaded), stalled)
	roletest.RequireBetween(t, "lock bytes", node.offloader.GetLockBytes(), bodySize, node.maxLockBytes)
}
