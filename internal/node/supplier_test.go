package node

import (
	"testing"
	"time"

	"github.com/hillcrest-clearing/quorate/internal/testkit/testroster"
	"github.com/hillcrest-clearing/quorate/internal/wire"
)

// stoppedCounter never advances, so no budget is repaid.
type stoppedCounter struct{}

func (stoppedCounter) Read() time.Duration   { return time.Hour }
func (stoppedCounter) CountSuspends() uint64 { return 0 }

func newStoppedNode(group *testroster.Group) *Node {
	node := newIdleNode(group)
	node.counter = stoppedCounter{}
	return node
}

func TestRepeatedFetchGetsOnlyAnEqualShare(t *testing.T) {
	node := newStoppedNode(testroster.NewGroup(301))
	supplier := newSupplier(node)
	now := node.counter.Read()
	supplier.chargeReply(1, wire.MaxSupplyBytes, false)
	if delay := supplier.budgets[1].GetDelay(now, supplyBurst); delay <= 0 {
		t.Errorf("a peer that has not advanced waits %s, expected a positive delay", delay)
	}
}

func TestSupplyShareShrinksOnlyWhenManyPeersFetch(t *testing.T) {
	const memberCount = 301
	node := newStoppedNode(testroster.NewGroup(memberCount))
	supplier := newSupplier(node)
	for peer := range memberCount {
		supplier.chargeReply(peer, wire.MaxSupplyBytes, true)
	}
	now := node.counter.Read()
	first := supplier.budgets[0].GetDelay(now, supplyBurst)
	last := supplier.budgets[memberCount-1].GetDelay(now, supplyBurst)
	if first > 0 || last <= 0 {
		t.Errorf("the first and the last peer wait %s and %s, expected that only the last waits", first, last)
	}
}
