package voter

import (
	"fmt"
	"slices"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

func TestLinkIsDeliveredOnlyWithItsConfirmation(t *testing.T) {
	runClauses(t, clauses{
		"from the relay's certificates": func(n *testedNode, root *evidence.Link) {
			link := n.buildLink(root)
			block := n.buildBlock(roletest.Relay, link)
			n.ledger.HandleBlock(block, true)
			roletest.RequireEqual(n.T, "isConfirmationDue", n.handleCertificate(n.certifyBlock(block)), true)
			n.requireHeights(2, 1)
			roletest.RequireEqual(n.T, "isConfirmationDue", n.handleCertificate(n.Confirm(n.GetTime(), link.Ready)), false)
			n.requireHeights(2, 2)
			roletest.RequireElements(n.T, "locked events", n.lockedEvents, link)
			roletest.RequireElements(n.T, "delivered events", n.deliveredEvents, root, link)
			roletest.RequireEqual(n.T, "count of indexed locks", len(n.ledger.locked), 0)
		},
		"by a quorum": func(n *testedNode, root *evidence.Link) {
			link := n.lock(n.buildLink(root))
			certificate := n.Confirm(n.GetTime(), link.Ready)
			certificate.Votes[0].Reject(0)
			n.handleCertificate(n.NewCertificate(certificate.BlockHeader, certificate.Votes))
			n.requireHeights(2, 1)
		},
		"after restarts, with its ancestors and not its descendants": func(n *testedNode, root *evidence.Link) {
			links := n.BuildBatchLinks(root, 3, 1)
			n.lock(links[0])
			n.lock(links[1:]...)
			n.requireLocks(links...)
			confirmation := n.Confirm(n.GetTime(), links[1].Ready)
			n.handleCertificate(confirmation)
			n.requireLocks(links[2])
			roletest.RequireElements(n.T, "stored certificates",
				[]*evidence.Certificate{n.deliveries[1].Certificate, n.deliveries[2].Certificate}, nil, confirmation)
			n.deliver(links[2])
			roletest.RequireLinks(n.T, "deliveries", n.deliveries[1:], links...)
		},
		"whatever is locked, and drops the conflicting locks": func(n *testedNode, root *evidence.Link) {
			winning := n.buildLink(root)
			n.lock(n.BuildBatchLinks(root, 2, 1)...)
			n.deliver(winning)
			n.requireLocks()
			n.requireLocks(n.lock(n.buildLink(winning)))
		},
		"and not by a window of later locks": func(n *testedNode, root *evidence.Link) {
			for _, link := range n.BuildBatchLinks(root, 2*chain.MaxLength, 1) {
				n.lock(link)
			}
			n.requireHeights(1+chain.MaxBatchCount, 1)
		},
		"also if it is held at a restart": func(n *testedNode, root *evidence.Link) {
			links := n.BuildBatchLinks(root, 3, 1)
			n.lock(n.buildLink(root))
			n.ledger.SetHolding(true)
			n.deliver(links[:2]...)
			n.lock(links[2])
			roletest.RequireEqual(n.T, "stored height", n.heads[roletest.Sender].Height, 1)
			n.restart()
			n.requireHeights(4, 3)
		},
	})
}

func TestFreshLinkIsLockedOnlyWithEnoughTimelyVotes(t *testing.T) {
	for lateCount, expectedHeight := range []uint64{2, 2, 1} {
		node, root := startNode(t)
		link := node.buildLink(root)
		block := node.buildBlock(roletest.Relay, link)
		votes := node.certifyBlock(block).Votes
		for index := range votes {
			if votes[index].Interval.Latest = link.Stamp.Latest; index < lateCount {
				votes[index].Interval.Latest++
			}
		}
		node.ledger.HandleBlock(block, true)
		node.handleCertificate(node.NewCertificate(block.Header, votes))
		node.requireHeights(expectedHeight, 1)
	}
}

func TestLocksAreRankedByRound(t *testing.T) {
	runClauses(t, clauses{
		"a rival needs a higher one, and replaces the descendants": func(n *testedNode, root *evidence.Link) {
			rival, links, round := n.buildLink(root), n.BuildBatchLinks(root, 2, 1), n.startRound()
			n.lockAt(round, links...)
			n.lockAt(round, rival)
			n.requireLocks(links...)
			n.requireLocks(n.lockAt(round+1, rival))
		},
		"a repetition raises it": func(n *testedNode, root *evidence.Link) {
			rival, link := n.buildLink(root), n.lock(n.buildLink(root))
			round := n.startRound()
			roletest.RequireEqual(n.T, "isConfirmationDue", n.handleCertificate(n.Certify(round, link.Ready)), true)
			n.lockAt(round-1, link)
			n.requireLocks(link)
			n.lockAt(round, rival)
			n.requireLocks(link)
		},
		"an ancestor's keeps the descendants, and does not protect them": func(n *testedNode, root *evidence.Link) {
			links := n.BuildBatchLinks(root, 2, 1)
			rival, round := n.buildLink(links[0]), n.startRound()
			n.lockAt(round, links...)
			n.lockAt(round+9, links[0])
			roletest.RequireElements(n.T, "tips", n.summarize().Tips, buildTip(links[0], round+9), buildTip(links[1], round))
			n.requireLocks(links...)
			n.requireLocks(links[0], n.lockAt(round+1, links[0], rival))
		},
		"a descendant's covers the ancestors": func(n *testedNode, root *evidence.Link) {
			links, rival := n.BuildBatchLinks(root, 2, 1), n.buildLink(root)
			ofLowRound := n.CertifyChain(links[0])
			n.lockAt(n.startRound(), rival)
			n.startRound()
			n.absorb(append(ofLowRound, n.CertifyChain(links[1])...)...)
			n.requireLocks(links...)
			n.lockAt(n.GetTime(), rival)
			n.requireLocks(links...)
		},
		"none outranks a delivery": func(n *testedNode, root *evidence.Link) {
			n.deliver(n.buildLink(root))
			n.lockAt(n.startRound(), n.BuildBatchLinks(root, 2, 1)...)
			n.requireLocks()
		},
	})
}

func TestLockedHeadHasTheLinksThatCanHaveBeenDeliveredByATime(t *testing.T) {
	requireLockedBy := func(n *testedNode, height uint64, lockedBy evidence.Time) {
		n.T.Helper()
		roletest.RequireElements(n.T, "heights before and at the time",
			[]uint64{n.state.GetLockedHead(roletest.Sender, lockedBy-1).Height, n.state.GetLockedHead(roletest.Sender, lockedBy).Height},
			height-1, height)
	}
	runClauses(t, clauses{
		"whatever higher rounds and descendants follow": func(n *testedNode, root *evidence.Link) {
			link := n.buildLink(root)
			n.Member.Now.Time.Latest++
			child := n.lock(link, n.buildLink(n.lock(link)))
			requireLockedBy(n, 2, link.Ready.Time)
			requireLockedBy(n, 3, child.Ready.Time)
		},
		"no link that was outranked meanwhile": func(n *testedNode, root *evidence.Link) {
			link := n.lock(n.buildLink(root))
			n.lock(n.buildLink(root))
			n.lockAt(n.startRound(), link)
			requireLockedBy(n, 2, n.GetTime())
		},
		"no link that has a rival of a later round": func(n *testedNode, root *evidence.Link) {
			parent := n.lock(n.buildLink(root))
			link, rival := n.lock(n.buildLink(parent)), n.buildLink(parent)
			n.lockAt(n.startRound(), link)
			n.lockAt(rival.Ready.Time, rival)
			requireLockedBy(n, 2, parent.Ready.Time)
			requireLockedBy(n, 3, rival.Ready.Time)
		},
		"all that a restart or a rejoin has restored": func(n *testedNode, root *evidence.Link) {
			link := n.lock(n.buildLink(root))
			n.restart()
			n.Member.VoterState = wire.VoterEmpty
			n.lock(n.buildLink(link))
			roletest.RequireEqual(n.T, "height", n.state.GetLockedHead(roletest.Sender, 1).Height, 3)
		},
	})
}

func TestAbsorbLinksReportsProgress(t *testing.T) {
	node, root := startNode(t)
	link := node.buildLink(root)
	locked, confirmed := node.CertifyChain(link)[0], node.ConfirmChain(link)[0]
	var results []bool
	for _, supplied := range []evidence.Delivery{{Link: link}, locked, locked, confirmed, confirmed} {
		results = append(results, node.absorb(supplied))
	}
	roletest.RequireElements(t, "results", results, false, true, false, true, false)
	hasAdvanced := node.absorb(node.ConfirmChain(node.buildLink(link))[0], confirmed)
	roletest.RequireEqual(t, "result for a new and an old confirmation", hasAdvanced, true)
}

// The deliveries and the locks of one Supply need not form one chain.
func TestLocksNeedNotContinueTheDeliveriesBeforeThem(t *testing.T) {
	node, root := startNode(t)
	links := node.BuildBatchLinks(root, 5, 1)
	node.deliver(links[:3]...)
	node.absorb(slices.Concat(node.ConfirmChain(root), node.CertifyChain(links[3:]...))...)
	node.requireLocks(links[3:]...)
}

func TestCatchUpAcceptsAConfirmedRunOfAnyLength(t *testing.T) {
	node, root := startNode(t)
	links := node.BuildBatchLinks(root, 8*chain.MaxLength, 1)
	node.absorb(chain.WrapLinks(links)...)
	node.lock(links...)
	node.requireHeights(1, 1)
	node.absorb(slices.Concat(node.ConfirmChain(root), node.ConfirmChain(links...))...)
	roletest.RequireLinks(t, "deliveries", node.deliveries[1:], links...)
}

// holdTwoWindows plays a faulty peer that omits the confirmations of every chain on which the member lags.
func (n *testedNode) holdTwoWindows() (violation error) {
	linkCount, heldBytes := int(n.Limits.WindowBytes/evidence.MaxBodySize)-1, int64(0)
	senders := []int{roletest.Other, roletest.Relay}
	for _, sender := range senders {
		tip := n.lock(n.BuildBatchLinks(n.deliver(n.BuildOpeningLink(sender, 1, nil)), linkCount, evidence.MaxBodySize)...)
		n.lock(n.BuildBatchLinks(tip, linkCount-1, evidence.MaxBodySize)...)
		n.ledger.OffloadLocks()
	}
	for _, lock := range n.state.SnapshotLocks().Certified {
		heldBytes += getResidentPayloadSize(lock.Link)
	}
	if limit := int64(len(senders)) * n.Limits.WindowBytes; heldBytes > limit {
		return fmt.Errorf("the locks of %d senders hold %d bytes, expected at most %d", len(senders), heldBytes, limit)
	}
	return nil
}

func TestLocksTakeAtMostOneWindowForEachSender(t *testing.T) {
	node, _ := startNode(t)
	roletest.RequireEqual(t, "violation", node.holdTwoWindows(), nil)
}
