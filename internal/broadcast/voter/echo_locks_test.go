package voter

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func summarizeEchoLocks(links ...*evidence.Link) (summary wire.Summary) {
	for _, link := range links {
		summary.EchoLocks = append(summary.EchoLocks, link.GetBatch().StripPayload())
	}
	return summary
}

// A liar answers first, and fills the echo locks with batches that a faulty sender signed.
func TestFullEchoLocksDoNotHideAForgottenVote(t *testing.T) {
	t.Run("the liar reports the conflicting batch", func(t *testing.T) {
		node, root := startNode(t)
		forgotten := node.BuildLink(root, node.signBatch(root, 2))
		reported := node.BuildBatchLinks(node.signBatchLink(root), wire.MaxSummaryEchoLockCount, 1)
		node.restart(summarizeEchoLocks(reported...), summarizeEchoLocks(forgotten))
		node.requireRejected(reported[0].Subject)
		node.restart()
		node.requireRejected(reported[0].Subject)
	})
	t.Run("deliveries release the liar's locks", func(t *testing.T) {
		node, root := startNode(t)
		reported := node.BuildBatchLinks(root, wire.MaxSummaryEchoLockCount, 1)
		last := reported[len(reported)-1]
		forgotten := node.signBatchLink(last)
		node.restart(summarizeEchoLocks(reported...), summarizeEchoLocks(forgotten))
		node.restart()
		for _, link := range reported {
			node.deliver(link)
		}
		node.requireRejected(node.signBatch(last, 1))
	})
}

// A liar fills the echo locks with an honest sender's batches that the node has not delivered yet.
func TestFullEchoLocksDoNotBlockAnHonestSender(t *testing.T) {
	node, root := startNode(t)
	delivered := node.BuildBatchLinks(root, wire.MaxSummaryEchoLockCount, 1)
	pending := node.BuildBatchLinks(delivered[len(delivered)-1], 2, 1)
	node.restart(summarizeEchoLocks(delivered...), summarizeEchoLocks(pending[0]))
	for _, link := range delivered {
		node.deliver(link)
	}
	node.requireAccepted(pending[0].Subject)
	node.requireAccepted(pending[1].Subject)
}

// A false tip keeps a liar's summary in every pass over the answers. Only the first pass may search its echo locks.
func TestEchoLocksOfASummaryAreMergedOnce(t *testing.T) {
	node, root := startNode(t)
	opening := node.signOpeningLink(2, root)
	summary := &wire.SenderSummary{Sender: roletest.Sender, Summary: summarizeEchoLocks(node.signBatchLink(opening))}
	summary.Tips = []wire.Tip{{Height: 100, Digest: evidence.Digest{1}}}
	node.merger.MergeSummary(summary)
	node.deliver(opening)
	node.merger.MergeSummary(summary)
	roletest.RequireEqual(t, "echo lock count", len(node.query().EchoLocks), 0)
}

func TestEchoLocksAreBoundedAndDistinct(t *testing.T) {
	node, root := startNode(t)
	links := node.BuildBatchLinks(root, 2*wire.MaxSummaryEchoLockCount, 1)
	node.merge(summarizeEchoLocks(links[0], links[0]))
	roletest.RequireEqual(t, "echo lock count", len(node.query().EchoLocks), 1)
	node.merge(summarizeEchoLocks(links...), summarizeEchoLocks(links[0]))
	roletest.RequireEqual(t, "echo lock count", len(node.query().EchoLocks), wire.MaxSummaryEchoLockCount)
	roletest.RequireEqual(t, "lowest echo lock", node.query().EchoLocks[0].Digest, links[wire.MaxSummaryEchoLockCount].Ready.Subject)
}

func TestEchoLocksEnd(t *testing.T) {
	runClauses(t, clauses{
		"with their link": func(n *testedNode, root *evidence.Link) {
			link := n.signBatchLink(root)
			n.requireAccepted(link.Subject)
			n.certify(link)
			roletest.RequireEqual(n.T, "lock count", n.state.CountLocks(roletest.Sender), 0)
			n.restart(summarizeEchoLocks(link))
			roletest.RequireEqual(n.T, "lock count", n.state.CountLocks(roletest.Sender), 0)
		},
		"with a higher promise": func(n *testedNode, root *evidence.Link) {
			n.requireAccepted(n.signBatch(root, 1))
			n.requireAccepted(n.signOpening(2, root))
			roletest.RequireEqual(n.T, "lock count", n.state.CountLocks(roletest.Sender), 0)
		},
	})
}
