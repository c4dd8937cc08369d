package voter

import (
	"fmt"
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/chain"
	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
	"github.com/hillcrest-clearing/quorate/internal/testkit/knownbug"
)

func TestUnconfirmedLongRunsAreHeldForOneSenderAtATime(t *testing.T) {
	const runLength = 4 * chain.MaxLength
	buildRun := func(n *testedNode, root *evidence.Link) []evidence.Delivery {
		return n.CertifyChain(n.BuildBatchLinks(root, runLength, 1)...)
	}
	holdOtherRun := func(n *testedNode) *evidence.Link {
		return n.certify(n.BuildOpeningLinks(roletest.Other, nil, runLength)...)
	}
	runClauses(t, clauses{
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

// A faulty peer omits the confirmations of every chain on which the member lags.
func TestUnconfirmedLinksTakeAtMostOneWindowForEachSender(t *testing.T) {
	node, _ := startNode(t)
	linkCount, heldBytes := int(node.Limits.WindowBytes/evidence.MaxBodySize)-1, int64(0)
	senders := []int{roletest.Other, roletest.Relay}
	for _, sender := range senders {
		root := node.deliver(node.BuildOpeningLink(sender, 1, nil))
		tip := node.certify(node.BuildBatchLinks(root, linkCount, evidence.MaxBodySize)...)
		node.certify(node.BuildBatchLinks(tip, linkCount-1, evidence.MaxBodySize)...)
		heldBytes += chain.SumPayloadSizes(chain.UnwrapLinks(node.state.GetCertified(sender)))
	}
	var violation error
	if limit := int64(len(senders)) * node.Limits.WindowBytes; heldBytes > limit {
		violation = fmt.Errorf("the certified links of %d senders hold %d bytes, expected at most %d", len(senders), heldBytes, limit)
	}
	knownbug.ExpectFailure(t, "F177", violation)
}
