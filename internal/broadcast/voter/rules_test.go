package voter

import (
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// One test for each row of the voter's table in docs/architecture.md.

func TestVoterSeesOpeningCertificate(t *testing.T) {
	runClauses(t, clauses{
		"raises the promise": func(n *testedNode, root *evidence.Link) {
			n.lock(n.signOpeningLink(3, root))
			n.requireRejected(n.signBatch(root, 1))
		},
		"releases a lower lock off the chain and keeps one on it": func(n *testedNode, root *evidence.Link) {
			onChain := n.lock(n.signBatchLink(root))
			n.lock(n.signBatchLink(onChain))
			n.requireTips(n.lock(n.signOpeningLink(2, onChain)))
			n.requireRejected(n.signOpening(3, root))
		},
		"keeps a lock on the chain of an opening that is not locked": func(n *testedNode, root *evidence.Link) {
			onChain := n.lock(n.signBatchLink(root))
			unlocked := n.signOpeningLink(2, onChain)
			n.supply(unlocked)
			n.requireAccepted(n.signOpening(3, unlocked))
			n.requireRejected(n.signOpening(4, root))
		},
		"keeps a lock of a higher incarnation and its ancestors": func(n *testedNode, root *evidence.Link) {
			ancestor := n.lock(n.signBatchLink(root))
			higher, lower := n.lock(n.signOpeningLink(3, ancestor)), n.signOpeningLink(2, root)
			n.supply(lower)
			n.requireRejected(lower.Ready)
			n.requireRejected(n.signOpening(4, lower))
			n.requireTips(higher)
		},
		"applies the certificates in a chain before it compares locks": func(n *testedNode, root *evidence.Link) {
			n.lock(n.signBatchLink(root))
			releasing := n.signOpeningLink(2, root)
			n.supply(releasing)
			n.requireAccepted(n.signOpening(3, releasing))
		},
	})
}

func TestVoterEchoesOpening(t *testing.T) {
	runClauses(t, clauses{
		"only above the promise, or the promised entry": func(n *testedNode, root *evidence.Link) {
			promised := n.signOpening(3, root)
			n.requireAccepted(promised)
			n.restart()
			n.requireRejected(n.signOpening(2, root))
			n.requireRejected(n.signOpening(3, root))
			n.requireAccepted(promised)
			n.requireAccepted(n.signOpening(4, root))
		},
		"only with every ready lock on its chain": func(n *testedNode, root *evidence.Link) {
			locked := n.lock(n.signBatchLink(root))
			n.requireRejected(n.signOpening(2, root))
			n.requireAccepted(n.signOpening(2, locked))
		},
		"only with the delivered head on its chain": func(n *testedNode, _ *evidence.Link) {
			n.requireRejected(n.signOpening(2, nil))
		},
	})
}

func TestVoterEchoesBatch(t *testing.T) {
	runClauses(t, clauses{
		"only under the promised opening": func(n *testedNode, root *evidence.Link) {
			next := n.signOpeningLink(2, root)
			batch := n.signBatch(next, 1)
			n.requireRejected(batch)
			n.requireAccepted(next.Subject)
			n.requireRejected(n.signBatch(n.signOpeningLink(2, root), 1))
			n.requireRejected(n.signBatch(root, 1))
			n.requireAccepted(batch)
		},
		"not below the promise": func(n *testedNode, root *evidence.Link) {
			n.requireAccepted(n.signOpening(2, root))
			n.requireRejected(n.signBatch(root, 1))
		},
		"only of undelivered sequences": func(n *testedNode, root *evidence.Link) {
			n.deliver(n.signBatchLink(root))
			n.requireRejected(n.signBatch(root, 2))
		},
		"only if no different echo lock overlaps": func(n *testedNode, root *evidence.Link) {
			locked := n.signBatch(root, 2)
			n.requireAccepted(locked)
			n.restart()
			n.requireRejected(n.signBatch(n.signBatchLink(root), 1))
			n.requireAccepted(locked)
			n.requireAccepted(n.signBatch(n.BuildLink(root, locked), 1))
		},
		"again for the same sequences in the next incarnation": func(n *testedNode, root *evidence.Link) {
			n.requireAccepted(n.signBatch(root, 1))
			n.requireAccepted(n.signBatch(n.deliver(n.signOpeningLink(2, root)), 1))
		},
	})
}

func TestVoterAcceptsReady(t *testing.T) {
	runClauses(t, clauses{
		"not below the promise": func(n *testedNode, root *evidence.Link) {
			link := n.signBatchLink(root)
			n.supply(link)
			n.requireAccepted(n.signOpening(2, root))
			n.requireRejected(link.Ready)
		},
		"only with its predecessor and payload": func(n *testedNode, root *evidence.Link) {
			first := n.signBatchLink(root)
			second := n.signBatchLink(first)
			n.requireRejected(first.Ready)
			n.supply(second)
			n.requireRejected(second.Ready)
			n.supply(first)
			n.requireAccepted(second.Ready)
		},
		"only on one chain with every lock": func(n *testedNode, root *evidence.Link) {
			first := n.lock(n.signBatchLink(root))
			n.lock(n.signBatchLink(first))
			n.restart()
			n.requireAccepted(first.Ready)
			conflicting := n.signBatchLink(root)
			n.supply(conflicting)
			n.requireRejected(conflicting.Ready)
		},
		"only if it derives from a held entry": func(n *testedNode, root *evidence.Link) {
			link := n.signBatchLink(root)
			roletest.RequireEqual(n.T, "candidate without a subject", n.state.AddEntry(link.Ready), nil)
			n.supply(link)
			forged := *link.Ready
			forged.Height++
			forged.Digest = n.ComputeEntryDigest(&forged)
			roletest.RequireEqual(n.T, "forged candidate", n.state.AddEntry(&forged), nil)
			n.requireAccepted(link.Ready)
		},
		"only right after the predecessor's last sequence": func(n *testedNode, root *evidence.Link) {
			afterGap := n.BuildLink(root, n.signBatch(n.signBatchLink(root), 1))
			n.supply(afterGap)
			n.requireRejected(afterGap.Ready)
		},
		"and locks ancestors below the promise": func(n *testedNode, root *evidence.Link) {
			ancestor := n.signBatchLink(root)
			n.requireAccepted(n.signOpening(2, root))
			n.supply(ancestor)
			n.lock(n.signOpeningLink(3, ancestor))
			if chain.FindLink(n.locks.Links, ancestor.Ready.Digest) == nil {
				n.T.Fatal("the ancestor is not locked on disk")
			}
		},
	})
}

func TestVoterDelivers(t *testing.T) {
	runClauses(t, clauses{
		"the ancestors of a certified entry": func(n *testedNode, root *evidence.Link) {
			ancestor := n.signBatchLink(root)
			last := n.deliver(n.signBatchLink(ancestor))
			n.supply(ancestor)
			n.deliver(last)
			if head := n.heads[roletest.Sender]; head != last.GetHead() {
				n.T.Fatalf("head is %+v, expected %+v", head, last.GetHead())
			}
		},
		"and drops the locks that the delivery contradicts": func(n *testedNode, root *evidence.Link) {
			losing := n.lock(n.signBatchLink(root))
			n.lock(n.signBatchLink(losing))
			winning := n.deliver(n.signBatchLink(root))
			n.requireTips()
			n.lock(n.signBatchLink(winning))
		},
	})
}

func TestVoterMergesAtRejoin(t *testing.T) {
	runClauses(t, clauses{
		"conflicting locks, and votes for neither until a later incarnation": func(n *testedNode, root *evidence.Link) {
			first, second, third := n.signBatchLink(root), n.signBatchLink(root), n.signBatchLink(root)
			n.supply(first, second, third)
			n.merge(summarizeTips(first), summarizeTips(second, third))
			n.requireTips(first, second, third)
			for _, link := range []*evidence.Link{first, second, third} {
				n.requireRejected(link.Ready)
				n.requireRejected(n.signOpening(2, link))
			}
			n.requireAccepted(n.signOpening(3, n.deliver(n.lock(n.signOpeningLink(2, third)))))
		},
		"two openings of one number, and echoes neither": func(n *testedNode, root *evidence.Link) {
			openings := []*evidence.Opening{n.signOpening(2, root), n.signOpening(2, root)}
			n.restart(wire.Summary{Promises: openings[:1]}, wire.Summary{Promises: openings[1:]})
			n.requireRejected(openings[0])
			n.requireRejected(openings[1])
			if reported := n.query().Promises; !slices.Equal(reported, openings) {
				n.T.Fatalf("reported promises are %v, expected %v", reported, openings)
			}
		},
		"echo locks": func(n *testedNode, root *evidence.Link) {
			n.restart(wire.Summary{EchoLocks: []*evidence.Batch{n.signBatch(root, 1).StripPayload()}})
			n.requireRejected(n.signBatch(root, 1))
		},
	})
}
