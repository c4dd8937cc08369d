package voter

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestEquivocationIsProved(t *testing.T) {
	for name, reveal := range map[string]func(n *testedNode, first, second *evidence.Link){
		"by two submissions": func(n *testedNode, first, second *evidence.Link) {
			n.voter.AdmitsEntry(first.Subject)
			n.voter.AdmitsEntry(second.Subject)
		},
		"by two blocks": func(n *testedNode, first, second *evidence.Link) {
			n.isEchoed(first)
			n.isEchoed(second)
		},
		"by a lock": func(n *testedNode, first, second *evidence.Link) {
			n.lock(first)
			n.isEchoed(second)
		},
		"by a delivery": func(n *testedNode, first, second *evidence.Link) {
			n.isEchoed(first)
			n.deliver(second)
		},
		"by a peer's proof": func(n *testedNode, first, second *evidence.Link) {
			n.state.Equivocations.HandleComparison(&wire.Comparison{Entries: []evidence.Entry{first.Subject, second.Subject}})
		},
		"by a peer's entry": func(n *testedNode, first, second *evidence.Link) {
			n.isEchoed(first)
			n.state.Equivocations.HandleComparison(&wire.Comparison{Entries: []evidence.Entry{second.Subject}})
		},
	} {
		runClauses(t, clauses{name: func(n *testedNode, root *evidence.Link) {
			reveal(n, n.buildLink(root), n.buildLink(root))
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

func TestOnlyAStalledEntryIsGossiped(t *testing.T) {
	node, root := startNode(t)
	links := node.BuildBatchLinks(root, 2, 1)
	gossip := func(expectedCount int) {
		t.Helper()
		node.state.Equivocations.Gossip(roletest.Other)
		roletest.RequireSent[*wire.Comparison](node.Fixture, expectedCount)
	}
	node.countEchoes(roletest.Relay, node.restampChain(root, links...)...)
	gossip(0)
	node.deliver(links[0])
	gossip(0)
	gossip(1)
	node.state.Equivocations.HandleComparison(&wire.Comparison{Entries: []evidence.Entry{links[1].Subject}})
	roletest.RequireEqual(t, "proof", node.state.Equivocations.GetProof(roletest.Sender), nil)
}

func TestTwoStampsOfOneEntryProveNothing(t *testing.T) {
	node, root := startNode(t)
	link := node.requireEcho(node.buildLink(root), true)
	node.lock(node.requireEcho(node.restampChain(root, link)[0], true))
	roletest.RequireEqual(t, "proof", node.state.Equivocations.GetProof(roletest.Sender), nil)
}

func TestFloodOfEntriesEvictsOnlyThoseOfItsSender(t *testing.T) {
	node, root := startNode(t)
	node.voter.AdmitsEntry(node.BuildOpening(roletest.Other, 1, nil))
	for _, link := range node.BuildBatchLinks(root, 2*maxSeenCount, 1) {
		node.voter.AdmitsEntry(link.Subject)
	}
	equivocations := node.state.Equivocations
	roletest.RequireElements(t, "entry counts",
		[]int{equivocations.CountEntries(roletest.Sender), equivocations.CountEntries(roletest.Other)}, maxSeenCount, 1)
	roletest.RequireEqual(t, "payload size", len(equivocations.seen[roletest.Sender][0].entry.(*evidence.Batch).Payload), 0)
}
