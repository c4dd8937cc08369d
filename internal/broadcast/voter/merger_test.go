package voter

import (
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestSummaryIsMergedOnlyWithItsHeadAndChains(t *testing.T) {
	node, root := startNode(t)
	links := node.BuildBatchLinks(root, 2, 1)
	summary := &wire.SenderSummary{Sender: roletest.Sender, Summary: wire.Summary{Height: 2}}
	node.lock(links[0])
	roletest.RequireEqual(t, "result below the head", node.merger.MergeSummary(summary), false)
	node.certify(links[0])
	summary.Tips = summarizeTips(node.signBatchLink(root), links[1]).Tips
	roletest.RequireEqual(t, "result without the chain", node.merger.MergeSummary(summary), false)
	node.supply(links[1])
	roletest.RequireEqual(t, "result", node.merger.MergeSummary(summary), true)
	node.flush()
	node.restart()
	node.requireTips(links[1])
}

func TestMergedStateSurvivesARestart(t *testing.T) {
	runClauses(t, clauses{
		"the highest promise": func(n *testedNode, root *evidence.Link) {
			higher := n.signOpening(3, root)
			n.merge(wire.Summary{Promises: []*evidence.Opening{higher, n.signOpening(2, root)}})
			n.merge(wire.Summary{Promises: []*evidence.Opening{higher}})
			n.restart()
			roletest.RequireElements(n.T, "promises", n.query().Promises, higher)
		},
		"at most two opening entries": func(n *testedNode, root *evidence.Link) {
			openings := []*evidence.Opening{n.signOpening(2, root), n.signOpening(2, root), n.signOpening(2, root)}
			n.merge(wire.Summary{Promises: openings})
			n.restart()
			roletest.RequireElements(n.T, "promises", n.query().Promises, openings[:2]...)
		},
		"no promise that the head has settled": func(n *testedNode, _ *evidence.Link) {
			n.restart(wire.Summary{Promises: []*evidence.Opening{n.signOpening(1, nil)}})
			roletest.RequireEqual(n.T, "promise count", len(n.query().Promises), 0)
		},
		"the promise of a certified opening link": func(n *testedNode, root *evidence.Link) {
			n.certify(n.signOpeningLink(2, root))
			n.restart()
			roletest.RequireEqual(n.T, "promise", n.state.GetPromise(roletest.Sender), 2)
		},
		"the promise of an echo certificate": func(n *testedNode, root *evidence.Link) {
			lower := n.signOpeningLink(2, root)
			n.supply(lower)
			n.requireAccepted(lower.Ready)
			n.restart()
			roletest.RequireEqual(n.T, "promise", n.state.GetPromise(roletest.Sender), 2)
		},
		"no lock that a merged opening link releases": func(n *testedNode, root *evidence.Link) {
			n.lock(n.signBatchLink(root))
			opening := n.signOpeningLink(2, root)
			n.supply(opening)
			n.merge(summarizeTips(opening))
			n.requireTips(opening)
			n.restart()
			n.requireTips(opening)
		},
		"no lock that the head contradicts, and none twice": func(n *testedNode, root *evidence.Link) {
			n.lock(n.signBatchLink(root))
			kept := n.lock(n.signBatchLink(n.certify(n.signBatchLink(root))))
			n.locks.Links = append(n.locks.Links, kept)
			n.restart()
			roletest.RequireEqual(n.T, "lock count", n.state.CountLocks(roletest.Sender), 1)
		},
	})
}

func TestLockedChainIsTheHighestOne(t *testing.T) {
	node, root := startNode(t)
	long, short := node.BuildBatchLinks(root, 2, 1), node.signBatchLink(root)
	node.locks.Links = append(slices.Clone(long), short)
	node.restart()
	roletest.RequireElements(t, "locked links", node.state.GetLockedChain(roletest.Sender), long...)
	links, _ := node.offloader.ReadChain(roletest.Sender, short.Ready.Digest)
	roletest.RequireElements(t, "requested links", links, short)
}

func TestReleaseKeepsHigherLocksAndTheirAncestorsInOrder(t *testing.T) {
	node, root := startNode(t)
	ancestor := node.lock(node.signBatchLink(root))
	higher, lower := node.lock(node.signOpeningLink(3, ancestor)), node.signOpeningLink(2, root)
	node.supply(lower)
	node.requireRejected(lower.Ready)
	roletest.RequireLinks(t, "locked links", chain.WrapLinks(node.state.GetLockedChain(roletest.Sender)), ancestor, higher)
	roletest.RequireEqual(t, "promise", node.state.GetPromise(roletest.Sender), 3)
	roletest.RequireEqual(t, "acceptance", node.voter.AcceptEntry(higher.Ready), true)
	roletest.RequireEqual(t, "HasWrite", node.Writes.HasWrite(), false)
}

func TestEchoLockOfAnotherIncarnationIsNotMerged(t *testing.T) {
	node, root := startNode(t)
	node.merge(summarizeEchoLocks(node.signBatchLink(node.signOpeningLink(2, root))))
	roletest.RequireEqual(t, "lock count", node.state.CountLocks(roletest.Sender), 0)
}

func TestRestoredLockIsCertifiedByItsCertificateAlone(t *testing.T) {
	node, root := startNode(t)
	link := node.lock(node.signBatchLink(root))
	node.restart()
	node.handleCertificate(node.Certify(node.GetTime(), link.Ready))
	node.requireHeights(2, 1)
}
