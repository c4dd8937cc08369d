package voter

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/evidence"
)

func TestVoterAcceptsACertifiedReadyEntryAgain(t *testing.T) {
	runClauses(t, clauses{
		"the head and its undelivered ancestors": func(n *testedNode, root *evidence.Link) {
			links := n.BuildBatchLinks(root, 2, 1)
			n.certify(links...)
			n.requireAccepted(links[0].Ready)
			n.requireAccepted(links[1].Ready)
			n.requireRejected(links[1].Subject)
		},
		"no other entry of that height": func(n *testedNode, root *evidence.Link) {
			n.certify(n.signBatchLink(root))
			n.requireRejected(n.signBatchLink(root).Ready)
		},
		"not below the promise": func(n *testedNode, root *evidence.Link) {
			head := n.certify(n.signBatchLink(root))
			n.requireAccepted(n.signOpening(2, head))
			n.requireRejected(head.Ready)
		},
	})
}
