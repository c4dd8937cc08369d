package voter

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func (n *testedNode) requireMerged(expected bool, height uint64, tips ...wire.Tip) {
	n.T.Helper()
	summary := &wire.SenderSummary{Sender: roletest.Sender, Summary: wire.Summary{Height: height, Tips: tips}}
	roletest.RequireEqual(n.T, "result of MergeSummary", Merger{n.state}.MergeSummary(summary), expected)
}

func TestSummaryIsMerged(t *testing.T) {
	runClauses(t, clauses{
		"only once its height is delivered": func(n *testedNode, root *evidence.Link) {
			link := n.lock(n.buildLink(root))
			n.requireMerged(false, 2)
			n.deliver(link)
			n.requireMerged(true, 2)
		},
		"only with each tip locked at its round": func(n *testedNode, root *evidence.Link) {
			links, round := n.BuildBatchLinks(root, 2, 1), n.GetTime()
			tips := []wire.Tip{buildTip(links[0], round+9), buildTip(links[1], round+1)}
			n.lockAt(round+1, links...)
			n.requireMerged(false, 1, tips...)
			n.lockAt(round+9, links[0])
			n.requireMerged(true, 1, tips...)
			n.requireMerged(false, 1, tips[0], buildTip(links[1], round+2))
		},
		"not by a shorter chain of a higher round": func(n *testedNode, root *evidence.Link) {
			links, round := n.BuildBatchLinks(root, 2, 1), n.GetTime()
			n.lockAt(round+9, links[0])
			n.requireMerged(false, 1, buildTip(links[1], round))
		},
		"if its tip is outranked or excluded": func(n *testedNode, root *evidence.Link) {
			rival, link := n.buildLink(root), n.lock(n.buildLink(root))
			n.requireMerged(true, 1, buildTip(rival, link.Ready.Time))
			n.requireMerged(false, 1, buildTip(rival, link.Ready.Time+1))
			n.deliver(link)
			n.requireMerged(true, 1, buildTip(rival, link.Ready.Time+1))
		},
	})
}

func TestTipAboveAConflictIsContradictedOnlyByItsOwnChain(t *testing.T) {
	node, root := startNode(t)
	rivals, link := node.BuildBatchLinks(root, 3, 1), node.lock(node.buildLink(root))
	descendants, round := node.BuildBatchLinks(link, 2, 1), link.Ready.Time
	listResults := func() (results []bool) {
		for _, test := range []struct {
			tip   wire.Tip
			links []*evidence.Link
		}{
			{buildTip(rivals[2], round), rivals}, {buildTip(rivals[2], round+1), rivals}, {buildTip(rivals[2], round), rivals[:2]},
			{buildTip(descendants[1], round), descendants}, {buildTip(descendants[1], round), rivals},
		} {
			results = append(results, Merger{node.state}.IsContradicted(roletest.Sender, test.tip, test.links))
		}
		return results
	}
	roletest.RequireElements(t, "results with a lock", listResults(), true, false, false, false, false)
	node.deliver(link)
	roletest.RequireElements(t, "results with a delivery", listResults(), true, true, false, false, false)
}

// Each peer has absorbed a random part of the certificates of one tree. The node must merge whatever it holds.
func TestChainOfAnyPeerSettlesItsSummaryAndSurvivesARestart(t *testing.T) {
	for seed := range uint64(30) {
		node, root := startNode(t)
		peer, _ := startNode(t)
		random, paths := rand.New(rand.NewPCG(seed, 0)), [][]*evidence.Link{{root}}
		for range 12 {
			path := paths[random.IntN(len(paths))]
			paths = append(paths, append(slices.Clone(path), node.buildLink(path[len(path)-1])))
		}
		for _, offset := range random.Perm(12) {
			holder := []*testedNode{node, peer}[random.IntN(2)]
			holder.lockAt(node.GetTime()+evidence.Time(offset), paths[1+random.IntN(len(paths)-1)][1:]...)
		}
		locks := peer.state.GetCertified(roletest.Sender)
		node.absorb(locks...)
		node.requireLocks(chain.UnwrapLinks(node.state.GetCertified(roletest.Sender))...)
		node.requireMerged(true, 1, slices.DeleteFunc(peer.summarize().Tips, func(tip wire.Tip) bool {
			return Merger{node.state}.IsContradicted(roletest.Sender, tip, chain.UnwrapLinks(locks))
		})...)
	}
}
