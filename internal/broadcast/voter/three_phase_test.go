package voter

import (
	"math"
	"slices"
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
)

func startThreePhaseNode(t *testing.T) (node *testedNode, root *evidence.Link) {
	t.Helper()
	return startNodeInGroup(t, testroster.NewThreePhaseGroup(4))
}

func TestCertifiedLinksOfAThreePhaseEpochAreFinal(t *testing.T) {
	node, root := startThreePhaseNode(t)
	links := node.BuildBatchLinks(root, 2, 1)
	node.lock(links...)
	node.lockAt(node.GetTime().Add(time.Hour), node.BuildBatchLinks(root, 3, 1)...)
	node.requireLocks(links...)
	roletest.RequireEqual(t, "reported height", node.summarize().Height, 3)
	node.requireMerged(true, 3)
	node.requireMerged(false, 4)
	node.handleCertificate(node.Confirm(node.GetTime(), links[0].Ready))
	node.requireHeights(3, 2)
}

// A link is confirmed implicitly if and only if no voter whose head was below it had room for the certified head.
func TestImplicitConfirmationEqualsTheVotersWindow(t *testing.T) {
	for name, buildLinks := range map[string]func(*testedNode, *evidence.Link) []*evidence.Link{
		"links": func(n *testedNode, root *evidence.Link) []*evidence.Link {
			return n.BuildOpeningLinks(roletest.Sender, root, chain.MaxLength+3)
		},
		"batches": func(n *testedNode, root *evidence.Link) []*evidence.Link {
			return n.BuildBatchLinks(root, chain.MaxBatchCount+3, 1)
		},
		"bytes": func(n *testedNode, root *evidence.Link) []*evidence.Link {
			return n.BuildBatchLinks(root, int(n.Limits.WindowBytes/evidence.MaxBodySize)+2, evidence.MaxBodySize)
		},
	} {
		t.Run(name, func(t *testing.T) {
			node, root := startThreePhaseNode(t)
			links := buildLinks(node, root)
			for index, link := range links {
				node.lock(link)
				node.requireHeights(link.Ready.Height, uint64(1+max(0, index+4-len(links))))
			}
		})
	}
}

// A peer that catches up can hold one window of links without a certificate.
func TestDeliveredLinksHaveACertificateInEveryWindow(t *testing.T) {
	node, root := startThreePhaseNode(t)
	links := node.BuildOpeningLinks(roletest.Sender, root, chain.MaxLength+10)
	node.lock(links[:20]...)
	node.lock(links[20:]...)
	node.requireHeights(uint64(len(links))+1, 1)
	node.deliver(links[len(links)-1])
	roletest.RequireEqual(t, "certification of the first run", node.IsCertified(node.deliveries[20]), true)
	peer, _ := startThreePhaseNode(t)
	peer.absorb(node.deliveries...)
	peer.requireHeights(uint64(len(links))+1, uint64(len(links))+1)
}

func TestCatchUpFollowsReadyCertificatesAtAnyDistance(t *testing.T) {
	const linkCount = 8 * chain.MaxLength
	for _, runLength := range []int{2, linkCount} {
		node, root := startThreePhaseNode(t)
		links, supplied := node.BuildBatchLinks(root, linkCount, 1), node.CertifyChain(root)
		for run := range slices.Chunk(links, runLength) {
			supplied = append(supplied, node.CertifyChain(run...)...)
		}
		node.absorb(supplied...)
		node.restart()
		roletest.RequireEqual(t, "certified height", node.summarize().Height, linkCount+1)
		node.deliver(links[linkCount-1])
		roletest.RequireLinks(t, "deliveries", node.deliveries[1:], links...)
	}
}

func TestUnconfirmedLongRunsAreHeldForOneSenderAtATime(t *testing.T) {
	const runLength = 4 * chain.MaxLength
	buildRun := func(n *testedNode, root *evidence.Link) []evidence.Delivery {
		return n.CertifyChain(n.BuildBatchLinks(root, runLength, 1)...)
	}
	holdOtherRun := func(n *testedNode) *evidence.Link {
		return n.lock(n.BuildOpeningLinks(roletest.Other, nil, runLength)...)
	}
	runClausesInGroup(t, testroster.NewThreePhaseGroup, clauses{
		"until the held run is confirmed, also after a restart": func(n *testedNode, root *evidence.Link) {
			tip := holdOtherRun(n)
			n.restart()
			n.absorb(buildRun(n, root)...)
			n.requireHeights(1, 1)
			n.deliver(tip)
			n.absorb(buildRun(n, root)...)
			n.requireHeights(runLength+1, 1)
		},
		"until f+1 peers have supplied one": func(n *testedNode, root *evidence.Link) {
			holdOtherRun(n)
			n.ledger.RecordSupplier(3)
			run := buildRun(n, root)
			for _, peer := range []int{1, 1, 2} {
				n.absorb(run...)
				n.ledger.RecordSupplier(peer)
				n.requireHeights(1, 1)
			}
			n.absorb(run...)
			n.requireHeights(runLength+1, 1)
		},
		"a confirmed run is not limited": func(n *testedNode, root *evidence.Link) {
			holdOtherRun(n)
			run := buildRun(n, root)
			run[runLength-1].Certificate = n.Confirm(n.GetTime(), run[runLength-1].Ready)
			n.absorb(run...)
			n.requireHeights(runLength+1, runLength+1)
		},
	})
}

func TestUnconfirmedLinksTakeAtMostOneWindowForEachSender(t *testing.T) {
	node, _ := startThreePhaseNode(t)
	node.UseOffloadPool()
	node.Member.MaxResidentBytes = node.Limits.WindowBytes
	roletest.RequireEqual(t, "violation", node.holdTwoWindows(), nil)
	locks, err := node.Member.OffloadPool.LoadLinks(node.state.SnapshotLocks().Certified)
	roletest.RequireEqual(t, "error of the load", err, nil)
	size := chain.SumPayloadSizes(chain.UnwrapLinks(locks))
	roletest.RequireBetween(t, "size of the locks", size, 3*node.Limits.WindowBytes, math.MaxInt64)
	for _, lock := range locks {
		roletest.RequireEqual(t, "error of the payload", lock.GetBatch().CheckPayload(), nil)
	}
}
