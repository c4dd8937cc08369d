package voter

import (
	"testing"

	"github.com/hillcrest-clearing/quorate/internal/broadcast/roletest"
)

func TestSendersBlockFromBeforeTheEndOfAHandoverDoesNotExcludeTheRelay(t *testing.T) {
	node, root := startNode(t)
	own := node.buildLink(root)
	node.voter.StartTerm()
	node.AdvanceTime(2 * node.Member.GetHandoverTime())
	node.countEchoes(roletest.Sender, own)
	node.requireEcho(node.restampChain(root, own)[0], true)
	node.countEchoes(roletest.Sender, node.restampChain(root, own)...)
	node.requireEcho(node.restampChain(root, own)[0], false)
}
