package voter

import (
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
)

func TestLinkIsDeliveredOnlyWithItsConfirmation(t *testing.T) {
	runClauses(t, clauses{
		"from the relay's certificates": func(n *testedNode, root *evidence.Link) {
			link := n.signBatchLink(root)
			n.requireAccepted(link.Subject)
			roletest.RequireEqual(n.T, "isConfirmationDue", n.handleCertificate(link.Echo), false)
			n.requireAccepted(link.Ready)
			roletest.RequireEqual(n.T, "isConfirmationDue", n.handleCertificate(n.Certify(n.GetTime(), link.Ready)), true)
			n.requireHeights(2, 1)
			roletest.RequireEqual(n.T, "candidate count", len(n.state.pool.ListCandidates(roletest.Sender)), 0)
			n.handleCertificate(n.Confirm(n.GetTime(), link.Ready))
			n.requireHeights(2, 2)
			roletest.RequireLinks(n.T, "certified events", chain.WrapLinks(n.certifiedEvents), root, link)
			roletest.RequireLinks(n.T, "delivered events", chain.WrapLinks(n.deliveredEvents), root, link)
			roletest.RequireEqual(n.T, "unconfirmed count", len(n.ledger.unconfirmed), 0)
		},
		"by a quorum": func(n *testedNode, root *evidence.Link) {
			link := n.certify(n.signBatchLink(root))
			certificate := n.Confirm(n.GetTime(), link.Ready)
			certificate.Votes[0].Reject(0)
			n.handleCertificate(n.NewCertificate(certificate.BlockHeader, certificate.Votes))
			n.certify(link)
			n.requireHeights(2, 1)
		},
		"after restarts, with its ancestors and not its descendants": func(n *testedNode, root *evidence.Link) {
			links := n.BuildBatchLinks(root, 3, 1)
			n.certify(links[0])
			n.certify(links[1:]...)
			n.restart()
			n.requireHeights(4, 1)
			confirmation := n.Confirm(n.GetTime(), links[1].Ready)
			n.handleCertificate(confirmation)
			n.restart()
			n.requireHeights(4, 3)
			roletest.RequireElements(n.T, "stored certificates",
				[]*evidence.Certificate{n.deliveries[1].Certificate, n.deliveries[2].Certificate}, nil, confirmation)
			n.deliver(links[2])
			roletest.RequireLinks(n.T, "deliveries", n.deliveries[1:], links...)
		},
	})
}

func TestAbsorbLinksReportsProgress(t *testing.T) {
	node, root := startNode(t)
	link := node.signBatchLink(root)
	certified, confirmed := node.CertifyChain(link)[0], evidence.Delivery{Link: link, Certificate: node.Confirm(node.GetTime(), link.Ready)}
	var results []bool
	for _, supplied := range []evidence.Delivery{{Link: link}, certified, certified, confirmed, confirmed} {
		results = append(results, node.absorb(supplied))
	}
	roletest.RequireElements(t, "results", results, false, true, false, true, false)
	next := node.certify(node.signBatchLink(link))
	hasAdvanced := node.absorb(evidence.Delivery{Link: next, Certificate: node.Confirm(node.GetTime(), next.Ready)}, confirmed)
	roletest.RequireEqual(t, "result for a new and an old confirmation", hasAdvanced, true)
}

func TestCertificateAboveAGapAppliesOnceTheGapCloses(t *testing.T) {
	node, root := startNode(t)
	links := node.BuildBatchLinks(root, 4, 1)
	node.supply(links[2])
	roletest.RequireEqual(t, "isConfirmationDue", node.handleCertificate(node.Certify(node.GetTime(), links[2].Ready)), false)
	node.certify(links[3])
	node.deliver(links[1])
	node.requireHeights(1, 1)
	node.certify(links[0])
	node.requireHeights(5, 3)
	roletest.RequireEqual(t, "candidate count", len(node.state.pool.ListCandidates(roletest.Sender)), 0)
}

