package voter

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestEquivocationIsProved(t *testing.T) {
	for name, reveal := range map[string]func(n *testedNode, first, second *evidence.Link){
		"by two candidates": func(n *testedNode, first, second *evidence.Link) {
			n.state.AddEntry(first.Subject)
			n.state.AddEntry(second.Subject)
		},
		"by an echo lock": func(n *testedNode, first, second *evidence.Link) {
			n.requireAccepted(first.Subject)
			n.restart(summarizeEchoLocks(second))
		},
		"by a ready lock": func(n *testedNode, first, second *evidence.Link) {
			n.lock(first)
			n.state.pool.RemoveObsolete(roletest.Sender, first.GetHead())
			n.state.AddEntry(second.Subject)
		},
		"by a certified batch": func(n *testedNode, first, second *evidence.Link) {
			n.state.AddEntry(first.Subject)
			n.certify(second)
		},
		"by a peer's proof": func(n *testedNode, first, second *evidence.Link) {
			n.state.Equivocations.HandleComparison(&wire.Comparison{Entries: []evidence.Entry{first.Subject, second.Subject}})
		},
		"by a peer's lock": func(n *testedNode, first, second *evidence.Link) {
			n.requireAccepted(first.Subject)
			n.state.Equivocations.HandleComparison(&wire.Comparison{Entries: []evidence.Entry{second.Subject}})
		},
	} {
		runClauses(t, clauses{name: func(n *testedNode, root *evidence.Link) {
			reveal(n, n.signBatchLink(root), n.signBatchLink(root))
			n.flush()
			sent := roletest.RequireSent[*wire.Comparison](n.Fixture, n.GetMemberCount()-1)
			for _, entry := range sent[0].Message.Entries {
				if batch, isBatch := entry.(*evidence.Batch); isBatch {
					roletest.RequireEqual(n.T, "payload size", len(batch.Payload), 0)
				}
			}
			n.state.Equivocations.HandleComparison(sent[0].Message)
			roletest.RequireSent[*wire.Comparison](n.Fixture, 0)
			n.restart()
			n.state.Equivocations.Gossip(roletest.Other)
			proof := roletest.RequireSent[*wire.Comparison](n.Fixture, 1)[0].Message.Entries
			roletest.RequireEqual(n.T, "conflict", evidence.EntriesConflict(proof[0], proof[1]), true)
		}})
	}
}

func TestOnlyAStalledEchoLockIsGossiped(t *testing.T) {
	node, root := startNode(t)
	links := node.BuildBatchLinks(root, 2, 1)
	gossip := func(expectedCount int) {
		t.Helper()
		node.state.Equivocations.Gossip(roletest.Other)
		roletest.RequireSent[*wire.Comparison](node.Fixture, expectedCount)
	}
	node.countAccepted(links)
	gossip(0)
	node.certify(links[0])
	gossip(0)
	gossip(1)
	node.state.Equivocations.HandleComparison(&wire.Comparison{Entries: []evidence.Entry{links[1].Subject}})
	roletest.RequireEqual(t, "proof", node.state.Equivocations.GetProof(roletest.Sender), nil)
}