// A link is confirmed implicitly if and only if no voter whose head is below it accepts the certified ready entry.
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
			holder, root := startNode(t)
			lagging, _ := startNode(t)
			links := buildLinks(holder, root)
			for _, link := range links {
				holder.certify(link)
				for lagging.supply(links[:link.Ready.Height-1]...); !lagging.isAccepted(link.Ready); {
					lagging.certify(links[lagging.query().Height-1])
					lagging.supply(links[:link.Ready.Height-1]...)
				}
				holder.requireHeights(link.Ready.Height, lagging.query().Height)
			}
			holder.requireHeights(uint64(len(links))+1, 4)
		})
	}
}

// A peer that catches up can hold one window of links without a certificate.
func TestDeliveredLinksHaveACertificateInEveryWindow(t *testing.T) {
	node, root := startNode(t)
	links := node.BuildOpeningLinks(roletest.Sender, root, chain.MaxLength+10)
	node.certify(links[:20]...)
	node.certify(links[20:]...)
	node.requireHeights(uint64(len(links))+1, 1)
	node.deliver(links[len(links)-1])
	peer, _ := startNode(t)
	peer.absorb(node.deliveries...)
	peer.requireHeights(uint64(len(links))+1, uint64(len(links))+1)
}

func TestCatchUpIsNotLimitedByThePool(t *testing.T) {
	node, root := startNode(t)
	var supplied []evidence.Delivery
	for links := range slices.Chunk(node.BuildBatchLinks(root, 8*chain.MaxLength, 1), 2) {
		supplied = append(supplied, node.CertifyChain(links...)...)
	}
	node.absorb(supplied...)
	roletest.RequireEqual(t, "certified height", node.query().Height, 8*chain.MaxLength+1)
}

func TestLocksAboveTheNewHeadStay(t *testing.T) {
	node, root := startNode(t)
	links := node.BuildBatchLinks(root, 2, 1)
	node.lock(links[0])
	node.lock(links[1])
	node.certify(links[0])
	node.requireTips(links[1])
	node.supply(links[0])
	roletest.RequireEqual(t, "candidate count", len(node.state.pool.ListCandidates(roletest.Sender)), 2)
}

func TestOneCertificateAppliesToAllItsEntries(t *testing.T) {
	node, root := startNode(t)
	links, aboveGap := node.BuildBatchLinks(root, 2, 1), node.BuildOpeningLinks(roletest.Other, nil, 2)[1]
	node.supply(links[0], links[1], aboveGap)
	certificate := node.Certify(node.GetTime(), links[1].Ready, aboveGap.Ready)
	roletest.RequireEqual(t, "isConfirmationDue", node.handleCertificate(certificate), true)
	node.requireHeights(3, 1)
}

// A certified chain is found from its lock, even if the pool has evicted the ready entry that follows the head.
func TestLockedChainIsCertifiedWithoutItsCandidates(t *testing.T) {
	node, root := startNode(t)
	first := node.lock(node.signBatchLink(root))
	second := node.lock(node.signBatchLink(first))
	node.state.pool.RemoveObsolete(roletest.Sender, first.GetHead())
	node.handleCertificate(node.Certify(node.GetTime(), second.Ready))
	node.requireHeights(3, 1)
}

func TestCatchUpAcceptsARunOfAnyLengthWithoutCertificates(t *testing.T) {
	for _, isConfirmed := range []bool{false, true} {
		node, root := startNode(t)
		links := node.BuildBatchLinks(root, 8*chain.MaxLength, 1)
		supplied, height := node.CertifyChain(links...), uint64(len(links))+1
		confirmed := evidence.Delivery{Link: links[len(links)-1], Certificate: node.Confirm(node.GetTime(), chain.GetTip(links))}
		if isConfirmed {
			supplied[len(links)-1] = confirmed
		}
		node.absorb(supplied[:len(links)-1]...)
		node.requireHeights(1, 1)
		node.absorb(slices.Concat(node.CertifyChain(root), supplied)...)
		if node.restart(); !isConfirmed {
			node.requireHeights(height, 1)
			node.absorb(confirmed)
		}
		node.requireHeights(height, height)
		roletest.RequireLinks(t, "deliveries", node.deliveries[1:], links...)
	}
}
